package dev.fencecache.gateway.resp;

/** What a RESP listener does with {@code SET}, {@code DEL} and their relatives. */
public enum RedisWriteMode {
  /** Answers with an error. A cache-aside application means "fill" and "evict" by them. */
  REJECT,
  /** Acknowledges and discards them, for migrating a cache-aside application. */
  IGNORE,
  /** Commits {@code SET} without options, {@code MSET}, {@code DEL} and {@code UNLINK}. */
  COMMIT
}
