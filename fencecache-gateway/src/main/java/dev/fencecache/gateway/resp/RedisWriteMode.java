package dev.fencecache.gateway.resp;

/** What a gateway does with {@code SET}, {@code DEL} and their relatives. */
public enum RedisWriteMode {
  /** Answers with an error. A cache-aside application means "fill" and "evict" by them. */
  REJECT,

  /** Acknowledges and discards them, for migrating a cache-aside application. */
  IGNORE,

  /**
   * Commits {@code SET} without options, {@code MSET}, {@code DEL} and {@code UNLINK}, and accepts
   * the other RESP and HTTP writes without a permit. That saves a round trip and keeps existing
   * writers working, but a resend can revert a later edit, so it is for migration only. See
   * journal/gateway-permits.md.
   */
  COMMIT
}
