package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableCatalog.RowAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads rows with their versions and the last batch, in one snapshot per table. Thread-safe. */
final class RowQuery {
  /** What one snapshot shows for a key. */
  sealed interface Result {}

  /** The row's last write is in a batch. */
  record Sequenced(Answer answer) implements Result {}

  /** The row's last write is in no batch yet, so {@code answer.validFrom} is not known. */
  record Unsequenced(Answer answer, long writeNumber) implements Result {}

  /** The table has changed since the last batch in a way that its trigger does not record. */
  record Untracked(CachedTable table) implements Result {}

  /** No table has the key's prefix. The row may well exist, in a table that is not installed. */
  record UnknownPrefix(TableCatalog catalog) implements Result {}

  private final CatalogCache catalogCache;
  private final Map<CachedTable, String> queriesByTable = new ConcurrentHashMap<>();

  RowQuery(CatalogCache catalogCache) {
    this.catalogCache = catalogCache;
  }

  Map<Key, Result> readRows(Connection connection, Collection<Key> keys) throws SQLException {
    TableCatalog catalog = catalogCache.getCatalog();
    var primaryKeysByTable = new HashMap<CachedTable, Map<Key, @Nullable String>>();
    for (Key key : keys) {
      // For a key that names no row, a lookup of NULL yields a position and verifies the catalog.
      RowAddress address = catalog.resolveKey(key);
      primaryKeysByTable
          .computeIfAbsent(
              address == null ? CachedTable.RESERVED : address.table(), _ -> new LinkedHashMap<>())
          .put(key, address == null ? null : address.primaryKey());
    }
    var results = new HashMap<Key, Result>();
    for (var entry : primaryKeysByTable.entrySet()) {
      CachedTable table = entry.getKey();
      List<Key> tableKeys = List.copyOf(entry.getValue().keySet());
      List<Row> rows = queryTable(connection, catalog, table, entry.getValue().values());
      if (rows.isEmpty()) {
        tableKeys.forEach(key -> results.put(key, new Untracked(table)));
      }
      for (Row row : rows) {
        Key key = tableKeys.get((int) row.getLong("index") - 1);
        results.put(
            key,
            catalog.findTableOfKey(key) == null ? new UnknownPrefix(catalog) : decodeResult(row));
      }
    }
    return results;
  }

  /** Returns a row per primary key, or none if the table is untracked. */
  private List<Row> queryTable(
      Connection connection,
      TableCatalog catalog,
      CachedTable table,
      Collection<@Nullable String> primaryKeys)
      throws SQLException {
    try {
      return Sql.queryRows(
          connection,
          queriesByTable.computeIfAbsent(table, RowQuery::createQuery),
          table.keyPrefix(),
          catalog.definitionId(),
          primaryKeys.toArray(new String[0]));
    } catch (SQLException e) {
      // An undefined table, column or operator must not fail the merged reads of other tables.
      if (!Sql.hasState(e, "42P01", "42703", "42883")) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      return List.of();
    }
  }

  private static Result decodeResult(Row row) {
    byte[] value = row.findBytes("value");
    long version = value == null ? Answer.NO_VERSION : row.getLong("version");
    long position = row.getLong("position");
    var answer = new Answer(row.getLong("history_id"), value, version, position, position);
    return row.isTrue("is_unsequenced")
        ? new Unsequenced(answer, row.getLong("write_number"))
        : new Sequenced(answer);
  }

  private static String createQuery(CachedTable table) {
    String valueColumn = table.valueColumn();
    // This must be a top-level statement: its snapshot is then taken after its locks, and so after
    // a table rewrite that it waited for. A snapshot from before the rewrite sees an empty table.
    return Sql.wrapInTransaction(
        """
      WITH head AS MATERIALIZED (
        SELECT b.*, t.key_prefix, t.version_offset
          FROM (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) b,
               fencecache.cached_table t
         WHERE t.key_prefix = ? AND t.fingerprint = fencecache.compute_fingerprint(t)
           AND (SELECT definition_id FROM fencecache.installation) = ?::uuid)
      SELECT k.index, head.history_id, head.position, v.write_number,
             head.version_offset + coalesce(v.write_number, 0) AS version,
             NOT fencecache.is_sequenced(v.transaction_id, head.snapshot) AS is_unsequenced,
             (SELECT substr(%s, 1, %d)
                FROM (SELECT %s FROM %s t WHERE t.%s = k.primary_key::%s) r) AS value
        FROM head CROSS JOIN unnest(?::text[]) WITH ORDINALITY k (primary_key, index)
        LEFT JOIN LATERAL (SELECT * FROM fencecache.key_version
                            WHERE key = head.key_prefix || k.primary_key LIMIT 1) v ON true
      """
            .formatted(
                valueColumn == null
                    ? "convert_to(row_to_json(r.*)::text, 'UTF8')"
                    : "coalesce(r." + Sql.quoteIdentifier(valueColumn) + ", '')::bytea",
                Limits.MAX_VALUE_BYTES + 1,
                table.columnNames().isEmpty()
                    ? "t.*"
                    : Sql.joinIdentifiers("t.", table.columnNames()),
                table.getSqlName(),
                Sql.quoteIdentifier(table.keyColumn()),
                table.keyType().getSqlName()),
        "lock_timeout=1s",
        "search_path=pg_catalog",
        // Every instance must print a version of a row as the same bytes.
        "TimeZone=UTC",
        "IntervalStyle=iso_8601",
        "bytea_output=hex",
        "extra_float_digits=1");
  }
}
