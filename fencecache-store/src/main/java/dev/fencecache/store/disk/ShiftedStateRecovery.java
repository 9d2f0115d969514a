package dev.fencecache.store.disk;

import dev.fencecache.store.disk.LogVerifier.VerifiedSegment;
import dev.fencecache.store.state.ConflictLog;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a state that an earlier release had only in memory. When a release of format 1 or 2
 * started with a long log, it applied the entries of the first segment through the snapshot's index
 * a second time, which could shift the versions of all later writes. The files do not record such a
 * start, but the conditional writes that the member then received as the leader name its versions.
 *
 * @param segments those with entries after {@code snapshot}
 * @param memoryListener receives the heap space of each state as it grows
 */
record ShiftedStateRecovery(
    SnapshotFile snapshot, List<VerifiedSegment> segments, LongConsumer memoryListener) {
  private static final Logger LOG = LoggerFactory.getLogger(ShiftedStateRecovery.class);

  /** Returns whether the log's conditions name shifted versions. Loads one state at a time. */
  boolean isShifted() throws IOException {
    if (snapshot.readFormatVersion() >= 3) {
      return false;
    }
    OptionalLong minTerm = findFirstShiftableTerm();
    ConflictLog shifted = minTerm.isEmpty() ? null : replayShiftedState();
    if (shifted == null) {
      return false;
    }
    StoreState state = snapshot.readState(memoryListener);
    RecoveryPlan.replaySegments(state, segments, memoryListener);
    return shifted.compareConflicts(state.getConflictLog(), minTerm.getAsLong()) < 0;
  }

  /** Replaces the snapshot with the shifted state at the end of the first segment. */
  void saveShiftedState(DataDirectory directory) throws IOException, InterruptedException {
    StoreState state = snapshot.readState(memoryListener);
    repeatSnapshotEntries(state);
    RecoveryPlan.replaySegments(state, segments.subList(0, 1), memoryListener);
    SnapshotFile file = directory.resolveSnapshot(snapshot.term(), segments.getFirst().endIndex());
    Files.deleteIfExists(directory.getPartialSnapshotPath());
    try (Snapshot source = state.openSnapshot(true)) {
      file.writeTo(
          directory.getPartialSnapshotPath(), _ -> source.readBlock(LogEntry.TARGET_BYTES));
    }
    directory.publishSnapshot(file);
    directory.retireOtherSnapshots(file);
    LOG.warn(
        "Saved the versions that a restart of the earlier release had shifted to {}, because"
            + " conditional writes name them",
        file.path());
  }

  /** Returns the first term that began after the log was long enough for a shift. */
  private OptionalLong findFirstShiftableTerm() throws IOException {
    var reader = new SegmentReader();
    long previousTerm = Long.MAX_VALUE;
    for (int index = 0; index < segments.size(); index++) {
      if (RecoveryPlan.countCommittedSegments(segments.subList(0, index + 1)) > 0) {
        reader.openSegment(segments.get(index).path(), segments.get(index).byteCount());
        long term = reader.advanceEntry() ? reader.parseEntry().getTerm() : previousTerm;
        if (term > previousTerm) {
          return OptionalLong.of(term);
        }
        previousTerm = term;
      }
    }
    return OptionalLong.empty();
  }

  /** Returns null if a shift changes nothing, or if the log already continues in format 3. */
  private @Nullable ConflictLog replayShiftedState() throws IOException {
    StoreState state = snapshot.readState(memoryListener);
    long snapshotDigest = state.computeDigest();
    repeatSnapshotEntries(state);
    if (state.computeDigest() == snapshotDigest) {
      return null;
    }
    RecoveryPlan.replaySegments(state, segments, memoryListener);
    return state.hasFormat3() ? null : state.getConflictLog();
  }

  private void repeatSnapshotEntries(StoreState state) throws IOException {
    var reader = new SegmentReader();
    reader.openSegment(segments.getFirst().path(), segments.getFirst().byteCount());
    while (reader.advanceEntry()) {
      LogEntryProto entry = reader.parseEntry();
      if (entry.hasStateMachineLogEntry() && entry.getIndex() <= snapshot.index()) {
        state.applyEntry(RecoveryPlan.decodeEntry(entry), _ -> {});
      }
    }
  }
}
