package dev.fencecache.server.relay;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The limits of a relay.
 *
 * @param retention how long records stay available for replay
 * @param maxRetainedBytes the memory limit of the retained records, which overrides {@code
 *     retention}. A record takes 22 to 34 bytes plus its key
 * @param batchInterval the interval between batches to a subscriber that has caught up
 * @param maxBatchRecordCount a batch ends at the first upstream batch boundary past this count
 */
public record RelaySettings(
    Duration retention, long maxRetainedBytes, Duration batchInterval, int maxBatchRecordCount) {
  public static final RelaySettings DEFAULTS =
      new RelaySettings(Duration.ofSeconds(75), 128L << 20, Duration.ofMillis(25), 4096);

  public RelaySettings {
    Limits.checkRange("max_retained_bytes", maxRetainedBytes, 1, Long.MAX_VALUE);
    Limits.checkRange("batch_interval_ms", batchInterval.toMillis(), 1, 200);
    Limits.checkRange("max_batch_record_count", maxBatchRecordCount, 1, 16_384);
  }

  public RelaySettings withMaxRetainedBytes(long newMaxRetainedBytes) {
    return new RelaySettings(retention, newMaxRetainedBytes, batchInterval, maxBatchRecordCount);
  }
}
