package dev.fencecache.postgres;

import java.time.Duration;

/**
 * Decides how long the reads of a queue wait to share a query, because a query costs PostgreSQL and
 * the origin as much as many further keys. A window opens at the start of each query, so a read
 * that arrives at an idle queue after the window has closed never waits.
 */
final class ReadMergeWindow {
  private final long durationNanos;
  private final int minKeyCount;
  private final boolean hasWaitingCallers;
  private long startNanos;
  private int expectedReadCount;

  private ReadMergeWindow(Duration duration, int minKeyCount, boolean hasWaitingCallers) {
    this.durationNanos = duration.toNanos();
    this.minKeyCount = minKeyCount;
    this.hasWaitingCallers = hasWaitingCallers;
  }

  /**
   * Returns a window that also closes once as many reads wait as were pending at the end of the
   * last query. A fixed set of callers then waits only for its own members, and a single one never.
   */
  static ReadMergeWindow createForMisses() {
    return new ReadMergeWindow(Duration.ofMillis(3), 16, /* hasWaitingCallers= */ true);
  }

  static ReadMergeWindow createForRefreshes() {
    return new ReadMergeWindow(Duration.ofMillis(10), 64, /* hasWaitingCallers= */ false);
  }

  /** Returns the number of waiting keys for which a query starts at once. */
  int getMinKeyCount() {
    return minKeyCount;
  }

  int getExpectedReadCount() {
    return expectedReadCount;
  }

  void recordQueryStart(long nowNanos) {
    startNanos = nowNanos;
    expectedReadCount = Integer.MAX_VALUE;
  }

  /** {@code pendingReadCount} counts the reads of the last running query and the waiting ones. */
  void recordLastQueryEnd(int pendingReadCount) {
    if (hasWaitingCallers) {
      expectedReadCount = pendingReadCount;
    }
  }

  /** Returns how much longer the waiting reads wait, or 0. */
  long computeDelayNanos(long nowNanos, int waitingReadCount, int waitingKeyCount) {
    return waitingReadCount >= expectedReadCount || waitingKeyCount >= minKeyCount
        ? 0
        : Math.max(0, durationNanos - (nowNanos - startNanos));
  }
}
