package dev.fencecache.store.migration;

import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.store.state.AppliedEntry;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.SnapshotBlocks;
import dev.fencecache.store.state.StoreState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Observes whether one state fits the entries of the last leader that received writes. That leader
 * truncated the outbox only at positions of its own records, and its clients' conditions name only
 * versions that it gave them. Not thread-safe.
 */
final class LogReplay {
  private static final int MAX_REJECTED_VERSION_COUNT = 262_144;

  private final Set<RowVersion> watchedVersions;
  private final Set<RowVersion> createdVersions = new HashSet<>();
  private final SequencedSet<RowVersion> rejectedVersions = new LinkedHashSet<>();
  private final Set<Long> unknownTruncationTerms = new HashSet<>();
  private long lastWriteTerm;
  private long valueDigest;

  /** Creates a replay that notes which of {@code watchedVersions} the state creates. */
  LogReplay(Set<RowVersion> watchedVersions) {
    this.watchedVersions = watchedVersions;
  }

  void applyEntry(StoreState state, long term, LogEntry entry) {
    if (!hasRecordAt(state.getOutbox(), entry.decodeHeader().truncateThrough())) {
      unknownTruncationTerms.add(term);
    }
    if (term > lastWriteTerm && !entry.decodeTransactions().isEmpty()) {
      lastWriteTerm = term;
      rejectedVersions.clear();
    }
    AppliedEntry applied = state.applyEntry(entry, _ -> {});
    RowVersion.listRejectedVersions(applied).forEach(rejectedVersions::addLast);
    while (rejectedVersions.size() > MAX_REJECTED_VERSION_COUNT) {
      rejectedVersions.removeFirst();
    }
    RowVersion.listWrittenVersions(applied).stream()
        .filter(watchedVersions::contains)
        .forEach(createdVersions::add);
  }

  /** Hashes the keys and values of {@code state}, which has applied the whole log. */
  void recordValues(StoreState state) {
    try (Snapshot snapshot = state.openSnapshot(/* includeRequestIds= */ false)) {
      Objects.requireNonNull(snapshot.readBlock(LogEntry.TARGET_BYTES), "header");
      for (byte[] block; (block = snapshot.readBlock(LogEntry.TARGET_BYTES)) != null; ) {
        valueDigest += SnapshotBlocks.computeValueDigest(block);
      }
    }
  }

  long getValueDigest() {
    return valueDigest;
  }

  /** Returns true only if the last leader that received writes had another state. */
  boolean hasUnknownTruncation() {
    return unknownTruncationTerms.contains(lastWriteTerm);
  }

  /** Returns the versions that the state did not have when that leader's clients named them. */
  Set<RowVersion> getRejectedVersions() {
    return rejectedVersions;
  }

  Set<RowVersion> getCreatedVersions() {
    return createdVersions;
  }

  private static boolean hasRecordAt(Outbox outbox, long position) {
    return position <= outbox.getTruncatedThrough()
        || outbox.readRecords(position - 1, 1).stream()
            .anyMatch(outboxRecord -> outboxRecord.position() == position);
  }
}
