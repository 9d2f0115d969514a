package dev.fencecache.spring;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The column definitions that a value's JSON does not show. Each table is queried once.
 * Thread-safe.
 */
final class ColumnCatalog {
  /**
   * A column of PostgreSQL.
   *
   * @param typeName the base type of a domain, or the element type of an array
   * @param rejectsJsonNull whether it has the constraint {@code CHECK (column <> 'null')}
   */
  record Definition(String typeName, boolean isNotNull, boolean rejectsJsonNull) {}

  private record TableKey(Object persistenceUnit, String tableName) {}

  private static final String QUERY =
      """
      WITH RECURSIVE typed (column_number, type_id, depth) AS (
        SELECT attnum, atttypid, 0 FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0
        UNION ALL
        SELECT column_number, CASE WHEN typtype = 'd' THEN typbasetype ELSE typelem END, depth + 1
          FROM typed JOIN pg_type t ON t.oid = type_id WHERE typtype = 'd' OR typcategory = 'A')
      SELECT DISTINCT ON (attnum) attname, typname, attnotnull, EXISTS (
               SELECT FROM pg_constraint
                WHERE conrelid = attrelid AND convalidated
                  AND pg_get_expr(conbin, conrelid) = format('(%I <> ''null''::jsonb)', attname))
        FROM typed JOIN pg_type t ON t.oid = type_id
             JOIN pg_attribute ON attrelid = to_regclass(?) AND attnum = column_number
       ORDER BY attnum, depth DESC""";

  private final Map<TableKey, Map<String, Definition>> columnsByTable = new ConcurrentHashMap<>();
  private final AtomicLong queryCount = new AtomicLong();

  /** Returns the table's columns by name. Only the first call for a table uses {@code loader}. */
  Map<String, Definition> getColumns(
      Object persistenceUnit, String tableName, Supplier<Map<String, Definition>> loader) {
    var key = new TableKey(persistenceUnit, tableName);
    Map<String, Definition> columns = columnsByTable.get(key);
    if (columns == null) {
      columns = loader.get();
      columnsByTable.put(key, columns);
      queryCount.incrementAndGet();
    }
    return columns;
  }

  /** Returns how many calls of {@link #getColumns} have waited for the database. */
  long getQueryCount() {
    return queryCount.get();
  }

  /** Returns no columns if the table does not exist, or if the database is not PostgreSQL. */
  static Map<String, Definition> queryColumns(Connection recorded, String tableName)
      throws SQLException {
    // The query's function calls must not count as a write of the current user.
    var connection = (Connection) Objects.requireNonNull(RecordingConnection.unwrapProxy(recorded));
    if (!connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
      return Map.of();
    }
    try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
      statement.setString(1, tableName);
      statement.setString(2, tableName);
      var columns = new HashMap<String, Definition>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          columns.put(
              rows.getString(1),
              new Definition(rows.getString(2), rows.getBoolean(3), rows.getBoolean(4)));
        }
      }
      return columns;
    }
  }
}
