package dev.fencecache.store.disk;

import dev.fencecache.store.disk.LogVerifier.VerifiedSegment;
import dev.fencecache.store.disk.RecoveryPlan.RowDigestSource;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.ConflictLog;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.RowVersion;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers a state that an earlier release had only in memory. When a release of format 1 or 2
 * started with a long log, it applied the entries of the first segment through the snapshot's index
 * a second time, which could shift the versions of all later writes. The files do not record such a
 * start. If the member then led, its truncations of the outbox and the conditional writes that it
 * received name its versions, and an upgraded follower has a digest of its rows.
 *
 * @param segments those with entries after {@code snapshot}
 * @param memoryListener receives the heap space of each state as it grows
 */
record ShiftedStateRecovery(
    SnapshotFile snapshot, List<VerifiedSegment> segments, LongConsumer memoryListener) {
  private static final Logger LOG = LoggerFactory.getLogger(ShiftedStateRecovery.class);

  private static final int MAX_REJECTED_VERSION_COUNT = 262_144;

  /** What one replay of the log has shown. */
  private record Replay(ConflictLog conflicts, boolean matchesRowDigest) {}

  /**
   * Returns whether a follower's digest or a truncation fits only the shifted state. Otherwise that
   * state must have fewer conflicts, and a condition must name a version that only it has created.
   * A stale condition can hold in the shifted state by coincidence, but names a version of the
   * unshifted one. Loads one state at a time.
   */
  boolean isShifted(RowDigestSource digestSource) throws IOException, InterruptedException {
    OptionalLong minTerm =
        snapshot.readFormatVersion() >= 3 ? OptionalLong.empty() : findFirstShiftableTerm();
    if (minTerm.isEmpty()) {
      return false;
    }
    Set<Long> rowDigests = digestSource.fetchRowDigests();
    var rejectedVersions = new LinkedHashSet<RowVersion>();
    Replay unshifted =
        replayUnshiftedState(rowDigests, applied -> addRejectedVersions(applied, rejectedVersions));
    if (unshifted == null) {
      return false;
    }
    long writeTerm = unshifted.conflicts.getLastWriteTerm();
    boolean lacksRows = !rowDigests.isEmpty() && !unshifted.matchesRowDigest;
    boolean lacksPosition = unshifted.conflicts.hasUnknownTruncation(writeTerm);
    if (!lacksRows && !lacksPosition && rejectedVersions.isEmpty()) {
      return false;
    }
    var shiftedVersions = new HashSet<RowVersion>();
    Replay shifted =
        replayShiftedState(
            rowDigests,
            applied ->
                RowVersion.listWrittenVersions(applied).stream()
                    .filter(rejectedVersions::contains)
                    .forEach(shiftedVersions::add));
    if (shifted == null) {
      return false;
    } else if ((lacksRows && shifted.matchesRowDigest)
        || (lacksPosition && !shifted.conflicts.hasUnknownTruncation(writeTerm))) {
      return true;
    } else if (shifted.conflicts.compareConflicts(unshifted.conflicts, minTerm.getAsLong()) >= 0) {
      return false;
    }
    replayUnshiftedState(
        Set.of(),
        applied -> RowVersion.listWrittenVersions(applied).forEach(shiftedVersions::remove));
    return !shiftedVersions.isEmpty();
  }

  /** Replaces the snapshot with the shifted state at the end of the first segment. */
  void saveShiftedState(StoreDirectory directory) throws IOException, InterruptedException {
    StoreState state = snapshot.readState(memoryListener);
    repeatSnapshotEntries(state, _ -> {});
    RecoveryPlan.replaySegments(state, segments.subList(0, 1), memoryListener, _ -> {});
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
            + " it served them",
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

  private static void addRejectedVersions(AppliedEntry applied, SequencedSet<RowVersion> versions) {
    RowVersion.listRejectedVersions(applied).forEach(versions::addLast);
    while (versions.size() > MAX_REJECTED_VERSION_COUNT) {
      versions.removeFirst();
    }
  }

  /** Returns null if the log already continues in format 3. */
  private @Nullable Replay replayUnshiftedState(
      Set<Long> rowDigests, Consumer<AppliedEntry> entryListener) throws IOException {
    StoreState state = snapshot.readState(memoryListener);
    Replay replay = replayLog(state, rowDigests, entryListener);
    return state.hasFormat3() ? null : replay;
  }

  /** Returns null if a shift changes nothing. */
  private @Nullable Replay replayShiftedState(
      Set<Long> rowDigests, Consumer<AppliedEntry> entryListener) throws IOException {
    StoreState state = snapshot.readState(memoryListener);
    long snapshotDigest = state.computeDigest();
    repeatSnapshotEntries(state, entryListener);
    if (state.computeDigest() == snapshotDigest) {
      return null;
    }
    return replayLog(state, rowDigests, entryListener);
  }

  private Replay replayLog(
      StoreState state, Set<Long> rowDigests, Consumer<AppliedEntry> entryListener)
      throws IOException {
    var unmatchedDigests = new HashSet<>(rowDigests);
    unmatchedDigests.remove(state.getRowDigest());
    RecoveryPlan.replaySegments(
        state,
        segments,
        memoryListener,
        entryListener.andThen(_ -> unmatchedDigests.remove(state.getRowDigest())));
    return new Replay(state.getConflictLog(), unmatchedDigests.size() < rowDigests.size());
  }

  private void repeatSnapshotEntries(StoreState state, Consumer<AppliedEntry> entryListener)
      throws IOException {
    var reader = new SegmentReader();
    reader.openSegment(segments.getFirst().path(), segments.getFirst().byteCount());
    while (reader.advanceEntry()) {
      LogEntryProto entry = reader.parseEntry();
      if (entry.hasStateMachineLogEntry() && entry.getIndex() <= snapshot.index()) {
        entryListener.accept(state.applyEntry(RecoveryPlan.decodeEntry(entry), _ -> {}));
      }
    }
  }
}
