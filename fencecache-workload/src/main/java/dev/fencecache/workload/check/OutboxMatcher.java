package dev.fencecache.workload.check;

import dev.fencecache.workload.traffic.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Matches one row's scheduled writes with its audited outbox records, in a database whose versions
 * are positions.
 *
 * <p>A write commits at most once, and not before it is scheduled. So if the first n records were
 * observed when only n writes had been scheduled, those records are exactly those writes. Such
 * points divide the row's history into groups. A version that only a reader claims is accepted if
 * it names a free record in the write's own group, and a record can be a delete only if its group
 * has an unmatched one. This needs no receipt, so it also covers other machines' writes.
 */
final class OutboxMatcher {
  /** An outbox record of the row. */
  record AuditedWrite(long position, long observedMicros) {}

  private final int id;
  private final List<WriteRecord> attempts;
  private final List<AuditedWrite> records;
  private final long auditedThrough;
  private final long clockErrorMicros;
  private final Findings findings;
  private final List<WriteRecord> commits = new ArrayList<>();

  OutboxMatcher(
      int id,
      List<WriteRecord> attempts,
      List<AuditedWrite> records,
      long auditedThrough,
      long clockErrorMicros,
      Findings findings) {
    this.id = id;
    this.attempts = new ArrayList<>(attempts);
    this.attempts.sort(Comparator.comparingLong(write -> write.scheduledMicros));
    this.records = records;
    this.auditedThrough = auditedThrough;
    this.clockErrorMicros = clockErrorMicros;
    this.findings = findings;
  }

  /** Returns the row's commits in no particular order, with a placeholder per unmatched record. */
  List<WriteRecord> findCommits() {
    int groupStart = 0;
    int scheduledCount = 0;
    boolean excessReported = false;
    for (int recordCount = 1; recordCount <= records.size(); recordCount++) {
      AuditedWrite record = records.get(recordCount - 1);
      while (scheduledCount < attempts.size()
          && attempts.get(scheduledCount).scheduledMicros
              <= record.observedMicros() + clockErrorMicros) {
        scheduledCount++;
      }
      if (scheduledCount == recordCount && !excessReported) {
        matchGroup(
            attempts.subList(groupStart, recordCount),
            records.subList(groupStart, recordCount),
            /* complete= */ true);
        groupStart = recordCount;
      } else if (scheduledCount < recordCount && !excessReported) {
        excessReported = true;
        findings.addViolation(
            Promise.P1,
            () ->
                "row %d: more commits through position %d than writes sent"
                    .formatted(id, record.position()));
      }
    }
    matchGroup(
        attempts.subList(groupStart, attempts.size()),
        records.subList(groupStart, records.size()),
        /* complete= */ auditedThrough == Long.MAX_VALUE);
    return commits;
  }

  /** If {@code complete}, each commit among {@code groupAttempts} has one of the records. */
  private void matchGroup(
      List<WriteRecord> groupAttempts, List<AuditedWrite> groupRecords, boolean complete) {
    var matched = new BitSet();
    // Receipts take precedence over the versions that readers claim.
    for (WriteRecord write : groupAttempts) {
      if (write.acknowledged) {
        commits.add(write);
        if (!matchRecord(write, groupRecords, matched)) {
          findings.addLostWrite(id, write, "the outbox has no record of it");
        }
      }
    }
    long firstDeleteMicros = WriteRecord.NEVER;
    for (WriteRecord write : groupAttempts) {
      if (write.acknowledged) {
        continue;
      }
      if (write.hasVersion() && matchRecord(write, groupRecords, matched)) {
        commits.add(write);
      } else if (write.valueHash == Values.ABSENT) {
        firstDeleteMicros = Math.min(firstDeleteMicros, write.scheduledMicros);
      }
    }
    if (complete) {
      matchUnversionedReads(groupAttempts, groupRecords, matched);
    }
    for (int index = matched.nextClearBit(0);
        index < groupRecords.size();
        index = matched.nextClearBit(index + 1)) {
      AuditedWrite record = groupRecords.get(index);
      // A group's nth commit needs n of its writes.
      long scheduledMicros =
          index < groupAttempts.size()
              ? groupAttempts.get(index).scheduledMicros
              : WriteRecord.BEFORE_RUN;
      WriteRecord placeholder =
          firstDeleteMicros <= record.observedMicros() + clockErrorMicros
              ? new WriteRecord(Values.ABSENT, firstDeleteMicros)
              : new WriteRecord(WriteRecord.UNKNOWN_VALUE, scheduledMicros);
      placeholder.recordObservation(0, record.position(), record.observedMicros());
      commits.add(placeholder);
    }
  }

  /**
   * Finds a free record for each write that was read without a version. Both lists are in the order
   * of time, so taking the first possible record leaves as few writes as possible without one. That
   * record is the write's own only if no other is possible.
   */
  private void matchUnversionedReads(
      List<WriteRecord> groupAttempts, List<AuditedWrite> groupRecords, BitSet matched) {
    int lastFreeIndex = matched.previousClearBit(groupRecords.size() - 1);
    int firstPossibleIndex = matched.nextClearBit(0);
    int index = 0;
    for (WriteRecord write : groupAttempts) {
      if (write.acknowledged || !write.isReadWithoutVersion()) {
        continue;
      }
      while (firstPossibleIndex <= lastFreeIndex
          && groupRecords.get(firstPossibleIndex).observedMicros() + clockErrorMicros
              < write.scheduledMicros) {
        firstPossibleIndex = matched.nextClearBit(firstPossibleIndex + 1);
      }
      index = matched.nextClearBit(Math.max(index, firstPossibleIndex));
      write.refuted = index++ > lastFreeIndex;
      if (!write.refuted) {
        write.commitMicros =
            Math.min(write.commitMicros, groupRecords.get(lastFreeIndex).observedMicros());
        if (firstPossibleIndex == lastFreeIndex) {
          write.version = groupRecords.get(lastFreeIndex).position();
          matched.set(lastFreeIndex);
          commits.add(write);
        }
      }
    }
  }

  /** Returns whether the outbox is consistent with the version of {@code write}. */
  private boolean matchRecord(WriteRecord write, List<AuditedWrite> groupRecords, BitSet matched) {
    if (write.version > auditedThrough) {
      return true;
    }
    int index =
        BinarySearch.countBelow(
            groupRecords.size(), i -> groupRecords.get(i).position(), write.version);
    if (index == groupRecords.size()
        || groupRecords.get(index).position() != write.version
        || matched.get(index)) {
      return false;
    }
    matched.set(index);
    long observedMicros = groupRecords.get(index).observedMicros();
    if (write.acknowledged) {
      findings.recordAuditDelay(observedMicros - write.commitMicros);
    }
    write.recordObservation(write.historyIndex, write.version, observedMicros);
    return true;
  }
}
