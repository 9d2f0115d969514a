package dev.fencecache.postgres;

import java.time.Duration;

/**
 * Decides how long the reads of a queue wait to share a query, because a query costs PostgreSQL and
 * the origin as much as many further keys.
 *
 * <p>A window opens at the start of each query. It closes early once as many reads wait as were
 * pending at the end of the last query. So a fixed set of callers waits only for its own members,
 * and a single caller never waits.
 */
final class ReadMergeWindow {
  /** A query starts at once for this many waiting keys. */
  static final int MIN_KEY_COUNT = 16;

  /** A longer one for refreshes causes misses of hot keys; see journal/postgres-read-cost.md. */
  private static final long DURATION_NANOS = Duration.ofMillis(3).toNanos();

  private long startNanos;
  private int expectedReadCount;

  int getExpectedReadCount() {
    return expectedReadCount;
  }

  void recordQueryStart(long nowNanos) {
    startNanos = nowNanos;
    expectedReadCount = Integer.MAX_VALUE;
  }

  /** {@code pendingReadCount} counts the reads of the last running query and the waiting ones. */
  void recordLastQueryEnd(int pendingReadCount) {
    expectedReadCount = pendingReadCount;
  }

  /** Returns how much longer the waiting reads wait, or 0. */
  long computeDelayNanos(long nowNanos, int waitingReadCount, int waitingKeyCount) {
    return waitingReadCount >= expectedReadCount || waitingKeyCount >= MIN_KEY_COUNT
        ? 0
        : Math.max(0, DURATION_NANOS - (nowNanos - startNanos));
  }
}
