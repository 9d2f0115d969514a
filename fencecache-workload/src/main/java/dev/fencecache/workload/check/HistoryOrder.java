package dev.fencecache.workload.check;

import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Orders a database's histories. The audit alone can miss one that was soon replaced. */
final class HistoryOrder {
  private HistoryOrder() {}

  /** Returns the history ids in {@code files}, ordered by when each was first observed. */
  static List<Long> listHistoryIds(List<Path> files) {
    var firstMicrosById = new ConcurrentHashMap<Long, Long>();
    files.parallelStream()
        .forEach(
            file ->
                findFirstObservations(file)
                    .forEach((id, micros) -> firstMicrosById.merge(id, micros, Math::min)));
    return firstMicrosById.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Map<Long, Long> findFirstObservations(Path file) {
    var firstMicrosById = new HashMap<Long, Long>();
    LogReader.readRecords(
        file,
        record -> {
          if (record instanceof LogRecord.AuditBatch batch) {
            firstMicrosById.merge(batch.historyId(), batch.observedMicros(), Math::min);
          } else if (record instanceof LogRecord.Operation operation) {
            operation
                .rows()
                .forEach(
                    row ->
                        firstMicrosById.merge(row.historyId(), operation.endMicros(), Math::min));
          }
        });
    return firstMicrosById;
  }
}
