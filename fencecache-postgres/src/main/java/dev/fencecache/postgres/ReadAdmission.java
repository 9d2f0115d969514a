package dev.fencecache.postgres;

import dev.fencecache.core.database.ReadLimit;

/**
 * The rule of every queue of reads: a query starts only if its caller can still use the result. All
 * times are fractions of the caller's {@link ReadLimit#TIMEOUT}.
 */
final class ReadAdmission {
  /** The wait beyond which a queue refuses new reads, and the intended duration of a full query. */
  static final long TARGET_DELAY_NANOS = ReadLimit.TIMEOUT.toNanos() / 8;

  /** Leaves the caller time for a full query and for a round. */
  private static final long MAX_AGE_NANOS = ReadLimit.TIMEOUT.toNanos() - 2 * TARGET_DELAY_NANOS;

  private ReadAdmission() {}

  /** Returns whether no query may start for a read that arrived {@code ageNanos} ago. */
  static boolean isExpired(long ageNanos) {
    return ageNanos > MAX_AGE_NANOS;
  }

  /**
   * Returns whether a queue whose connections are all in use refuses a new read. A wait alone can
   * be due to a brief stall, after which a backlog of inexpensive keys is read at once.
   *
   * @param waitNanos how long its oldest read has waited
   * @param keyCapacity the keys that it can read in {@link #TARGET_DELAY_NANOS}
   */
  static boolean isOverloaded(long waitNanos, long waitingKeyCount, long keyCapacity) {
    return waitNanos > TARGET_DELAY_NANOS && waitingKeyCount >= keyCapacity;
  }
}
