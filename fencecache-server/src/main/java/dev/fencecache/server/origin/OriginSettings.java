package dev.fencecache.server.origin;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The limits of an origin.
 *
 * @param readsPerSecond the database instance's read capacity; its burst is 100 ms' worth
 * @param fenceReadsPerSecond the keys whose fences readers may ask for
 * @param recordReadsPerSecond the records that may go from an outbox copy straight to cache nodes
 * @param maxQueueWait the longest wait for admission, whatever a request allows
 * @param maxPendingReadCount the most rows and records that unanswered reads may name in total
 * @param maxPendingCommitBytes the most memory that unanswered commits may occupy
 * @param maxBatchRecordCount the most records per read of the outbox
 */
public record OriginSettings(
    double readsPerSecond,
    double fenceReadsPerSecond,
    double recordReadsPerSecond,
    Duration maxQueueWait,
    int maxPendingReadCount,
    long maxPendingCommitBytes,
    int maxBatchRecordCount) {
  public static final OriginSettings DEFAULTS =
      new OriginSettings(30_000, 50_000, 100_000, Duration.ofMillis(100), 50_000, 128L << 20, 4096);

  public OriginSettings {
    Limits.checkRange("reads_per_s", (long) readsPerSecond, 1, Long.MAX_VALUE);
    Limits.checkRange("max_batch_record_count", maxBatchRecordCount, 1, 16_384);
  }

  public OriginSettings withReadsPerSecond(double newReadsPerSecond) {
    return new OriginSettings(
        newReadsPerSecond,
        fenceReadsPerSecond,
        recordReadsPerSecond,
        maxQueueWait,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxBatchRecordCount);
  }

  public OriginSettings withFenceReadsPerSecond(double newFenceReadsPerSecond) {
    return new OriginSettings(
        readsPerSecond,
        newFenceReadsPerSecond,
        recordReadsPerSecond,
        maxQueueWait,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxBatchRecordCount);
  }
}
