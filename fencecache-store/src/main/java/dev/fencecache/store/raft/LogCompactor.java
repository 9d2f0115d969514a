package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.DataDirectory;
import dev.fencecache.store.disk.LogSegment;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.state.Snapshot;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the disk: once the log has grown by about the size of the data, it writes a snapshot in
 * the background and then purges the log through it.
 */
final class LogCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(LogCompactor.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final long LOG_RESERVE_BYTES = 128 * 1024 * 1024;
  private static final Duration THROTTLE_INTERVAL = Duration.ofMillis(5);
  private static final Duration PURGE_TIMEOUT = Duration.ofSeconds(5);

  // Freeing gigabytes at once stalls every sync on the file system.
  private static final long DELETE_STEP_BYTES = 16 * 1024 * 1024;
  private static final Duration DELETE_INTERVAL = Duration.ofMillis(40);

  /** Approximates the memory in which Ratis indexes an entry, so that barriers count too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private final NodeContext context;
  private final RaftSettings settings;
  private final DataDirectory directory;
  private final SnapshotStorage storage;
  private final BackgroundTasks tasks;
  private final Counter failedSnapshotCount;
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
    this.failedSnapshotCount = context.getMetrics().getCounter("raft_failed_snapshots_total");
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
    long snapshotBytes = member.getByteCount();
    Snapshot snapshot = member.openSnapshot(true);
    SnapshotFile file = directory.resolveSnapshot(entry.getTerm(), entry.getIndex());
    tasks.startTask(
        () -> {
          if (tryWriteSnapshot(snapshot, file, snapshotBytes)) {
            compactLog(file, log);
          } else {
            Thread.sleep(RETRY_DELAY);
            logBytesSinceSnapshot.addAndGet(logBytes);
          }
          context.execute(
              () -> {
                snapshot.close();
                writing = false;
              });
        });
  }

  /** A failure is not fatal, because the log still holds every entry. */
  private boolean tryWriteSnapshot(Snapshot snapshot, SnapshotFile file, long snapshotBytes)
      throws IOException, InterruptedException {
    long startedAtNanos = context.getClock().readNanos();
    try {
      file.writeTo(
          directory.getPartialSnapshotPath(),
          snapshot,
          writtenBytes -> {
            checkFreeSpace(Math.max(0, snapshotBytes - writtenBytes));
            while (writtenBytes > computeByteAllowance(startedAtNanos)) {
              Thread.sleep(THROTTLE_INTERVAL);
            }
          });
      return true;
    } catch (IOException e) {
      LOG.error("Cannot write a snapshot, so the log keeps growing: {}", e.toString());
      Files.deleteIfExists(directory.getPartialSnapshotPath());
      failedSnapshotCount.increment();
      return false;
    }
  }

  private void checkFreeSpace(long remainingBytes) throws IOException {
    long freeBytes = directory.getRaftDirectory().toFile().getUsableSpace();
    long requiredBytes = remainingBytes + Math.min(LOG_RESERVE_BYTES, settings.minLogBytes());
    if (freeBytes < requiredBytes) {
      throw new IOException(
          "free_bytes=" + freeBytes + " is below required_bytes=" + requiredBytes);
    }
  }

  private void compactLog(SnapshotFile file, RaftLog log) throws IOException, InterruptedException {
    if (storage.publishSnapshot(file)) {
      for (LogSegment segment : directory.listSegments()) {
        if (segment.endIndex() <= file.index()) {
          purgeSegment(segment, log);
        }
      }
      deleteGradually(directory.getRetiredSnapshotPath());
      context.getMetrics().getCounter("raft_snapshots_total").increment();
    }
  }

  /**
   * Ratis deletes files on the thread that syncs commits. Holding the file open moves the slow
   * part, freeing its blocks, to this thread.
   */
  private static void purgeSegment(LogSegment segment, RaftLog log)
      throws IOException, InterruptedException {
    try (var _ = FileChannel.open(segment.path())) {
      log.purge(segment.endIndex()).get(PURGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (NoSuchFileException | TimeoutException e) {
      // Installing a snapshot deletes the segments, and drops a pending purge without completing
      // it.
      return;
    } catch (ExecutionException e) {
      throw new IOException("cannot purge file=" + segment.path(), e);
    }
    Thread.sleep(DELETE_INTERVAL);
  }

  private static void deleteGradually(Path file) throws IOException, InterruptedException {
    if (Files.notExists(file)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      while (channel.size() > DELETE_STEP_BYTES) {
        channel.truncate(channel.size() - DELETE_STEP_BYTES);
        Thread.sleep(DELETE_INTERVAL);
      }
    }
    Files.delete(file);
  }

  private long computeByteAllowance(long startedAtNanos) {
    double elapsedSeconds = (double) (context.getClock().readNanos() - startedAtNanos) / 1e9;
    return logBytesSinceSnapshot.get()
        + (long) (elapsedSeconds * (double) settings.snapshotBytesPerSecond());
  }
}
