package dev.fencecache.workload.check;

import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.statistics.RunStatistics;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks one machine's logs in two parallel passes: the first finds each write's order and commit
 * time, and the second checks and scores every request.
 */
public final class Checker {
  /** The checker's output for one machine. */
  public record Result(CheckResult verdict, RunStatistics statistics, AuditTimeline timeline) {}

  private Checker() {}

  public static Result checkLogs(Workload workload, RunLogs logs, CheckSettings settings) {
    List<Integer> allClients =
        IntStream.range(0, workload.topology().clientCount()).boxed().toList();
    return checkLogs(workload, StreamSchedule.streamCommits(workload, allClients), logs, settings);
  }

  static Result checkLogs(
      Workload workload,
      Stream<Request.Commit> scheduledCommits,
      RunLogs logs,
      CheckSettings settings) {
    var findings = new Findings();
    WriteHistory history =
        WriteHistory.buildHistory(new Table(workload), scheduledCommits, logs, settings, findings);
    RunStatistics statistics =
        settings.clientIndexes().parallelStream()
            .map(
                index ->
                    new ClientLogChecker(workload, index, history, settings, findings)
                        .checkLog(logs.getClientLog(index)))
            .collect(
                () -> RunStatistics.createEmpty(workload),
                RunStatistics::addAll,
                RunStatistics::addAll);
    statistics.addAll(
        history
            .streamRows()
            .collect(
                () -> RunStatistics.createEmpty(workload),
                (partial, row) -> row.getCommits().recordVisibility(partial),
                RunStatistics::addAll));
    LogReader.readRecords(
        logs.getFinalStateLog(),
        record -> {
          var read = (Operation) record;
          read.rows().forEach(row -> checkFinalRow(read, row, history, findings));
        });
    // All machines audit the same outbox, so one timeline serves the whole run.
    AuditTimeline timeline =
        settings.clientIndexes().contains(0) ? history.getTimeline() : new AuditTimeline(List.of());
    return new Result(findings.toCheckResult(settings.clockErrorMicros()), statistics, timeline);
  }

  /** The database's own answer after the run must include every acknowledged write. */
  private static void checkFinalRow(
      Operation read, Row answer, WriteHistory history, Findings findings) {
    findings.finalRowCount.increment();
    RowHistory row = Objects.requireNonNull(history.findRow(answer.id()));
    CommitSequence commits = row.getCommits();
    int historyIndex = history.findHistoryIndex(answer.historyId());
    boolean absent = answer.valueHash() == Values.ABSENT;
    if (absent && commits.hasUnorderedDelete(read.endMicros())) {
      return;
    }
    WriteRecord state =
        absent
            ? commits.findNewestAbsence(read.endMicros())
            : row.findCommitOfValue(answer.valueHash(), historyIndex, answer.version());
    if (state == null) {
      findings.addViolation(
          Promise.P1, () -> "the database ends with a state that no write produced: " + answer);
      return;
    }
    for (WriteRecord missed = commits.findSuccessor(state, historyIndex);
        missed != null;
        missed = commits.findSuccessor(missed, historyIndex)) {
      if (missed.acknowledged && missed.commitMicros < read.startMicros()) {
        findings.addLostWrite(
            answer.id(), missed, "after the run the database returned version " + answer.version());
      }
    }
  }
}
