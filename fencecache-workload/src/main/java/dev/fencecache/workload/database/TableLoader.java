package dev.fencecache.workload.database;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.workload.traffic.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/** Commits the initial rows in large, concurrent transactions. */
public final class TableLoader {
  private static final int TRANSACTION_BYTES = 1 << 20;
  private static final int TRANSACTION_ROW_COUNT = 4000;
  private static final int CONCURRENCY = 8;
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);

  private TableLoader() {}

  public static void loadTable(Table table, DatabaseClient database) {
    var commits = new ArrayDeque<CompletableFuture<Receipt>>();
    int id = 0;
    while (id < table.getRowCount()) {
      var writes = new ArrayList<Write>();
      for (int byteCount = 0;
          id < table.getRowCount()
              && byteCount < TRANSACTION_BYTES
              && writes.size() < TRANSACTION_ROW_COUNT;
          id++) {
        var write =
            new Write(
                Key.of(table.getKeyFormat().formatKey(id)),
                table.createInitialValue(id),
                Write.ANY_VERSION);
        writes.add(write);
        byteCount += write.getByteCount();
      }
      if (commits.size() == CONCURRENCY) {
        commits.remove().join();
      }
      commits.add(database.commitWrites(writes, COMMIT_TIMEOUT));
    }
    commits.forEach(CompletableFuture::join);
  }
}
