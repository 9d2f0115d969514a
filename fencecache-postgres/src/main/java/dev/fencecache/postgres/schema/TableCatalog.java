package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cached tables of one database.
 *
 * @param definitionId changes with every installation and removal of a table
 */
public record TableCatalog(long formatVersion, String definitionId, List<CachedTable> tables) {
  /** The catalog of a database in which nothing is installed. */
  public static final TableCatalog EMPTY = new TableCatalog(0, "", List.of());

  private static final int FORMAT_VERSION = 3;

  /** The table and the primary key that a key names. */
  public record RowAddress(CachedTable table, String primaryKey) {}

  /** Reads the catalog, and fails if the schema has a format that this release does not know. */
  public static TableCatalog load(Connection connection) throws SQLException {
    if (Sql.queryRow(
            connection,
            Sql.wrapInTransaction("SELECT to_regclass('fencecache.installation')::text AS name"))
        .isNull("name")) {
      return EMPTY;
    }
    List<Row> rows =
        Sql.queryRows(
            connection,
            Sql.wrapInTransaction(
                "SELECT * FROM fencecache.installation, fencecache.cached_table ORDER BY key_prefix"));
    long formatVersion = rows.getFirst().getLong("format_version");
    if (formatVersion > FORMAT_VERSION) {
      throw new SQLException(
          "schema fencecache has format_version=%d, but this release supports at most %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return new TableCatalog(
        formatVersion,
        rows.getFirst().getString("definition_id"),
        rows.stream().map(TableCatalog::decodeTable).toList());
  }

  public boolean isInstalled() {
    return !tables.isEmpty();
  }

  /** An older schema can only be upgraded or uninstalled. */
  public boolean isOutdated() {
    return formatVersion < FORMAT_VERSION;
  }

  /** Throws if the schema is installed in an older format. */
  public void requireCurrentFormat() throws SQLException {
    if (isInstalled() && isOutdated()) {
      throw new SQLException(
          "schema fencecache has the older format_version=%d; upgrade it with \"fencecache postgres install --url URL\""
              .formatted(formatVersion));
    }
  }

  /** Returns the tables other than {@link CachedTable#RESERVED}. */
  public List<CachedTable> getUserTables() {
    return tables.stream().filter(table -> !table.equals(CachedTable.RESERVED)).toList();
  }

  /** Returns where {@code key} is stored, or null if no row can have this key. */
  public @Nullable RowAddress resolveKey(Key key) {
    CachedTable table = findTableOfKey(key);
    String text = key.toString();
    if (table == null || !Arrays.equals(text.getBytes(UTF_8), key.getBytes())) {
      return null;
    }
    String primaryKey = text.substring(table.keyPrefix().length());
    return table.keyType().isCanonical(primaryKey) ? new RowAddress(table, primaryKey) : null;
  }

  /** Returns the table whose prefix {@code key} has, or null. */
  public @Nullable CachedTable findTableOfKey(Key key) {
    for (CachedTable table : tables) {
      if (key.startsWith(table.keyPrefix().getBytes(UTF_8))) {
        return table;
      }
    }
    return null;
  }

  /** Returns the error message for a key that {@link #resolveKey} does not resolve. */
  public String describeInvalidKey() {
    List<String> forms =
        getUserTables().stream()
            .map(table -> table.keyPrefix() + "<" + table.keyType().getSqlName() + ">")
            .toList();
    return "a key has none of the installed forms %s; \"fencecache postgres install\" adds a table"
        .formatted(forms);
  }

  /**
   * Returns the cached table that the SQL name {@code name} denotes, even if it has been dropped.
   */
  Optional<CachedTable> findTable(Connection connection, String name) throws SQLException {
    Row row =
        Sql.queryRow(
            connection,
            "SELECT parse_ident(?) AS parts, current_schemas(false)::text[] AS search_path",
            name);
    List<String> parts = row.getStrings("parts");
    List<String> schemaNames =
        parts.size() == 1 ? row.getStrings("search_path") : List.of(parts.get(parts.size() - 2));
    return schemaNames.stream()
        .flatMap(
            schemaName ->
                getUserTables().stream().filter(table -> table.schemaName().equals(schemaName)))
        .filter(table -> table.tableName().equals(parts.getLast()))
        .findFirst();
  }

  private static CachedTable decodeTable(Row row) {
    return new CachedTable(
        row.getString("key_prefix"),
        row.getString("schema_name"),
        row.getString("table_name"),
        row.getString("key_column"),
        KeyType.valueOf(row.getString("key_type").toUpperCase(Locale.ROOT)),
        row.isNull("column_names") ? List.of() : row.getStrings("column_names"),
        row.findString("value_column"));
  }
}
