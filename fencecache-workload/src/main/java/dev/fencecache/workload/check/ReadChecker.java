package dev.fencecache.workload.check;

import dev.fencecache.workload.check.SessionObservations.Observation;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Values;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;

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
  }

  void recordWrite(Operation write, Row row) {
    RowHistory rowHistory = Objects.requireNonNull(history.findRow(row.id()));
    WriteRecord commit =
        rowHistory
            .getCommits()
            .findVersion(history.findHistoryIndex(row.historyId()), row.version());
    if (commit != null && write.sessionIndex() != LogRecord.NO_SESSION) {
      sessions.addObservation(write, row.id(), commit);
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
          : checkCommit(read, answer, historyIndex, commits, absence);
    }
    if (answer.version() == LogRecord.UNREPORTED_VERSION
        && row.hasUnorderedAttempt(answer.valueHash(), latestScheduledMicros)) {
      // Neither a receipt nor an answer has shown the version of this write.
      findings.unorderedReadCount.increment();
      return ReadCheckResult.CURRENT;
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
    return checkCommit(read, answer, historyIndex, commits, commit);
  }

  private ReadCheckResult checkCommit(
      Operation read, Row answer, int historyIndex, CommitSequence commits, WriteRecord commit) {
    WriteRecord successor = commits.findSuccessor(commit, historyIndex);
    long stalenessMicros =
        successor == null ? 0 : Math.max(0, read.startMicros() - successor.commitMicros);
    boolean newest = stalenessMicros == 0 && commit.commitMicros < read.startMicros();
    (newest ? commit : commits.findNewestBefore(read.startMicros())).recordRead(read.startMicros());
    if (successor != null && successor.scheduledMicros <= read.endMicros() + clockErrorMicros) {
      successor.recordMiss(read.startMicros());
      if (stalenessMicros > Promise.MAX_STALENESS_MICROS) {
        return reportViolation(
            Promise.P2, read, answer, stalenessMicros, () -> describeMiss(successor));
      }
      Observation observation = sessions.findBefore(read, answer.id());
      if (observation != null && observation.commitIndex >= successor.index) {
        return reportViolation(
            observation.written ? Promise.P3 : Promise.P4,
            read,
            answer,
            stalenessMicros,
            () ->
                "%s; the session %s that version or a newer one at %s"
                    .formatted(
                        describeMiss(successor),
                        observation.written ? "wrote" : "read",
                        formatTime(observation.endMicros)));
      }
      if (read.endMicros() - successor.commitMicros > Promise.MAX_STALENESS_MICROS) {
        findings.staleAtReturnCount.increment();
      }
    }
    sessions.addObservation(
        read,
        answer.id(),
        answer.valueHash() == Values.ABSENT
            ? findOldestValidAbsence(read, answer, commits, commit)
            : commit);
    return new ReadCheckResult(false, stalenessMicros);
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
                        : "version " + answer.version(),
                    history.findHistoryIndex(answer.historyId()),
                    reason.get()));
    return new ReadCheckResult(true, stalenessMicros);
  }

  private static String describeMiss(WriteRecord missed) {
    return "it missed version %d of history %d, committed by %s"
        .formatted(missed.version, missed.historyIndex, formatTime(missed.commitMicros));
  }

  private static String formatTime(long timeMicros) {
    return String.format(Locale.ROOT, "%.6f s", timeMicros / 1e6);
  }
}
