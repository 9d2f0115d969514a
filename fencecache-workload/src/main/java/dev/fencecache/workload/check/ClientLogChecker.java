package dev.fencecache.workload.check;

import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog.ClientOutage;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.statistics.RunStatistics;
import dev.fencecache.workload.statistics.ScoredRequest;
import dev.fencecache.workload.traffic.Handover;
import dev.fencecache.workload.traffic.StreamSchedule;
import java.nio.file.Path;
import java.util.List;

/** Checks and scores the log of one client, across its restarts. Not thread-safe. */
final class ClientLogChecker {
  private final Workload workload;
  private final List<TrafficStream> streams;
  private final int clientIndex;
  private final WriteHistory history;
  private final long clockErrorMicros;
  private final List<ClientOutage> outages;
  private final List<Handover> handovers;
  private final Findings findings;
  private final RunStatistics statistics;
  private final long[] scoredCountByStream;
  private ReadChecker readChecker;

  ClientLogChecker(
      Workload workload,
      int clientIndex,
      WriteHistory history,
      CheckSettings settings,
      Findings findings) {
    this.workload = workload;
    this.streams = workload.listStreams();
    this.clientIndex = clientIndex;
    this.history = history;
    this.clockErrorMicros = settings.clockErrorMicros();
    this.outages =
        settings.faultLog().clientOutages().stream()
            .filter(outage -> outage.clientIndex() == clientIndex)
            .toList();
    this.handovers = settings.faultLog().handovers();
    this.findings = findings;
    this.statistics = RunStatistics.createEmpty(workload);
    this.scoredCountByStream = new long[streams.size()];
    this.readChecker = createReadChecker();
  }

  RunStatistics checkLog(Path file) {
    LogReader.readRecords(
        file,
        record -> {
          if (record instanceof Operation operation) {
            checkOperation(operation);
          } else {
            readChecker = createReadChecker();
          }
        });
    if (!outages.isEmpty()) {
      countExcludedRequests();
    }
    return statistics;
  }

  private ReadChecker createReadChecker() {
    return new ReadChecker(
        clientIndex, history, workload.timeoutMicros(), clockErrorMicros, findings);
  }

  private void checkOperation(Operation operation) {
    int violationCount = 0;
    long stalenessMicros = 0;
    for (Row row : operation.rows()) {
      if (operation.write()) {
        readChecker.recordWrite(operation, row);
      } else {
        ReadChecker.ReadCheckResult checkResult = readChecker.checkAnswer(operation, row);
        violationCount += checkResult.violation() ? 1 : 0;
        stalenessMicros = Math.max(stalenessMicros, checkResult.stalenessMicros());
      }
    }
    (operation.write() ? findings.acknowledgedWriteCount : findings.checkedReadCount)
        .add(operation.rows().size());
    if (operation.streamIndex() == LogRecord.NO_STREAM) {
      return;
    }
    TrafficStream stream = streams.get(operation.streamIndex());
    boolean readAfterWrite = !operation.write() && stream.writes() != null;
    if (!overlapsOutage(operation)) {
      scoredCountByStream[operation.streamIndex()] += readAfterWrite ? 0 : 1;
      String streamName = readAfterWrite ? stream.name() + ":read_after_write" : stream.name();
      statistics.recordRequest(
          streamName, new ScoredRequest(workload, operation, violationCount, stalenessMicros));
    } else if (readAfterWrite) {
      statistics.recordExcluded(operation.scheduledMicros(), 1);
    }
  }

  private boolean overlapsOutage(Operation operation) {
    for (ClientOutage outage : outages) {
      if (operation.scheduledMicros() < outage.endMicros()
          && outage.startMicros() <= operation.endMicros()) {
        return true;
      }
    }
    return false;
  }

  /** A killed client logs nothing, so its excluded requests are counted from its schedule. */
  private void countExcludedRequests() {
    for (int index = 0; index < streams.size(); index++) {
      statistics.recordExcluded(
          streams.get(index).startMicros(),
          countAssignedRequests(index) - scoredCountByStream[index]);
    }
  }

  /** Counts the client's own requests outside its handovers, and those that it adopted. */
  private long countAssignedRequests(int streamIndex) {
    var schedule =
        new StreamSchedule(
            workload, history.getTable(), streams.get(streamIndex), streamIndex, clientIndex);
    long requestCount = 0;
    for (Handover handover : handovers) {
      if (handover.lostIndexes().contains(clientIndex)) {
        requestCount += schedule.skipUntil(handover.startMicros());
        schedule.skipUntil(handover.endMicros());
      }
      for (StreamSchedule adopted :
          StreamSchedule.listAdoptedSchedules(
              workload, history.getTable(), streamIndex, clientIndex, handover)) {
        requestCount += adopted.skipUntil(Long.MAX_VALUE);
      }
    }
    return requestCount + schedule.skipUntil(Long.MAX_VALUE);
  }
}
