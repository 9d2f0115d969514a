package dev.fencecache.store.disk;

import dev.fencecache.store.disk.LogVerifier.VerifiedSegment;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot and the log segments from which a starting member rebuilds its state, without
 * waiting for a leader. Ratis applies the rest. It would read these segments slowly, and keep all
 * of them in the heap until the log's next segment begins.
 */
public final class RecoveryPlan {
  /**
   * The most data that a leader appends ahead of its commit index. It appends none until the
   * entries of earlier terms have committed. So in any log, an entry that more data follows is
   * committed.
   */
  public static final long MAX_UNCOMMITTED_BYTES = 64 * 1024 * 1024;

  /** Allows for the framing of the entries. */
  private static final long MIN_TAIL_BYTES = MAX_UNCOMMITTED_BYTES * 9 / 8;

  /** Supplies the digests that followers have computed of this member's rows. Can block. */
  public interface RowDigestSource {
    Set<Long> fetchRowDigests() throws InterruptedException;
  }

  private final @Nullable SnapshotFile snapshot;
  private final List<VerifiedSegment> segments;
  private final List<VerifiedSegment> committedSegments;

  /** Plans to replay every segment that is certainly committed. */
  RecoveryPlan(@Nullable SnapshotFile snapshot, List<VerifiedSegment> segments) {
    this.snapshot = snapshot;
    this.segments = segments;
    this.committedSegments = segments.subList(0, countCommittedSegments(segments));
  }

  static int countCommittedSegments(List<VerifiedSegment> segments) {
    int segmentCount = segments.size();
    for (long byteCount = 0; segmentCount > 0 && byteCount < MIN_TAIL_BYTES; ) {
      byteCount += segments.get(--segmentCount).byteCount();
    }
    return segmentCount;
  }

  /**
   * Returns this plan, or a new one after {@link ShiftedStateRecovery} has replaced the snapshot in
   * {@code directory}.
   */
  public RecoveryPlan recoverShiftedState(
      StoreDirectory directory, RowDigestSource digestSource, LongConsumer memoryListener)
      throws IOException, InterruptedException {
    if (snapshot == null || committedSegments.isEmpty()) {
      return this;
    }
    var recovery = new ShiftedStateRecovery(snapshot, segments, memoryListener);
    if (!recovery.isShifted(digestSource)) {
      return this;
    }
    recovery.saveShiftedState(directory);
    return directory.planRecovery();
  }

  /** Returns the index of the last entry that {@link #loadState} replays, if any. */
  public OptionalLong findLastReplayedIndex() {
    return committedSegments.stream().mapToLong(VerifiedSegment::endIndex).max();
  }

  public long getReplayedBytes() {
    return committedSegments.stream().mapToLong(VerifiedSegment::byteCount).sum();
  }

  /**
   * Loads the snapshot and replays the segments.
   *
   * @param memoryListener receives the heap space of the state as it grows
   */
  public StoreState loadState(LongConsumer memoryListener) throws IOException {
    StoreState state = snapshot == null ? new StoreState() : snapshot.readState(memoryListener);
    replaySegments(state, committedSegments, memoryListener, _ -> {});
    return state;
  }

  static LogEntry decodeEntry(LogEntryProto entry) {
    return new LogEntry(entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** Applies the entries of {@code segments} that follow the log index of {@code state}. */
  static void replaySegments(
      StoreState state,
      List<VerifiedSegment> segments,
      LongConsumer memoryListener,
      Consumer<AppliedEntry> entryListener)
      throws IOException {
    long snapshotIndex = state.getLogIndex();
    var reader = new SegmentReader();
    for (VerifiedSegment segment : segments) {
      reader.openSegment(segment.path(), segment.byteCount());
      while (reader.advanceEntry()) {
        LogEntryProto entry = reader.parseEntry();
        // The first segment can start before the snapshot's index.
        if (entry.hasStateMachineLogEntry() && entry.getIndex() > snapshotIndex) {
          state.beginEntry(entry.getTerm(), entry.getIndex());
          entryListener.accept(state.applyEntry(decodeEntry(entry), outcome -> {}));
        }
      }
      if (reader.getOffset() != segment.byteCount()) {
        throw new DamagedDataException(segment.path(), "it changed after its verification");
      }
      memoryListener.accept(state.estimateMemoryBytes());
    }
  }
}
