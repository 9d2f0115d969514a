package dev.fencecache.store.disk;

import dev.fencecache.store.disk.LogVerifier.VerifiedSegment;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot and the log segments from which a starting member rebuilds its state, without
 * waiting for a leader. Ratis applies the rest. It would read these segments slowly, and keep all
 * of them in the heap until the log's next segment begins. Not thread-safe.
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

  /** Receives the entries of a segment. */
  public interface EntryHandler {
    void handleEntry(long term, long index, LogEntry entry);
  }

  private final @Nullable SnapshotFile snapshot;
  private final List<VerifiedSegment> segments;
  private final List<VerifiedSegment> committedSegments;
  private final SegmentReader reader = new SegmentReader();

  /** Plans to replay every segment that is certainly committed. */
  RecoveryPlan(@Nullable SnapshotFile snapshot, List<VerifiedSegment> segments) {
    this.snapshot = snapshot;
    this.segments = segments;
    this.committedSegments = segments.subList(0, countCommittedSegments(segments));
  }

  private static int countCommittedSegments(List<VerifiedSegment> segments) {
    int segmentCount = segments.size();
    for (long byteCount = 0; segmentCount > 0 && byteCount < MIN_TAIL_BYTES; ) {
      byteCount += segments.get(--segmentCount).byteCount();
    }
    return segmentCount;
  }

  public @Nullable SnapshotFile getSnapshot() {
    return snapshot;
  }

  /** Returns the number of segments that have entries after the snapshot. */
  public int getSegmentCount() {
    return segments.size();
  }

  /** Returns whether a start with the first {@code segmentCount} segments replays any of them. */
  public boolean isLongLog(int segmentCount) {
    return countCommittedSegments(segments.subList(0, segmentCount)) > 0;
  }

  /** Returns the index of the last entry that {@link #loadState} replays, if any. */
  public OptionalLong findLastReplayedIndex() {
    return committedSegments.stream().mapToLong(VerifiedSegment::endIndex).max();
  }

  /** Returns the last entry of the log or else of the snapshot, if any. Thread-safe. */
  public @Nullable TermIndex readLastEntry() throws IOException {
    if (segments.isEmpty()) {
      return snapshot == null ? null : TermIndex.valueOf(snapshot.term(), snapshot.index());
    }
    VerifiedSegment segment = segments.getLast();
    var segmentReader = new SegmentReader();
    segmentReader.openSegment(segment.path(), segment.byteCount());
    if (!segmentReader.advanceEntry()) {
      throw new DamagedDataException(segment.path(), "it changed after its verification");
    }
    // All entries of a segment have one term.
    return TermIndex.valueOf(segmentReader.parseEntry().getTerm(), segment.endIndex());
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
    for (int segmentIndex = 0; segmentIndex < committedSegments.size(); segmentIndex++) {
      readSegment(
          segmentIndex,
          (_, index, entry) -> {
            // The first segment can start before the snapshot's index.
            if (snapshot == null || index > snapshot.index()) {
              state.advanceLogIndex(index);
              state.applyEntry(entry, _ -> {});
            }
          });
      memoryListener.accept(state.estimateMemoryBytes());
    }
    return state;
  }

  /** Passes the entries of one segment to {@code handler}, and returns its last log index. */
  public long readSegment(int segmentIndex, EntryHandler handler) throws IOException {
    VerifiedSegment segment = segments.get(segmentIndex);
    reader.openSegment(segment.path(), segment.byteCount());
    while (reader.advanceEntry()) {
      LogEntryProto entry = reader.parseEntry();
      if (entry.hasStateMachineLogEntry()) {
        byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
        handler.handleEntry(entry.getTerm(), entry.getIndex(), new LogEntry(bytes));
      }
    }
    if (reader.getOffset() != segment.byteCount()) {
      throw new DamagedDataException(segment.path(), "it changed after its verification");
    }
    return segment.endIndex();
  }
}
