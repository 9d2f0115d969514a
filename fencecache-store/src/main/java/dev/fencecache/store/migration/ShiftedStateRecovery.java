package dev.fencecache.store.migration;

import dev.fencecache.store.disk.RecoveryPlan;
import dev.fencecache.store.disk.SnapshotFile;
import dev.fencecache.store.disk.StoreDirectory;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.StoreState;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Determines the state that a member of an earlier release had in memory. When a release of format
 * 1 or 2 started with a long log, it applied the entries of the first segment through the
 * snapshot's index a second time. That could shift the versions of later writes, and so change
 * which conditions held. The files do not record such a start, so both states are computed, one at
 * a time.
 */
public final class ShiftedStateRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShiftedStateRecovery.class);

  private final RecoveryPlan plan;
  private final SnapshotFile snapshot;
  private final LongConsumer memoryListener;

  private ShiftedStateRecovery(
      RecoveryPlan plan, SnapshotFile snapshot, LongConsumer memoryListener) {
    this.plan = plan;
    this.snapshot = snapshot;
    this.memoryListener = memoryListener;
  }

  /**
   * Plans the recovery of {@code directory}, after saving the shifted state if that was served.
   *
   * @param memoryListener receives the heap space of each state as it grows
   * @throws AmbiguousStateException if the states have different values, and the log fits both
   */
  public static RecoveryPlan planRecovery(StoreDirectory directory, LongConsumer memoryListener)
      throws IOException, InterruptedException {
    RecoveryPlan plan = directory.planRecovery();
    SnapshotFile snapshot = plan.getSnapshot();
    if (snapshot == null
        || !plan.isLongLog(plan.getSegmentCount())
        || snapshot.readFormatVersion() >= 3) {
      return plan;
    }
    var recovery = new ShiftedStateRecovery(plan, snapshot, memoryListener);
    if (!recovery.canBeShifted() || !recovery.wasShiftedStateServed()) {
      return plan;
    }
    recovery.saveShiftedState(directory);
    return directory.planRecovery();
  }

  /** A restarted member can have led only in a term that began after the log was long. */
  private boolean canBeShifted() throws IOException {
    var terms = new TreeSet<Long>();
    var upgradedTerms = new HashSet<Long>();
    boolean hasLateTerm = false;
    for (int index = 0; index < plan.getSegmentCount(); index++) {
      int previousTermCount = terms.size();
      plan.readSegment(
          index,
          (term, _, entry) -> {
            terms.add(term);
            if (entry.decodeHeader().time() != null) {
              upgradedTerms.add(term);
            }
          });
      hasLateTerm |= terms.size() > previousTermCount && plan.isLongLog(index + 1);
    }
    return hasLateTerm && upgradedTerms.isEmpty();
  }

  private boolean wasShiftedStateServed() throws IOException {
    LogReplay unshifted = replayLog(/* shifted= */ false, Set.of());
    LogReplay shifted = replayLog(/* shifted= */ true, Set.of());
    if (unshifted.hasUnknownTruncation() != shifted.hasUnknownTruncation()) {
      return unshifted.hasUnknownTruncation();
    }
    var namedVersions = new HashSet<>(unshifted.getRejectedVersions());
    namedVersions.addAll(shifted.getRejectedVersions());
    if (!namedVersions.isEmpty()) {
      Set<RowVersion> unshiftedVersions =
          replayLog(/* shifted= */ false, namedVersions).getCreatedVersions();
      Set<RowVersion> shiftedVersions =
          replayLog(/* shifted= */ true, namedVersions).getCreatedVersions();
      boolean fitsShifted = shiftedVersions.containsAll(unshiftedVersions);
      if (fitsShifted != unshiftedVersions.containsAll(shiftedVersions)) {
        return fitsShifted;
      }
    }
    if (unshifted.getValueDigest() != shifted.getValueDigest()) {
      throw new AmbiguousStateException(
          "a restart of the earlier release may have changed rows of snapshot="
              + snapshot.path()
              + " in memory");
    }
    return false;
  }

  private LogReplay replayLog(boolean shifted, Set<RowVersion> watchedVersions) throws IOException {
    StoreState state = snapshot.readState(memoryListener);
    var replay = new LogReplay(watchedVersions);
    for (int index = 0; index < plan.getSegmentCount(); index++) {
      plan.readSegment(
          index,
          (term, logIndex, entry) -> {
            if (shifted || logIndex > snapshot.index()) {
              replay.applyEntry(state, term, entry);
            }
          });
      memoryListener.accept(state.estimateMemoryBytes());
    }
    replay.recordValues(state);
    return replay;
  }

  /** Replaces the snapshot with the shifted state at the end of the first segment. */
  private void saveShiftedState(StoreDirectory directory) throws IOException, InterruptedException {
    StoreState state = snapshot.readState(memoryListener);
    long endIndex = plan.readSegment(0, (_, _, entry) -> state.applyEntry(entry, _ -> {}));
    SnapshotFile file = directory.resolveSnapshot(snapshot.term(), endIndex);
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
}
