package dev.fencecache.store.raft;

import dev.fencecache.core.data.Limits;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The disk and timing settings of a primary group member.
 *
 * @param directory where the member keeps its log and snapshots
 * @param failureTimeout a member that sends nothing for this long is presumed to have failed
 * @param minLogBytes no snapshot is taken until the log has grown by this much
 * @param snapshotBytesPerSecond a snapshot is written this much faster than the log grows
 */
public record RaftSettings(
    Path directory, Duration failureTimeout, long minLogBytes, long snapshotBytesPerSecond) {
  private static final long MIB = 1024 * 1024;

  public RaftSettings {
    Limits.checkRange("failure_timeout_ms", failureTimeout.toMillis(), 50, 60_000);
    Limits.checkRange("min_log_bytes", minLogBytes, 4096, Long.MAX_VALUE);
    Limits.checkRange("snapshot_bytes_per_second", snapshotBytesPerSecond, 1, Long.MAX_VALUE);
  }

  /** Returns settings with the default timing. */
  public static RaftSettings inDirectory(Path directory, long minLogBytes) {
    return new RaftSettings(directory, Duration.ofMillis(300), minLogBytes, 24 * MIB);
  }
}
