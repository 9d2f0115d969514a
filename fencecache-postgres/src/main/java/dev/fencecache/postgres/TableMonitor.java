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
 * not served because its changes could go unnoticed, and {@code postgres_listing_behind}, which is
 * 1 for each listing that is being built or catching up. Confined to the event loop.
 */
final class TableMonitor {
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT key_prefix, fencecache.find_problem(fingerprint) IS NOT NULL AS postgres_table_unrecorded,
                 state <> 'current' AS postgres_listing_behind
            FROM fencecache.cached_table LEFT JOIN fencecache.listing USING (key_prefix)
          """,
          "lock_timeout=1s");

  private final NodeContext context;
  private final SqlExecutor executor;
  private volatile Map<String, Row> rowsByPrefix = Map.of();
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
    rowsByPrefix =
        rows.stream().collect(Collectors.toMap(row -> row.getString("key_prefix"), row -> row));
    for (Row row : rows) {
      for (String name : List.of("postgres_table_unrecorded", "postgres_listing_behind")) {
        if (!row.isNull(name)) {
          String prefix = row.getString("key_prefix");
          context
              .getMetrics()
              .registerGauge(name, () -> readGauge(prefix, name), createLabel(prefix));
        }
      }
    }
  }

  private double readGauge(String prefix, String name) {
    Row row = rowsByPrefix.get(prefix);
    return row != null && row.isTrue(name) ? 1 : 0;
  }
}
