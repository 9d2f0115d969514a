package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Verifies that a table's writes are being recorded. */
public final class TableCheck {
  private TableCheck() {}

  /**
   * Returns the cached table {@code name}, or throws {@link IllegalArgumentException} with the
   * reason why it cannot be served.
   */
  public static CachedTable verifyTable(Connection connection, TableCatalog catalog, String name)
      throws SQLException {
    String advice = "; run \"fencecache postgres install\"";
    CachedTable table =
        catalog
            .findTable(connection, name)
            .orElseThrow(
                () -> new IllegalArgumentException("table=" + name + " is not installed" + advice));
    TableOptions options = TableOptions.of(name).inheritOptions(table);
    if (!TableInspector.inspectTable(connection, options).equals(table)) {
      throw new IllegalArgumentException(
          "table=" + name + " has another key or column order than when it was installed" + advice);
    }
    String query =
        "SELECT fencecache.compute_fingerprint(t) AS value FROM fencecache.cached_table t"
            + " WHERE key_prefix = ?";
    if (Sql.queryRow(connection, query, table.keyPrefix()).isNull("value")) {
      throw new IllegalArgumentException(
          "table=%s or a partition lacks the trigger fencecache_record_write in state ENABLE ALWAYS%s"
              .formatted(name, advice));
    }
    return table;
  }
}
