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
 * @param minLogBytes no regular snapshot is taken until the log has grown by this much
 * @param minSnapshotInterval the least time between the starts of two regular snapshots
 * @param snapshotBytesPerSecond a snapshot is written at most this much faster than the log grows
 * @param maxLogEntryCount this many entries cause a snapshot, whatever their size and age
 */
public record RaftSettings(
    Path directory,
    Duration failureTimeout,
    long minLogBytes,
    Duration minSnapshotInterval,
    long snapshotBytesPerSecond,
    long maxLogEntryCount) {
  private static final long MIB = 1024 * 1024;
  private static final long MIN_ENTRY_BYTES = 64;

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
        24 * MIB,
        Integer.MAX_VALUE);
  }

  public RaftSettings withMaxLogEntryCount(long entryCount) {
    return new RaftSettings(
        directory,
        failureTimeout,
        minLogBytes,
        minSnapshotInterval,
        snapshotBytesPerSecond,
        entryCount);
  }

  /** Returns the free disk space that a snapshot must leave to the log. */
  long getLogReserveBytes() {
    return Math.min(128 * MIB, minLogBytes);
  }

  /** Only whole segments are purged, so the limit on entries also limits their size. */
  long getSegmentBytes() {
    return Math.min(Math.min(16 * MIB, minLogBytes / 4), maxLogEntryCount * MIN_ENTRY_BYTES);
  }

  Duration getCallTimeout() {
    return failureTimeout.multipliedBy(8);
  }
}
