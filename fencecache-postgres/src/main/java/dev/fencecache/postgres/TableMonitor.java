package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the gauge {@code postgres_table_unrecorded}, which is 1 for each table or view that is
 * not served because its changes could go unnoticed. Confined to the event loop.
 */
final class TableMonitor {
  private static final String QUERY =
      Sql.wrapInTransaction(
          "SELECT key_prefix, fencecache.find_problem(fingerprint) AS problem FROM fencecache.cached_table",
          "lock_timeout=1s");

  private final NodeContext context;
  private final SqlExecutor executor;
  private volatile Map<String, Double> valuesByPrefix = Map.of();
  private @Nullable LogPosition publishedChange;
  private boolean isPolling;

  TableMonitor(NodeContext context, SqlExecutor executor) {
    this.context = context;
    this.executor = executor;
  }

  /** Returns the metric label of a key prefix, which by default is the table's or view's name. */
  static String[] createLabel(String keyPrefix) {
    return new String[] {
      "table",
      keyPrefix.endsWith(":") ? keyPrefix.substring(0, keyPrefix.length() - 1) : keyPrefix + "*"
    };
  }

  /**
   * A problem begins and ends with an invalidation of its prefix, so only then is there a query.
   */
  void pollTables(BatchLog log) {
    var lastChange = new LogPosition(log.getHead().historyId(), log.getLastPrefixPosition());
    if (!isPolling && !lastChange.equals(publishedChange)) {
      isPolling = true;
      // A failure also fails the rounds, which report it.
      executor.submitTask(
          connection -> Sql.queryRows(connection, QUERY),
          rows -> {
            publishedChange = lastChange;
            publishGauges(rows);
          },
          _ -> isPolling = false);
    }
  }

  private void publishGauges(List<Row> rows) {
    isPolling = false;
    valuesByPrefix =
        rows.stream()
            .collect(
                Collectors.toMap(
                    row -> row.getString("key_prefix"), row -> row.isNull("problem") ? 0.0 : 1.0));
    for (String prefix : valuesByPrefix.keySet()) {
      context
          .getMetrics()
          .registerGauge(
              "postgres_table_unrecorded",
              () -> valuesByPrefix.getOrDefault(prefix, 0.0),
              createLabel(prefix));
    }
  }
}
