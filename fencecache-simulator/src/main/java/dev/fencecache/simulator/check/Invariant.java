package dev.fencecache.simulator.check;

/** The properties that a simulation checks. */
public enum Invariant {
  /** P1: every acknowledged write is in the database, at or before its receipt's position. */
  ACKNOWLEDGED_WRITE_IS_COMMITTED,
  /** A commit that fails with any error but an unknown outcome never takes effect. */
  REFUSED_WRITE_IS_NOT_COMMITTED,
  /** P1: an edit under a permit commits at most once, whole, and never after a later edit. */
  LATER_EDIT_IS_NOT_REVERTED,
  /** P1: every answer is a state that the database committed, with that state's version. */
  ANSWER_IS_COMMITTED,
  /** P2: no read misses a write older than 5 s, its {@code maxStaleness} or its reported age. */
  BOUNDED_STALENESS,
  /** P3: a session's read reflects the writes that were acknowledged to it before the read. */
  READ_YOUR_WRITES,
  /** P4: a session's read is no older than its reads that ended before this one began. */
  MONOTONIC_READS,
  /** P5: the {@code validFrom} and {@code validThrough} of every answer on any link are true. */
  ANSWER_IS_PROVEN,
  /** P5: each stream batch and feed segment on any link invalidates every write in its range. */
  RANGE_IS_COMPLETE,
  /** A session that moves to another history fails once, explicitly. */
  HISTORY_CHANGE_IS_REPORTED,
  /** The built-in store never gives the version of a lost commit to another. */
  VERSION_IS_UNIQUE,
  /** No database instance is asked for more than its read capacity. */
  READ_CAPACITY_IS_RESPECTED,
  /** Every call of a running client completes exactly once. */
  CALL_COMPLETES_ONCE,
  /** No state machine throws an exception or runs without end. */
  STATE_MACHINES_RUN,
  /** After the faults stop, calls succeed again, streams catch up and caches serve hits. */
  RECOVERY
}
