package dev.fencecache.workload.check;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes the logs of a history of one row and one client, and checks them. Times are in ms. */
final class ConstructedHistory {
  static final long FIRST_HISTORY = 77;
  static final long SECOND_HISTORY = -5;
  private static final int ID = 3;
  private static final Workload WORKLOAD = TestWorkloads.createWorkload(TestWorkloads.READ_STREAM);
  static final Row INITIAL =
      new Row(ID, new Table(WORKLOAD).computeInitialValueHash(ID), FIRST_HISTORY, 1);
  static final Row NOT_FOUND = createDelete(LogRecord.NO_VERSION);

  private final RunLogs logs;
  private final List<Request.Commit> schedule = new ArrayList<>();
  private final List<LogRecord> clientRecords = new ArrayList<>();
  private final List<LogRecord> auditRecords = new ArrayList<>();
  private final List<LogRecord> finalRecords = new ArrayList<>();
  private boolean plainSql;

  ConstructedHistory(Path directory) {
    logs = new RunLogs(directory);
  }

  /** Makes the writes that are added later plain SQL writes. */
  void usePlainSql() {
    plainSql = true;
  }

  static Row createValue(long tag, long version) {
    return new Row(ID, Values.createValueHash(tag, 100), FIRST_HISTORY, version);
  }

  static Row createDelete(long version) {
    return new Row(ID, Values.ABSENT, FIRST_HISTORY, version);
  }

  static Row moveToSecondHistory(Row row) {
    return new Row(ID, row.valueHash(), SECOND_HISTORY, row.version());
  }

  /** Adds a write that is acknowledged after 1 ms and audited after 2 ms. */
  void addWrite(int sessionIndex, long startMillis, Row row) {
    addUnauditedWrite(sessionIndex, startMillis, row);
    addOutboxRecord(startMillis + 2, row.version());
  }

  void addUnauditedWrite(int sessionIndex, long startMillis, Row row) {
    addAttempt(startMillis, row);
    clientRecords.add(createOperation(true, sessionIndex, startMillis, startMillis + 1, row));
  }

  /** Adds a committed write of another machine or of a killed client: it has no receipt here. */
  void addRemoteWrite(long startMillis, Row row) {
    addAttempt(startMillis, row);
    addOutboxRecord(startMillis + 2, row.version());
  }

  void addAttempt(long startMillis, Row row) {
    schedule.add(
        new Request.Commit(
            0,
            0,
            startMillis * 1000,
            List.of(new Request.RowWrite(ID, row.valueHash(), false)),
            plainSql));
  }

  void addOutboxRecord(long observedMillis, long position) {
    auditRecords.add(
        new LogRecord.AuditBatch(
            observedMillis * 1000,
            FIRST_HISTORY,
            position - 1,
            position,
            new int[] {ID},
            new long[] {position}));
  }

  void addEmptyAuditBatch(long observedMillis, long historyId) {
    auditRecords.add(
        new LogRecord.AuditBatch(observedMillis * 1000, historyId, 0, 0, new int[0], new long[0]));
  }

  void addRead(int sessionIndex, long startMillis, Row answer) {
    addRead(sessionIndex, startMillis, startMillis + 1, answer);
  }

  void addRead(int sessionIndex, long startMillis, long endMillis, Row answer) {
    clientRecords.add(createOperation(false, sessionIndex, startMillis, endMillis, answer));
  }

  void addClientRestart() {
    clientRecords.add(new LogRecord.ClientStart());
  }

  void setFinalState(Row answer) {
    finalRecords.add(createOperation(false, LogRecord.NO_SESSION, 30_000, 30_001, answer));
  }

  Checker.Result checkHistory(boolean exactPositions, FaultLog faultLog) {
    writeLog(logs.getClientLog(0), clientRecords);
    writeLog(logs.getAuditLog(), auditRecords);
    writeLog(logs.getFinalStateLog(), finalRecords);
    return Checker.checkLogs(
        WORKLOAD,
        schedule.stream(),
        logs,
        new CheckSettings(List.of(0), faultLog, exactPositions, true, 0));
  }

  CheckResult computeCheckResult() {
    return checkHistory(true, FaultLog.EMPTY).verdict();
  }

  private static Operation createOperation(
      boolean write, int sessionIndex, long startMillis, long endMillis, Row row) {
    return new Operation(
        write,
        Outcome.OK,
        0,
        sessionIndex,
        startMillis * 1000,
        startMillis * 1000,
        endMillis * 1000,
        1,
        List.of(row));
  }

  private static void writeLog(Path file, List<LogRecord> records) {
    try (var writer = new LogFileWriter(file)) {
      records.forEach(writer::appendRecord);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
