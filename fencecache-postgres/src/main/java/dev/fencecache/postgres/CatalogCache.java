package dev.fencecache.postgres;

import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The last catalog that this origin loaded. It can be outdated, so each statement that depends on
 * it compares its {@code definitionId} with the database's. Thread-safe.
 */
final class CatalogCache {
  private volatile TableCatalog catalog = TableCatalog.EMPTY;

  TableCatalog getCatalog() {
    return catalog;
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
