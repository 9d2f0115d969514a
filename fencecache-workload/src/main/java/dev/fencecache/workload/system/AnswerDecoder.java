package dev.fencecache.workload.system;

import dev.fencecache.client.ReadResult;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Table;
import java.util.List;

/** Converts ids to keys, and answers to the rows that the checker checks. Thread-safe. */
interface AnswerDecoder {
  String formatKey(int id);

  /** Adds to {@code rows} everything that the answer for {@code id} shows. */
  void decodeAnswer(int id, ReadResult result, List<Row> rows);

  /** The decoder of a table whose rows are cached one by one. */
  record ForTable(Table table) implements AnswerDecoder {
    @Override
    public String formatKey(int id) {
      return table.getKeyFormat().formatKey(id);
    }

    @Override
    public void decodeAnswer(int id, ReadResult result, List<Row> rows) {
      rows.add(
          new Row(
              id,
              table.getValueFormat().computeValueHash(id, result.getValueBuffer()),
              result.getHistoryId(),
              result.getVersion()));
    }
  }
}
