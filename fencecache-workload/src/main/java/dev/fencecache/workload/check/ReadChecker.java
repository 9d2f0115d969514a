package dev.fencecache.workload.check;

import dev.fencecache.workload.check.SessionObservations.Observation;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Values;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers of one client process, from its start until it is killed, against P1 to P4. An
 * answer is identified by its bytes, and counts as one violation at most. Not thread-safe.
 */
final class ReadChecker {
  private final int clientIndex;
  private final WriteHistory history;
  private final long clockErrorMicros;
  private final Findings findings;
  private final SessionObservations sessions;
  // Its indexes are those of UnorderedCommits.
  private final SessionObservations unorderedSessions;

  ReadChecker(
      int clientIndex,
      WriteHistory history,
      long maxRequestMicros,
      long clockErrorMicros,
      Findings findings) {
    this.clientIndex = clientIndex;
    this.history = history;
    this.clockErrorMicros = clockErrorMicros;
    this.findings = findings;
    this.sessions = new SessionObservations(maxRequestMicros);
    this.unorderedSessions = new SessionObservations(maxRequestMicros);
  }

  void recordWrite(Operation write, Row row) {
    RowHistory rowHistory = Objects.requireNonNull(history.findRow(row.id()));
    WriteRecord commit =
        rowHistory
            .getCommits()
            .findVersion(history.findHistoryIndex(row.historyId()), row.version());
    if (commit != null && write.sessionIndex() != LogRecord.NO_SESSION) {
      sessions.addObservation(write, row.id(), commit, commit.index);
    }
  }

  /** The result for one answer. */
  record ReadCheckResult(boolean violation, long stalenessMicros) {
    static final ReadCheckResult CURRENT = new ReadCheckResult(false, 0);
  }

  ReadCheckResult checkAnswer(Operation read, Row answer) {
    RowHistory row = history.findRow(answer.id());
    if (row == null) {
      return answer.valueHash() == history.getTable().computeInitialValueHash(answer.id())
          ? ReadCheckResult.CURRENT
          : reportUncommitted(read, answer);
    }
    int historyIndex = history.findHistoryIndex(answer.historyId());
    long latestScheduledMicros = read.endMicros() + clockErrorMicros;
    CommitSequence commits = row.getCommits();
    if (answer.valueHash() == Values.ABSENT) {
      // "Not found" does not name its delete, so it is judged as the newest one possible.
      WriteRecord absence = commits.findNewestAbsence(latestScheduledMicros);
      if (commits.hasUnorderedDelete(latestScheduledMicros)) {
        findings.unorderedReadCount.increment();
        return ReadCheckResult.CURRENT;
      }
      return absence == null
          ? reportUncommitted(read, answer)
          : checkCommit(read, answer, historyIndex, row, absence);
    }
    if (answer.version() == LogRecord.UNREPORTED_VERSION) {
      WriteRecord write = row.findOnlyAttempt(answer.valueHash());
      if (write != null && write.isReadWithoutVersion()) {
        return write.refuted || write.scheduledMicros > latestScheduledMicros
            ? reportUncommitted(read, answer)
            : checkUnorderedCommit(read, answer, row, write);
      }
      if (write == null && row.hasUnorderedAttempt(answer.valueHash(), latestScheduledMicros)) {
        // Several writes have these bytes, and the order of one is unknown.
        findings.unorderedReadCount.increment();
        return ReadCheckResult.CURRENT;
      }
    }
    WriteRecord commit = row.findCommitOfValue(answer.valueHash(), historyIndex, answer.version());
    if (commit == null || commit.scheduledMicros > latestScheduledMicros) {
      return reportUncommitted(read, answer);
    }
    boolean versionMismatch =
        commit.index == 0
            ? commits.findVersion(historyIndex, answer.version()) != null
            : commit.historyIndex == historyIndex && commit.version != answer.version();
    if (versionMismatch && answer.version() != LogRecord.UNREPORTED_VERSION) {
      return reportViolation(
          Promise.P1, read, answer, 0, () -> "its bytes are those of another version");
    }
    return checkCommit(read, answer, historyIndex, row, commit);
  }

  private ReadCheckResult checkCommit(
      Operation read, Row answer, int historyIndex, RowHistory row, WriteRecord commit) {
    CommitSequence commits = row.getCommits();
    WriteRecord successor = commits.findSuccessor(commit, historyIndex);
    boolean newest =
        computeStalenessMicros(read, successor) == 0 && commit.commitMicros < read.startMicros();
    (newest ? commit : commits.findNewestBefore(read.startMicros())).recordRead(read.startMicros());
    ReadCheckResult result = checkSuccessors(read, answer, row, commit, successor);
    if (!result.violation()) {
      WriteRecord binding =
          answer.valueHash() == Values.ABSENT
              ? findOldestValidAbsence(read, answer, commits, commit)
              : commit;
      sessions.addObservation(read, answer.id(), binding, binding.index);
    }
    return result;
  }

  /** Judges {@code commit} as the newest that it can be. */
  private ReadCheckResult checkUnorderedCommit(
      Operation read, Row answer, RowHistory row, WriteRecord commit) {
    findings.unorderedReadCount.increment();
    CommitSequence commits = row.getCommits();
    // The answer's history is not known, so a write that any promotion may have lost does not
    // count.
    WriteRecord successor =
        commits.findSuccessor(
            commits.findNewestScheduledBy(commit.commitMicros + clockErrorMicros),
            Integer.MAX_VALUE);
    ReadCheckResult result = checkSuccessors(read, answer, row, commit, successor);
    if (!result.violation() && commit.unorderedIndex != WriteRecord.UNORDERED) {
      unorderedSessions.addObservation(read, answer.id(), commit, commit.unorderedIndex);
    }
    return result;
  }

  /**
   * Checks against the ordered {@code successor} of {@code commit}, and later unordered commits.
   */
  private ReadCheckResult checkSuccessors(
      Operation read,
      Row answer,
      RowHistory row,
      WriteRecord commit,
      @Nullable WriteRecord successor) {
    ReadCheckResult result =
        checkMiss(read, answer, successor, sessions, successor == null ? 0 : successor.index);
    long commitBoundMicros = commit.commitMicros + clockErrorMicros;
    UnorderedCommits unordered = row.getUnorderedCommits();
    WriteRecord unorderedSuccessor = unordered.findFirstObservedAfter(commitBoundMicros);
    if (result.violation() || unorderedSuccessor == null) {
      return result;
    }
    ReadCheckResult unorderedResult =
        checkMiss(
            read,
            answer,
            unorderedSuccessor,
            unorderedSessions,
            unordered.countScheduledBy(commitBoundMicros));
    return unorderedResult.violation()
            || unorderedResult.stalenessMicros() > result.stalenessMicros()
        ? unorderedResult
        : result;
  }

  /**
   * The answer lacks {@code missed}, and each commit of {@code observations} from {@code minIndex}.
   */
  private ReadCheckResult checkMiss(
      Operation read,
      Row answer,
      @Nullable WriteRecord missed,
      SessionObservations observations,
      int minIndex) {
    if (missed == null) {
      return ReadCheckResult.CURRENT;
    }
    long stalenessMicros = computeStalenessMicros(read, missed);
    if (missed.scheduledMicros <= read.endMicros() + clockErrorMicros) {
      missed.recordMiss(read.startMicros());
      if (stalenessMicros > Promise.MAX_STALENESS_MICROS) {
        return reportViolation(
            Promise.P2, read, answer, stalenessMicros, () -> describeMiss(missed));
      }
      Observation observation = observations.findBefore(read, answer.id());
      if (observation != null && observation.commitIndex >= minIndex) {
        return reportViolation(
            observation.written ? Promise.P3 : Promise.P4,
            read,
            answer,
            stalenessMicros,
            () ->
                "%s; the session %s that version or a newer one at %s"
                    .formatted(
                        describeMiss(missed),
                        observation.written ? "wrote" : "read",
                        formatTime(observation.endMicros)));
      }
      if (read.endMicros() - missed.commitMicros > Promise.MAX_STALENESS_MICROS) {
        findings.staleAtReturnCount.increment();
      }
    }
    return new ReadCheckResult(false, stalenessMicros);
  }

  private static long computeStalenessMicros(Operation read, @Nullable WriteRecord missed) {
    return missed == null ? 0 : Math.max(0, read.startMicros() - missed.commitMicros);
  }

  /** Returns the oldest delete that a correct "not found" can reflect. It binds later reads. */
  private WriteRecord findOldestValidAbsence(
      Operation read, Row answer, CommitSequence commits, WriteRecord newestAbsence) {
    Observation observation = sessions.findBefore(read, answer.id());
    int minIndex =
        Math.max(
            observation == null ? 0 : observation.commitIndex,
            commits.findNewestBefore(read.startMicros() - Promise.MAX_STALENESS_MICROS).index);
    return commits.findOldestAbsence(Math.min(minIndex, newestAbsence.index));
  }

  private ReadCheckResult reportUncommitted(Operation read, Row answer) {
    String reason =
        answer.valueHash() == Values.CORRUPT
            ? "its bytes are corrupt or another row's"
            : "no such write had committed";
    return reportViolation(Promise.P1, read, answer, 0, () -> reason);
  }

  private ReadCheckResult reportViolation(
      Promise promise, Operation read, Row answer, long stalenessMicros, Supplier<String> reason) {
    findings.addViolation(
        promise,
        () ->
            "client-%d session %d read row %d from %s to %s and got %s in history %d: %s"
                .formatted(
                    clientIndex + 1,
                    read.sessionIndex(),
                    answer.id(),
                    formatTime(read.startMicros()),
                    formatTime(read.endMicros()),
                    answer.valueHash() == Values.ABSENT
                        ? "not found"
                        : describeVersion(answer.version()),
                    history.findHistoryIndex(answer.historyId()),
                    reason.get()));
    return new ReadCheckResult(true, stalenessMicros);
  }

  private static String describeMiss(WriteRecord missed) {
    return "it missed %s of history %d, committed by %s"
        .formatted(
            describeVersion(missed.version), missed.historyIndex, formatTime(missed.commitMicros));
  }

  private static String describeVersion(long version) {
    return version == LogRecord.NO_VERSION || version == LogRecord.UNREPORTED_VERSION
        ? "an unknown version"
        : "version " + version;
  }

  private static String formatTime(long timeMicros) {
    return String.format(Locale.ROOT, "%.6f s", timeMicros / 1e6);
  }
}
