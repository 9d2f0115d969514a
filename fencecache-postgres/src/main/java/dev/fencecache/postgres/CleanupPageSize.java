package dev.fencecache.postgres;

import java.time.Duration;

/** Chooses how many outbox rows the cleanup's next transaction deletes at most. */
final class CleanupPageSize {
  static final int MIN_ROW_COUNT = 10_000;

  /** Covers one cleanup interval at 32,000 writes a second. */
  static final int MAX_ROW_COUNT = 160_000;

  /**
   * A larger transaction costs less per row; see {@code cleanup.sql}. But folds and the installer
   * wait for it, and users' tables are not pruned meanwhile.
   */
  private static final Duration TARGET_DURATION = Duration.ofSeconds(1);

  private int rowCount = MIN_ROW_COUNT;

  int getRowCount() {
    return rowCount;
  }

  /** Without {@code hasMore} the page was not full, so its duration justifies no larger one. */
  void recordSuccess(long durationNanos, boolean hasMore) {
    double factor =
        Math.min(hasMore ? 2 : 1, (double) TARGET_DURATION.toNanos() / Math.max(1, durationNanos));
    rowCount = Math.clamp((long) (rowCount * factor), MIN_ROW_COUNT, MAX_ROW_COUNT);
  }

  /** The failure can have been a timeout. */
  void recordFailure() {
    rowCount = MIN_ROW_COUNT;
  }
}
