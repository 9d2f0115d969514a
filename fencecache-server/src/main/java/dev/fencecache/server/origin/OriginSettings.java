package dev.fencecache.server.origin;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The limits of an origin.
 *
 * @param readsPerSecond the database instance's read capacity; its burst is 100 ms' worth
 * @param maxQueueWait the longest wait for admission, whatever a request allows
 * @param maxPendingReadCount the most rows and records that unanswered reads may name in total
 * @param maxPendingCommitBytes the most memory that unanswered commits may occupy
 * @param maxBatchRecordCount the most records per read of the outbox
 */
public record OriginSettings(
    double readsPerSecond,
    Duration maxQueueWait,
    int maxPendingReadCount,
    long maxPendingCommitBytes,
    int maxBatchRecordCount) {
  public static final OriginSettings DEFAULTS =
      new OriginSettings(30_000, Duration.ofMillis(100), 50_000, 128L << 20, 4096);

  public OriginSettings {
    Limits.checkRange("reads_per_s", (long) readsPerSecond, 1, Long.MAX_VALUE);
    Limits.checkRange("max_batch_record_count", maxBatchRecordCount, 1, 16_384);
  }

  public OriginSettings withReadsPerSecond(double newReadsPerSecond) {
    return new OriginSettings(
        newReadsPerSecond,
        maxQueueWait,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxBatchRecordCount);
  }
}
