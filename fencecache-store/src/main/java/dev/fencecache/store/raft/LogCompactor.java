package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.disk.LogSegment;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.group.GroupMember;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the disk: once the log has grown by about the size of the data, it writes a snapshot in
 * the background and then purges the log through it. It does so earlier if the disk is nearly full,
 * or if the index of the log would outgrow its share of the heap. A compaction that only the disk
 * requires waits for the refill of a follower.
 */
final class LogCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(LogCompactor.class);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final long MIN_OBSOLETE_BYTES = 4 * 1024 * 1024;
  private static final long LOW_SPARE_DISK_BYTES = 256 * 1024 * 1024;
  private static final Duration THROTTLE_INTERVAL = Duration.ofMillis(2);
  private static final Duration REFILL_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration PURGE_TIMEOUT = Duration.ofSeconds(5);

  // Freeing gigabytes at once stalls every sync on the file system.
  private static final long DELETE_STEP_BYTES = 8 * 1024 * 1024;
  private static final Duration MIN_DELETE_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_DELETE_DELAY = Duration.ofMillis(500);

  /** Limits deletion to about 6% of the time of a disk that discards synchronously. */
  private static final int DELETE_DELAY_PER_STEP_DURATION = 16;

  /** A snapshot keeps this pace even on a busy disk, which bounds the log's growth meanwhile. */
  private static final double MIN_SNAPSHOT_BYTES_PER_LOG_BYTE = 2.0 / 3;

  /** Approximates the memory in which Ratis indexes an entry, so that barriers count too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private static final double MAX_THRESHOLD_FACTOR = 1.5;

  private final NodeContext context;
  private final RaftSettings settings;
  private final StoreDirectory directory;
  private final DiskBudget diskBudget;
  private final RefillTracker refillTracker;
  private final SnapshotStorage storage;
  private final BackgroundTasks tasks;
  private final Counter failedSnapshotCount;
  private final AtomicLong logBytesSinceSnapshot;

  /** Differs between members, so that they seldom write snapshots at the same time. */
  private final double thresholdFactor;

  private volatile boolean snapshotDue;
  private volatile boolean rewriting;
  private volatile boolean memoryLow;
  private volatile boolean memoryExhausted;
  private volatile boolean indexFull;
  private @Nullable Snapshot openSnapshot;
  private @Nullable TermIndex lastEntry;
  private boolean compacting;
  private boolean waitingForRefill;
  private boolean compactionOverdue;
  private long nextSnapshotAtNanos;

  // The log index and the size of the latest snapshot, which can be incomplete.
  private long lastSnapshotIndex;
  private long lastSnapshotBytes;

  LogCompactor(
      NodeContext context,
      RaftSettings settings,
      StoreDirectory directory,
      DiskBudget diskBudget,
      RefillTracker refillTracker,
      SnapshotStorage storage,
      BackgroundTasks tasks,
      long replayedBytes) {
    this.context = context;
    this.settings = settings;
    this.directory = directory;
    this.diskBudget = diskBudget;
    this.refillTracker = refillTracker;
    this.storage = storage;
    this.tasks = tasks;
    this.failedSnapshotCount = context.getMetrics().getCounter("raft_failed_snapshots_total");
    this.nextSnapshotAtNanos = context.getClock().readNanos();
    this.logBytesSinceSnapshot = new AtomicLong(replayedBytes);
    this.thresholdFactor = 1.1 + 0.2 * Math.floorMod(context.getNodeId().hashCode(), 3);
  }

  /** Called on the event loop, right after {@code member} has applied {@code entry}. */
  void recordEntry(LogEntryProto entry, GroupMember member, RaftServer.Division division) {
    lastEntry = TermIndex.valueOf(entry);
    long logBytes =
        logBytesSinceSnapshot.addAndGet(entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES);
    long snapshotBytes = member.getByteCount();
    long nowNanos = context.getClock().readNanos();
    diskBudget.setDataBytes(snapshotBytes);
    if (entry.getIndex() >= division.getRaftLog().getLastCommittedIndex()) {
      diskBudget.markCaughtUp();
    }
    updateMemoryState(member);
    indexFull =
        (double) (entry.getIndex() - lastSnapshotIndex)
            >= thresholdFactor / MAX_THRESHOLD_FACTOR * (double) settings.maxLogEntryCount();
    long obsoleteBytes = lastSnapshotBytes + logBytes - snapshotBytes;
    boolean logLarge =
        nowNanos - nextSnapshotAtNanos >= 0
            && logBytes
                >= (long)
                    (thresholdFactor * (double) Math.max(settings.minLogBytes(), snapshotBytes));
    boolean spaceLow =
        obsoleteBytes
            >= Math.max(
                MIN_OBSOLETE_BYTES, diskBudget.getSpareBytes() - GroupMember.MAX_COMMIT_DISK_BYTES);
    snapshotDue =
        logLarge
            || indexFull
            || (spaceLow && !waitingForRefill && !refillTracker.isRefillRunning());
    if (snapshotDue) {
      startCompaction(member, division);
    } else if (spaceLow && !waitingForRefill) {
      compactAfterRefill(member, division);
    }
  }

  /** Called on the event loop, right after the member's data was replaced. */
  void setLastEntry(@Nullable TermIndex entry) {
    lastEntry = entry;
    resetLastSnapshot();
    snapshotDue = false;
    compactionOverdue = false;
  }

  /**
   * Returns whether the rows that the running snapshot has saved exceed their memory limit, so that
   * no further write may enter the log. Thread-safe.
   */
  boolean isMemoryExhausted() {
    return memoryExhausted;
  }

  /**
   * Returns whether a compaction has been postponed and has not ended. Commits must then fit on
   * this member's disk, even if they fit on both others. Called on the event loop.
   */
  boolean isCompactionOverdue() {
    return compactionOverdue;
  }

  /** Compacts now, and keeps no segment for a follower. Called on the event loop. */
  void rewriteFiles(GroupMember member, RaftServer.Division division) {
    rewriting = true;
    startCompaction(member, division);
  }

  private void resetLastSnapshot() {
    TermIndex entry = storage.findLastEntry();
    lastSnapshotIndex = entry == null ? 0 : entry.getIndex();
    lastSnapshotBytes = storage.getFileBytes();
  }

  private void updateMemoryState(GroupMember member) {
    Snapshot snapshot = openSnapshot;
    memoryLow = snapshot != null && member.isMemoryLow();
    memoryExhausted =
        snapshot != null
            && snapshot.getSavedRowBytes() > member.getSnapshotShareBytes()
            && member.estimateSpareMemoryBytes() < 0;
  }

  private boolean isDiskLow() {
    return diskBudget.getSpareBytes() < LOW_SPARE_DISK_BYTES;
  }

  private boolean isDeletionUrgent() {
    return snapshotDue || rewriting || isDiskLow();
  }

  /** Does not rely on a later entry, because commits can be refused until the compaction. */
  private void compactAfterRefill(GroupMember member, RaftServer.Division division) {
    waitingForRefill = true;
    compactionOverdue = true;
    tasks.startTask(
        () -> {
          while (refillTracker.isRefillRunning()) {
            Thread.sleep(REFILL_POLL_INTERVAL);
          }
          context.execute(
              () -> {
                waitingForRefill = false;
                snapshotDue = true;
                if (!tasks.isStopping()) {
                  startCompaction(member, division);
                }
              });
        });
  }

  private void startCompaction(GroupMember member, RaftServer.Division division) {
    TermIndex entry = lastEntry;
    if (compacting || entry == null) {
      return;
    }
    long nowNanos = context.getClock().readNanos();
    long snapshotBytes = member.getByteCount();
    compacting = true;
    snapshotDue = false;
    nextSnapshotAtNanos =
        nowNanos + (long) (thresholdFactor * (double) settings.minSnapshotInterval().toNanos());
    long logBytes = logBytesSinceSnapshot.getAndSet(0);
    Snapshot snapshot = member.openSnapshot(true);
    openSnapshot = snapshot;
    lastSnapshotIndex = entry.getIndex();
    lastSnapshotBytes = snapshotBytes;
    SnapshotFile file = directory.resolveSnapshot(entry.getTerm(), entry.getIndex());
    tasks.startTask(
        () -> {
          boolean written =
              tryWriteSnapshot(member, snapshot, file, snapshotBytes, division.getRaftLog());
          context.execute(
              () -> {
                snapshot.close();
                openSnapshot = null;
                updateMemoryState(member);
              });
          if (written) {
            compactLog(file, division);
          }
          diskBudget.recordCompactionEnd();
          if (!written) {
            Thread.sleep(RETRY_DELAY);
            logBytesSinceSnapshot.addAndGet(logBytes);
            context.execute(
                () -> {
                  nextSnapshotAtNanos = nowNanos;
                  resetLastSnapshot();
                });
          }
          context.execute(
              () -> {
                compacting = false;
                compactionOverdue =
                    waitingForRefill || (compactionOverdue && written && snapshotDue);
                if (written && snapshotDue && !tasks.isStopping()) {
                  startCompaction(member, division);
                }
              });
        });
  }

  /** A failure is not fatal, because the log still holds every entry. */
  private boolean tryWriteSnapshot(
      GroupMember member, Snapshot snapshot, SnapshotFile file, long snapshotBytes, RaftLog log)
      throws IOException, InterruptedException {
    long startedAtNanos = context.getClock().readNanos();
    try {
      file.writeTo(
          directory.getPartialSnapshotPath(),
          writtenBytes -> {
            diskBudget.recordSnapshotProgress(writtenBytes, snapshotBytes);
            while (writtenBytes > computeByteAllowance(startedAtNanos, log)) {
              Thread.sleep(THROTTLE_INTERVAL);
            }
            return readBlock(member, snapshot);
          });
      return true;
    } catch (IOException e) {
      LOG.error("Cannot write a snapshot, so the log keeps growing: {}", e.toString());
      Files.deleteIfExists(directory.getPartialSnapshotPath());
      failedSnapshotCount.increment();
      return false;
    }
  }

  private byte @Nullable [] readBlock(GroupMember member, Snapshot snapshot)
      throws InterruptedException {
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                byte[] block = snapshot.readBlock(LogEntry.TARGET_BYTES);
                updateMemoryState(member);
                return block;
              },
              context::execute)
          .get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("cannot read the snapshot", e);
    }
  }

  private void compactLog(SnapshotFile file, RaftServer.Division division)
      throws IOException, InterruptedException {
    if (storage.publishSnapshot(file)) {
      deleteGradually(directory.getRetiredSnapshotPath());
      for (LogSegment segment : directory.listSegments()) {
        if (segment.endIndex() <= file.index()) {
          while (!isDeletionUrgent() && isNeededByFollower(segment, division.getInfo())) {
            Thread.sleep(MIN_DELETE_DELAY);
          }
          purgeSegment(segment, division.getRaftLog());
        }
      }
      if (rewriting) {
        // A segment whose file is missing was not listed.
        var _ = division.getRaftLog().purge(file.index());
        rewriting = false;
      }
      context.getMetrics().getCounter("raft_snapshots_total").increment();
    }
  }

  /** Without the segment, such a follower would need the whole snapshot. */
  private static boolean isNeededByFollower(LogSegment segment, DivisionInfo info) {
    long[] nextIndexes = info.getFollowerNextIndices();
    return nextIndexes != null
        && Arrays.stream(nextIndexes)
            .anyMatch(index -> index > segment.startIndex() && index - 1 <= segment.endIndex());
  }

  /**
   * Ratis deletes files on the thread that syncs commits. Holding the file open moves the slow
   * part, freeing its blocks, to this thread.
   */
  private void purgeSegment(LogSegment segment, RaftLog log)
      throws IOException, InterruptedException {
    long startedAtNanos;
    try (FileChannel channel = FileChannel.open(segment.path())) {
      log.purge(segment.endIndex()).get(PURGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      diskBudget.recordDeletion(channel.size());
      startedAtNanos = context.getClock().readNanos();
    } catch (NoSuchFileException | TimeoutException e) {
      // Installing a snapshot deletes the segments, and drops a pending purge without completing
      // it.
      return;
    } catch (ExecutionException e) {
      throw new IOException("cannot purge file=" + segment.path(), e);
    }
    waitAfterDeletion(startedAtNanos);
  }

  private void deleteGradually(Path file) throws IOException, InterruptedException {
    if (Files.notExists(file)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      while (channel.size() > DELETE_STEP_BYTES) {
        long startedAtNanos = context.getClock().readNanos();
        channel.truncate(channel.size() - DELETE_STEP_BYTES);
        diskBudget.recordDeletion(DELETE_STEP_BYTES);
        waitAfterDeletion(startedAtNanos);
      }
    }
    Files.delete(file);
  }

  /** Backs off after a slow step, unless the next snapshot or a nearly full disk waits for it. */
  private void waitAfterDeletion(long startedAtNanos) throws InterruptedException {
    long delayNanos =
        isDeletionUrgent()
            ? 0
            : DELETE_DELAY_PER_STEP_DURATION * (context.getClock().readNanos() - startedAtNanos);
    TimeUnit.NANOSECONDS.sleep(
        Math.clamp(delayNanos, MIN_DELETE_DELAY.toNanos(), MAX_DELETE_DELAY.toNanos()));
  }

  /** While the log has entries to sync, the snapshot only keeps its minimum pace. */
  private long computeByteAllowance(long startedAtNanos, RaftLog log) {
    if (memoryLow || indexFull || isDiskLow()) {
      return Long.MAX_VALUE;
    }
    if (log.getFlushIndex() + 1 < log.getNextIndex()) {
      return (long) (MIN_SNAPSHOT_BYTES_PER_LOG_BYTE * (double) logBytesSinceSnapshot.get());
    }
    double elapsedSeconds = (double) (context.getClock().readNanos() - startedAtNanos) / 1e9;
    return logBytesSinceSnapshot.get()
        + (long) (elapsedSeconds * (double) settings.snapshotBytesPerSecond());
  }
}
