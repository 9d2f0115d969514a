package dev.fencecache.postgres;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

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

  void pollTables() {
    if (!isPolling) {
      isPolling = true;
      // A failure also fails the rounds, which report it.
      executor.submitTask(
          connection -> Sql.queryRows(connection, QUERY),
          this::publishGauges,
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
