package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates the sizes of rows without reading their values. */
final class RowSizes {
  private static final String COLUMN_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT ARRAY(SELECT attname::text FROM pg_attribute
                        WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped) AS names
          """);

  private RowSizes() {}

  /** Returns the stored bytes per primary key, or zeros if a migration prevents the query. */
  static long[] estimateSizes(
      Connection connection, CachedTable table, List<@Nullable String> primaryKeys)
      throws SQLException {
    try {
      List<String> columnNames =
          table.columnNames().isEmpty()
              ? Sql.queryRow(connection, COLUMN_QUERY, table.table().toSql()).getStrings("names")
              : table.columnNames();
      String query =
          """
          SELECT ARRAY(SELECT coalesce((SELECT %s FROM %s t WHERE %s LIMIT 1), 0)
                         FROM unnest(?::text[]) WITH ORDINALITY w (primary_key, index)
                        ORDER BY w.index) AS sizes
          """
              .formatted(
                  columnNames.stream()
                      .map(
                          name ->
                              "coalesce(pg_column_size(t."
                                  + Sql.quoteIdentifier(name)
                                  + "), 0)::bigint")
                      .collect(Collectors.joining(" + ")),
                  table.table().toSql(),
                  table.key().createCondition());
      return Sql.queryRow(
              connection,
              Sql.wrapInTransaction(query, "lock_timeout=2", "statement_timeout=1s"),
              (Object) primaryKeys.toArray(new String[0]))
          .getLongs("sizes");
    } catch (SQLException e) {
      // Data exceptions, undefined objects and the two timeouts.
      if (!Sql.hasState(e, "22", "3F", "42", "55P03", "57014")) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      return new long[primaryKeys.size()];
    }
  }
}
