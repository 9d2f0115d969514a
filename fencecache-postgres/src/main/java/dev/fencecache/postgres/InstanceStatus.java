package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The role and progress of an origin's own instance.
 *
 * @param head the last batch that the instance shows
 * @param needsConfirmation whether it has been promoted and its triggers refuse writes
 */
record InstanceStatus(boolean isStandby, LogPosition head, boolean needsConfirmation) {
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT pg_is_in_recovery() AS is_standby, definition_id,
                 coalesce(history_id, 0) AS history_id, coalesce(position, 0) AS position
            FROM fencecache.installation
            LEFT JOIN (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head ON true
          """,
          "lock_timeout=1s");

  /** Also reloads {@code catalogCache} if it is outdated. */
  static InstanceStatus fetch(Connection connection, CatalogCache catalogCache)
      throws SQLException {
    if (!catalogCache.getCatalog().isInstalled()) {
      catalogCache.reloadCatalog(connection);
    }
    Row row = Sql.queryRow(connection, QUERY);
    if (!row.getString("definition_id").equals(catalogCache.getCatalog().definitionId())) {
      catalogCache.reloadCatalog(connection);
    }
    var head = new LogPosition(row.getLong("history_id"), row.getLong("position"));
    boolean isStandby = row.isTrue("is_standby");
    return new InstanceStatus(isStandby, head, !isStandby && needsConfirmation(connection));
  }

  /** Requires a writable server. */
  static boolean needsConfirmation(Connection connection) throws SQLException {
    return Sql.queryRow(connection, Sql.wrapInTransaction("SELECT fencecache.needs_confirmation()"))
        .isTrue("needs_confirmation");
  }
}
