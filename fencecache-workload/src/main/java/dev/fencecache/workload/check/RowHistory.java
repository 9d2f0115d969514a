package dev.fencecache.workload.check;

import dev.fencecache.workload.check.OutboxMatcher.AuditedWrite;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.traffic.Values;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one row. It is built in steps that do not overlap, each of which may use many
 * threads: add attempts and outbox records, {@link #indexAttempts}, record receipts and
 * observations, {@link #orderCommits}, and then check reads.
 */
final class RowHistory {
  private static final Comparator<WriteRecord> VALUE_HASH_ORDER =
      Comparator.<WriteRecord>comparingLong(write -> write.valueHash)
          .thenComparingLong(write -> write.scheduledMicros);

  private static final int MIN_HASHED_ATTEMPT_COUNT = 8;

  /** An answer whose bytes fit several writes, as happens with very short values. */
  private record AmbiguousAnswer(long valueHash, int historyIndex, long version) {}

  private final WriteRecord initialState;
  private final List<WriteRecord> attempts = new ArrayList<>(1);
  private List<AuditedWrite> outboxRecords = new ArrayList<>(1);
  private @Nullable Map<AmbiguousAnswer, Long> ambiguousAnswerTimes;
  // The attempts whose bytes no other state of the row has. A binary search of a hot row's attempts
  // misses the CPU cache at every step, and took two thirds of the checker's time.
  private @Nullable LongObjectHashMap<WriteRecord> uniqueAttempts;
  private CommitSequence commits = CommitSequence.EMPTY;
  private UnorderedCommits unorderedCommits = UnorderedCommits.EMPTY;

  RowHistory(long initialValueHash) {
    initialState = new WriteRecord(initialValueHash, WriteRecord.BEFORE_RUN);
    initialState.commitMicros = WriteRecord.BEFORE_RUN;
  }

  synchronized void addAttempt(long valueHash, long scheduledMicros, boolean plainSql) {
    var write = new WriteRecord(valueHash, scheduledMicros);
    write.plainSql = plainSql;
    attempts.add(write);
  }

  synchronized void addOutboxRecord(long position, long observedMicros) {
    outboxRecords.add(new AuditedWrite(position, observedMicros));
  }

  void indexAttempts() {
    attempts.sort(VALUE_HASH_ORDER);
    if (attempts.size() < MIN_HASHED_ATTEMPT_COUNT) {
      return;
    }
    uniqueAttempts = new LongObjectHashMap<>(2 * attempts.size());
    long previousValueHash = Values.CORRUPT;
    for (WriteRecord write : attempts) {
      if (write.valueHash == previousValueHash || write.valueHash == initialState.valueHash) {
        uniqueAttempts.remove(write.valueHash);
      } else {
        uniqueAttempts.put(write.valueHash, write);
      }
      previousValueHash = write.valueHash;
    }
  }

  /** Records a receipt. Returns false if no such write was scheduled. */
  synchronized boolean recordReceipt(
      LogRecord.Operation operation, LogRecord.Row row, int historyIndex) {
    List<WriteRecord> candidates = findAttempts(row.valueHash());
    int first =
        BinarySearch.countBelow(
            candidates.size(), i -> candidates.get(i).scheduledMicros, operation.scheduledMicros());
    for (WriteRecord write : candidates.subList(first, candidates.size())) {
      if (write.scheduledMicros == operation.scheduledMicros() && !write.acknowledged) {
        write.recordAcknowledgement(historyIndex, row.version(), operation.endMicros());
        return true;
      }
    }
    return false;
  }

  /** Records that a read returned the value {@code valueHash} at {@code timeMicros}. */
  void recordAnswer(long valueHash, int historyIndex, long version, long timeMicros) {
    WriteRecord unique = findOnlyAttempt(valueHash);
    if (unique != null) {
      unique.recordObservation(historyIndex, version, timeMicros);
    } else if (!findAttempts(valueHash).isEmpty()) {
      synchronized (this) {
        if (ambiguousAnswerTimes == null) {
          ambiguousAnswerTimes = new HashMap<>();
        }
        ambiguousAnswerTimes.merge(
            new AmbiguousAnswer(valueHash, historyIndex, version), timeMicros, Math::min);
      }
    }
  }

  /** The same for an answer without a version. */
  void recordUnversionedAnswer(long valueHash, long timeMicros) {
    WriteRecord unique = findOnlyAttempt(valueHash);
    if (unique != null) {
      unique.recordUnversionedRead(Math.max(timeMicros, unique.scheduledMicros));
    }
  }

  /** Fixes the order and the commit times of the writes that are known to have committed. */
  void orderCommits(
      int id,
      CheckSettings settings,
      long auditedThrough,
      Predicate<WriteRecord> mayBeLost,
      Findings findings) {
    attributeAmbiguousAnswers(settings);
    for (WriteRecord write : attempts) {
      write.commitMicros = Math.min(write.commitMicros, write.unversionedReadMicros);
    }
    var ordered = new ArrayList<WriteRecord>();
    if (settings.exactPositions()) {
      ordered.addAll(
          new OutboxMatcher(
                  id,
                  attempts,
                  outboxRecords,
                  auditedThrough,
                  settings.clockErrorMicros(),
                  findings)
              .findCommits());
    } else {
      attempts.stream()
          .filter(WriteRecord::hasVersion)
          .sorted(WriteRecord.COMMIT_ORDER)
          .forEach(ordered::add);
      RepeatedCommits.restoreFirstHistories(ordered);
    }
    ordered.sort(WriteRecord.COMMIT_ORDER);
    // The audit of exact positions has a record of each delete of unknown outcome that committed.
    long unorderedDeleteMicros = WriteRecord.NEVER;
    if (!settings.exactPositions() || !settings.auditComplete()) {
      for (WriteRecord delete : findAttempts(Values.ABSENT)) {
        if (!delete.hasVersion()) {
          unorderedDeleteMicros = Math.min(unorderedDeleteMicros, delete.scheduledMicros);
        }
      }
    }
    if (settings.auditComplete() && !ordered.isEmpty() && !outboxRecords.isEmpty()) {
      // Whatever the positions mean, every write had committed when the last record was observed.
      WriteRecord last = ordered.getLast();
      // A write in plain SQL that a promotion lost can lack a record.
      boolean mayLackRecord = last.plainSql && mayBeLost.test(last);
      if (!mayLackRecord) {
        last.recordObservation(
            last.historyIndex, last.version, outboxRecords.getLast().observedMicros());
      }
    }
    ordered.addFirst(initialState);
    commits = new CommitSequence(ordered, unorderedDeleteMicros);
    collectUnorderedCommits(settings);
    outboxRecords = List.of();
  }

  UnorderedCommits getUnorderedCommits() {
    return unorderedCommits;
  }

  /** Returns the attempt to write {@code valueHash}, unless other states have the same bytes. */
  @Nullable WriteRecord findOnlyAttempt(long valueHash) {
    if (uniqueAttempts != null) {
      return uniqueAttempts.get(valueHash);
    }
    List<WriteRecord> candidates = findAttempts(valueHash);
    return candidates.size() == 1 && valueHash != initialState.valueHash
        ? candidates.getFirst()
        : null;
  }

  CommitSequence getCommits() {
    return commits;
  }

  /**
   * Returns the commit that wrote the value {@code valueHash}, or null if none did. The claimed
   * version only decides between writes of equal bytes.
   */
  @Nullable WriteRecord findCommitOfValue(long valueHash, int historyIndex, long version) {
    WriteRecord unique = findUniqueAttempt(valueHash);
    if (unique != null) {
      return unique.index == WriteRecord.UNORDERED ? null : unique;
    }
    WriteRecord claimed = commits.findVersion(historyIndex, version);
    if (claimed != null && claimed.valueHash == valueHash) {
      return claimed;
    }
    if (valueHash == initialState.valueHash) {
      return initialState;
    }
    for (WriteRecord write : findAttempts(valueHash).reversed()) {
      if (write.index != WriteRecord.UNORDERED) {
        return write;
      }
    }
    return null;
  }

  /**
   * Returns whether a write of {@code valueHash}, sent by {@code timeMicros}, has no known order.
   */
  boolean hasUnorderedAttempt(long valueHash, long timeMicros) {
    return findAttempts(valueHash).stream()
        .anyMatch(
            write -> write.index == WriteRecord.UNORDERED && write.scheduledMicros <= timeMicros);
  }

  private void collectUnorderedCommits(CheckSettings settings) {
    List<WriteRecord> writes = attempts.stream().filter(WriteRecord::isReadWithoutVersion).toList();
    if (writes.isEmpty()) {
      return;
    }
    // Their histories are not known either, so any promotion may have lost them.
    long lossStartMicros =
        settings.faultLog().endedHistories().stream()
            .mapToLong(EndedHistory::lossStartMicros)
            .min()
            .orElse(WriteRecord.NEVER);
    if (!settings.exactPositions()
        && settings.auditComplete()
        && lossStartMicros == WriteRecord.NEVER) {
      // Whatever the positions mean, the audit observes a record after each commit.
      long lastRecordMicros =
          outboxRecords.isEmpty()
              ? WriteRecord.BEFORE_RUN
              : outboxRecords.getLast().observedMicros();
      for (WriteRecord write : writes) {
        write.refuted = write.scheduledMicros > lastRecordMicros + settings.clockErrorMicros();
      }
    }
    unorderedCommits =
        new UnorderedCommits(
            writes.stream().filter(write -> !write.refuted).toList(),
            write -> write.commitMicros >= lossStartMicros);
  }

  /** Attributes each such answer to the write with its version, or else to the latest possible. */
  private void attributeAmbiguousAnswers(CheckSettings settings) {
    if (ambiguousAnswerTimes == null) {
      return;
    }
    var versionedWrites = new HashMap<AmbiguousAnswer, WriteRecord>();
    long firstVersion =
        settings.exactPositions() && !outboxRecords.isEmpty()
            ? outboxRecords.getFirst().position()
            : Long.MAX_VALUE;
    for (WriteRecord write : attempts) {
      if (write.hasVersion()) {
        versionedWrites.put(
            new AmbiguousAnswer(write.valueHash, write.historyIndex, write.version), write);
        firstVersion = Math.min(firstVersion, write.version);
      }
    }
    for (var entry :
        ambiguousAnswerTimes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      AmbiguousAnswer answer = entry.getKey();
      WriteRecord write = versionedWrites.get(answer);
      if (write == null
          && !(answer.valueHash() == initialState.valueHash && answer.version() < firstVersion)) {
        write =
            findLastUnversioned(
                answer.valueHash(), findCommitBound(answer, entry.getValue(), settings));
      }
      if (write != null) {
        write.recordObservation(answer.historyIndex(), answer.version(), entry.getValue());
      }
    }
    ambiguousAnswerTimes = null;
  }

  private long findCommitBound(AmbiguousAnswer answer, long readMicros, CheckSettings settings) {
    int index =
        BinarySearch.countBelow(
            outboxRecords.size(), i -> outboxRecords.get(i).position(), answer.version());
    boolean audited = settings.exactPositions() && index < outboxRecords.size();
    return settings.clockErrorMicros()
        + (audited ? Math.min(readMicros, outboxRecords.get(index).observedMicros()) : readMicros);
  }

  private @Nullable WriteRecord findLastUnversioned(long valueHash, long maxScheduledMicros) {
    List<WriteRecord> candidates = findAttempts(valueHash);
    int count =
        BinarySearch.countBelow(
            candidates.size(), i -> candidates.get(i).scheduledMicros, maxScheduledMicros + 1);
    return candidates.subList(0, count).reversed().stream()
        .filter(write -> !write.hasVersion())
        .findFirst()
        .orElse(null);
  }

  private @Nullable WriteRecord findUniqueAttempt(long valueHash) {
    return uniqueAttempts == null ? null : uniqueAttempts.get(valueHash);
  }

  /** Returns the attempts to write {@code valueHash}, by scheduled time. */
  private List<WriteRecord> findAttempts(long valueHash) {
    IntToLongFunction valueHashes = index -> attempts.get(index).valueHash;
    int start = BinarySearch.countBelow(attempts.size(), valueHashes, valueHash);
    return attempts.subList(
        start, BinarySearch.countBelow(attempts.size(), valueHashes, valueHash + 1));
  }
}
