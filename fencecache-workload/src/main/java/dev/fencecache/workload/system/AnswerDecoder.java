package dev.fencecache.workload.system;

import dev.fencecache.client.ReadResult;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Catalog;
import dev.fencecache.workload.traffic.Table;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts ids to keys, and answers to the rows that the checker checks. Thread-safe. */
interface AnswerDecoder {
  static AnswerDecoder selectDecoder(Workload workload) {
    Workload.Keyspace keyspace = workload.keyspace();
    return keyspace.catalog()
        ? new CatalogDecoder(new Catalog(keyspace.rowCount()))
        : new ForTable(new Table(workload));
  }

  String formatKey(int id);

  /** Adds to {@code rows} everything that the answer for {@code id} shows. */
  void decodeAnswer(
      int id, @Nullable ByteBuffer value, long historyId, long version, List<Row> rows);

  default void decodeAnswer(int id, ReadResult result, List<Row> rows) {
    decodeAnswer(id, result.getValueBuffer(), result.getHistoryId(), result.getVersion(), rows);
  }

  /** The decoder of a table whose rows are cached one by one. */
  record ForTable(Table table) implements AnswerDecoder {
    @Override
    public String formatKey(int id) {
      return table.getKeyFormat().formatKey(id);
    }

    @Override
    public void decodeAnswer(
        int id, @Nullable ByteBuffer value, long historyId, long version, List<Row> rows) {
      rows.add(new Row(id, table.getValueFormat().computeValueHash(id, value), historyId, version));
    }
  }
}
