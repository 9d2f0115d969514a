package dev.fencecache.store.raft;

import dev.fencecache.core.data.Limits;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The disk and timing settings of a primary group member.
 *
 * @param directory where the member keeps its log and snapshots
 * @param failureTimeout a member that sends nothing for this long is presumed to have failed
 * @param minLogBytes no snapshot is taken until the log has grown by this much
 * @param minSnapshotInterval the least time between the starts of two snapshots
 * @param snapshotBytesPerSecond a snapshot is written at most this much faster than the log grows
 */
public record RaftSettings(
    Path directory,
    Duration failureTimeout,
    long minLogBytes,
    Duration minSnapshotInterval,
    long snapshotBytesPerSecond) {
  private static final long MIB = 1024 * 1024;

  public RaftSettings {
    Limits.checkRange("failure_timeout_ms", failureTimeout.toMillis(), 50, 60_000);
    Limits.checkRange("min_log_bytes", minLogBytes, 4096, Long.MAX_VALUE);
    Limits.checkRange("snapshot_bytes_per_second", snapshotBytesPerSecond, 1, Long.MAX_VALUE);
  }

  /**
   * Returns settings with the default pace of snapshots.
   *
   * @param minLogBytes null for 30 s of writes, and at least 32 MiB
   */
  public static RaftSettings inDirectory(
      Path directory, Duration failureTimeout, @Nullable Long minLogBytes) {
    return new RaftSettings(
        directory,
        failureTimeout,
        minLogBytes == null ? 32 * MIB : minLogBytes,
        minLogBytes == null ? Duration.ofSeconds(30) : Duration.ZERO,
        24 * MIB);
  }

  long getSegmentBytes() {
    return Math.min(16 * MIB, minLogBytes / 4);
  }

  Duration getCallTimeout() {
    return failureTimeout.multipliedBy(8);
  }
}
