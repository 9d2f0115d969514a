package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;

/** Chooses how many rows the next step of a listing that is behind takes. */
final class ListingChunkSize {
  /** A migration waits for a step, and writers for the migration. */
  private static final Duration TARGET_STEP_TIME = Duration.ofMillis(200);

  /**
   * The target below {@link #FIRST_ROW_COUNT}. The fixed cost of a step can exceed {@link
   * #TARGET_STEP_TIME}, and the chunk would then shrink without gain.
   */
  private static final Duration SLOW_STEP_TIME = Duration.ofSeconds(2);

  private static final int FIRST_ROW_COUNT = 1000;
  private static final int MAX_ROW_COUNT = 32_000;

  private int rowCount = FIRST_ROW_COUNT;

  int getRowCount() {
    return rowCount;
  }

  void resetRowCount() {
    rowCount = FIRST_ROW_COUNT;
  }

  void recordSuccess(long durationNanos) {
    long slowRowCount = Math.min(FIRST_ROW_COUNT, scaleRowCount(SLOW_STEP_TIME, durationNanos));
    rowCount =
        Math.clamp(
            Math.max(slowRowCount, scaleRowCount(TARGET_STEP_TIME, durationNanos)),
            1,
            MAX_ROW_COUNT);
  }

  /** A step that a statement's timeout or the executor's has ended is followed by a smaller one. */
  void recordFailure(SQLException exception) {
    if (isTimeout(exception)) {
      rowCount = Math.max(1, rowCount / 8);
    }
  }

  /** Returns whether {@code exception} is the timeout of a step that cannot be smaller. */
  boolean isIndivisibleTimeout(SQLException exception) {
    return rowCount == 1 && isTimeout(exception);
  }

  private static boolean isTimeout(SQLException exception) {
    return exception instanceof SQLTimeoutException || Sql.hasState(exception, "57014");
  }

  private long scaleRowCount(Duration target, long durationNanos) {
    return (long) (rowCount * Math.min(2, (double) target.toNanos() / Math.max(1, durationNanos)));
  }
}
