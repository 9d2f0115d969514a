package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.DataDirectory;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.state.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Bounds the disk: once the log has grown by about the size of the data, it writes a snapshot in
 * the background and then purges the log through it.
 */
final class LogCompactor {
  private static final Duration THROTTLE_INTERVAL = Duration.ofMillis(5);

  /** Approximates the memory in which Ratis indexes an entry, so that barriers count too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final NodeContext context;
  private final RaftSettings settings;
  private final DataDirectory directory;
  private final SnapshotStorage storage;
  private final BackgroundTasks tasks;
  private final AtomicLong logBytesSinceSnapshot = new AtomicLong();

  /** Differs between members, so that they seldom write snapshots at the same time. */
  private final double thresholdFactor;

  private boolean writing;

  LogCompactor(
      NodeContext context,
      RaftSettings settings,
      DataDirectory directory,
      SnapshotStorage storage,
      BackgroundTasks tasks) {
    this.context = context;
    this.settings = settings;
    this.directory = directory;
    this.storage = storage;
    this.tasks = tasks;
    this.thresholdFactor = 1.1 + 0.25 * Math.floorMod(context.getNodeId().hashCode(), 3);
  }

  /** Called on the event loop, right after {@code member} has applied {@code entry}. */
  void recordEntry(LogEntryProto entry, GroupMember member, RaftLog log) {
    long logBytes =
        logBytesSinceSnapshot.addAndGet(entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES);
    if (writing
        || logBytes
            < (long)
                (thresholdFactor
                    * (double) Math.max(settings.minLogBytes(), member.getByteCount()))) {
      return;
    }
    writing = true;
    logBytesSinceSnapshot.set(0);
    Snapshot snapshot = member.openSnapshot(true);
    SnapshotFile file = directory.resolveSnapshot(entry.getTerm(), entry.getIndex());
    tasks.startTask(
        () -> {
          compactLog(snapshot, file, log);
          context.execute(
              () -> {
                snapshot.close();
                writing = false;
              });
        });
  }

  private void compactLog(Snapshot snapshot, SnapshotFile file, RaftLog log)
      throws IOException, InterruptedException {
    long startedAtNanos = context.getClock().readNanos();
    file.writeTo(
        directory.getPartialSnapshotPath(),
        snapshot,
        writtenBytes -> {
          while (writtenBytes > computeByteAllowance(startedAtNanos)) {
            Thread.sleep(THROTTLE_INTERVAL);
          }
        });
    if (storage.publishSnapshot(file)) {
      // Not awaited: Ratis drops this task without completing it if a snapshot is installed.
      var _ = log.purge(file.index());
      context.getMetrics().getCounter("raft_snapshots_total").increment();
    }
  }

  private long computeByteAllowance(long startedAtNanos) {
    double elapsedSeconds = (double) (context.getClock().readNanos() - startedAtNanos) / 1e9;
    return logBytesSinceSnapshot.get()
        + (long) (elapsedSeconds * (double) settings.snapshotBytesPerSecond());
  }
}
