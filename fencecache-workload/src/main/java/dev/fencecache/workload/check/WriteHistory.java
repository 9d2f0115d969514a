package dev.fencecache.workload.check;

import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.AuditBatch;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every write of a run, from the schedules of all clients, the audit log, and the receipts and
 * answers in this machine's logs. Memory grows with the writes and not with the reads.
 */
final class WriteHistory {
  private final Table table;
  private final CheckSettings settings;
  private final AtomicReferenceArray<@Nullable RowHistory> rows;
  private final CopyOnWriteArrayList<Long> historyIds = new CopyOnWriteArrayList<>();
  private final AuditTimeline timeline = new AuditTimeline(new ArrayList<>());
  private long auditedThrough;

  private WriteHistory(Table table, CheckSettings settings) {
    this.table = table;
    this.settings = settings;
    this.rows = new AtomicReferenceArray<>(table.getIdCount());
  }

  /** Builds the history from {@code scheduledCommits}, which may be a parallel stream. */
  static WriteHistory buildHistory(
      Table table,
      Stream<Request.Commit> scheduledCommits,
      RunLogs logs,
      CheckSettings settings,
      Findings findings) {
    var history = new WriteHistory(table, settings);
    List<Path> clientLogs = settings.clientIndexes().stream().map(logs::getClientLog).toList();
    if (!settings.exactPositions()) {
      history.historyIds.addAll(
          HistoryOrder.listHistoryIds(
              Stream.concat(clientLogs.stream(), Stream.of(logs.getAuditLog())).toList()));
    }
    var audit =
        CompletableFuture.runAsync(
            () -> LogReader.readRecords(logs.getAuditLog(), history::addAuditRecord));
    scheduledCommits.forEach(history::addAttempts);
    audit.join();
    history.visitRows((id, row) -> row.indexAttempts());
    Stream.concat(clientLogs.stream(), Stream.of(logs.getFinalStateLog())).toList().parallelStream()
        .forEach(file -> LogReader.readRecords(file, history::addClientRecord));
    long auditedThrough = settings.auditComplete() ? Long.MAX_VALUE : history.auditedThrough;
    history.visitRows(
        (id, row) -> {
          row.orderCommits(id, settings, auditedThrough, history::mayBeLostByPromotion, findings);
          history.markLostByPromotion(row, findings);
        });
    return history;
  }

  Table getTable() {
    return table;
  }

  AuditTimeline getTimeline() {
    return timeline;
  }

  /** Returns null for a row that no one writes. */
  @Nullable RowHistory findRow(int id) {
    return rows.get(id);
  }

  /** Returns the rank of {@code historyId} in the order in which the database's histories began. */
  int findHistoryIndex(long historyId) {
    // A restart of the built-in store may lose nothing, so its positions order all of its
    // histories.
    if (settings.exactPositions()) {
      return 0;
    }
    for (int index = 0; index < historyIds.size(); index++) {
      if (historyIds.get(index) == historyId) {
        return index;
      }
    }
    historyIds.addIfAbsent(historyId);
    return historyIds.indexOf(historyId);
  }

  Stream<RowHistory> streamRows() {
    return IntStream.range(0, rows.length())
        .parallel()
        .mapToObj(rows::get)
        .filter(Objects::nonNull);
  }

  private void visitRows(BiConsumer<Integer, RowHistory> visitor) {
    IntStream.range(0, rows.length())
        .parallel()
        .forEach(
            id -> {
              RowHistory row = rows.get(id);
              if (row != null) {
                visitor.accept(id, row);
              }
            });
  }

  private RowHistory getOrCreateRow(int id) {
    return Objects.requireNonNull(
        rows.updateAndGet(
            id, row -> row != null ? row : new RowHistory(table.computeInitialValueHash(id))));
  }

  private void addAttempts(Request.Commit commit) {
    for (Request.RowWrite write : commit.rows()) {
      getOrCreateRow(write.id())
          .addAttempt(write.valueHash(), commit.scheduledMicros(), commit.plainSql());
    }
  }

  private void addAuditRecord(LogRecord record) {
    var batch = (AuditBatch) record;
    historyIds.addIfAbsent(batch.historyId());
    timeline.addBatch(batch);
    auditedThrough = batch.completeThrough();
    for (int index = 0; index < batch.ids().length; index++) {
      getOrCreateRow(batch.ids()[index])
          .addOutboxRecord(batch.positions()[index], batch.observedMicros());
    }
  }

  private void addClientRecord(LogRecord record) {
    if (!(record instanceof Operation operation)) {
      return;
    }
    for (Row row : operation.rows()) {
      RowHistory history = rows.get(row.id());
      if (operation.write()) {
        if (history == null
            || !history.recordReceipt(operation, row, findHistoryIndex(row.historyId()))) {
          throw new IllegalStateException(
              "the logs do not belong to this workload: it does not schedule " + operation);
        }
      } else if (history != null && row.valueHash() >= 0) {
        if (row.version() == LogRecord.UNREPORTED_VERSION) {
          history.recordUnversionedAnswer(row.valueHash(), operation.endMicros());
        } else {
          history.recordAnswer(
              row.valueHash(),
              findHistoryIndex(row.historyId()),
              row.version(),
              operation.endMicros());
        }
      }
    }
  }

  private void markLostByPromotion(RowHistory row, Findings findings) {
    for (WriteRecord write : row.getCommits().listWrites()) {
      if (mayBeLostByPromotion(write)) {
        write.mayBeLost = true;
        findings.databaseLostWriteCount.add(write.acknowledged ? 1 : 0);
      }
    }
  }

  private boolean mayBeLostByPromotion(WriteRecord write) {
    if (write.acknowledged && !write.plainSql) {
      return false;
    }
    for (EndedHistory ended : settings.faultLog().endedHistories()) {
      if (write.historyIndex == findHistoryIndex(ended.historyId())
          && write.commitMicros >= ended.lossStartMicros()) {
        return true;
      }
    }
    return false;
  }
}
