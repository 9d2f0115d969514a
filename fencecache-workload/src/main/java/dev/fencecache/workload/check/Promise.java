package dev.fencecache.workload.check;

/** The promises that a history can violate. An answer that breaks P5 breaks P2. */
public enum Promise {
  /** Only committed values are returned. */
  P1,
  /** No read misses a write that was committed more than five seconds before its start. */
  P2,
  /** A session reads its own acknowledged writes. */
  P3,
  /** A session's reads of a key never go backward. */
  P4;

  public static final long MAX_STALENESS_MICROS = 5_000_000;
}
