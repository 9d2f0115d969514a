package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.IsolationLevel;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The last catalog that this origin loaded. It can be outdated, so each statement that depends on
 * it compares its {@code definitionId} with the database's. Thread-safe.
 */
final class CatalogCache {
  private static final String STATE_QUERY =
      Sql.wrapInTransaction(
          "SELECT definition_id, current_setting('default_transaction_isolation') AS isolation"
              + " FROM fencecache.installation",
          "lock_timeout=1s");

  private volatile TableCatalog catalog = TableCatalog.EMPTY;

  TableCatalog getCatalog() {
    return catalog;
  }

  /** Like {@link #reloadCatalog}, but an unchanged catalog costs the same at any size. */
  TableCatalog refreshCatalog(Connection connection) throws SQLException {
    TableCatalog known = catalog;
    return Sql.queryRows(connection, STATE_QUERY).stream()
            .anyMatch(
                row ->
                    row.getString("definition_id").equals(known.definitionId())
                        && IsolationLevel.parseSetting(row.getString("isolation"))
                            == known.defaultIsolation())
        ? known
        : reloadCatalog(connection);
  }

  TableCatalog reloadCatalog(Connection connection) throws SQLException {
    TableCatalog loaded = TableCatalog.load(connection);
    if (!loaded.isInstalled()) {
      throw new SQLException("no table is installed; run \"fencecache postgres install\"");
    }
    loaded.requireCurrentFormat();
    catalog = loaded;
    return loaded;
  }
}
