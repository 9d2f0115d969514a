package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.postgres.jdbc.IsolationLevel;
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
 * The cached tables and views of one database.
 *
 * @param definitionId changes whenever {@code definitions} does
 * @param definitions in the byte order of their key prefixes, none of which starts with another
 * @param defaultIsolation that of the session that loaded the catalog
 */
public record TableCatalog(
    long formatVersion,
    String definitionId,
    List<Definition> definitions,
    IsolationLevel defaultIsolation) {
  /** The catalog of a database in which nothing is installed. */
  public static final TableCatalog EMPTY =
      new TableCatalog(0, "", List.of(), IsolationLevel.READ_COMMITTED);

  private static final int FORMAT_VERSION = 6;

  /** The table and the primary key that a key names. */
  public record RowAddress(CachedTable table, String primaryKey) {}

  /** Reads the catalog, and fails if the schema has a format that this release does not know. */
  public static TableCatalog load(Connection connection) throws SQLException {
    if (!hasSchema(connection)) {
      return EMPTY;
    }
    List<Row> rows =
        Sql.queryRows(
            connection,
            Sql.wrapInTransaction(
                "SELECT *, current_setting('default_transaction_isolation') AS default_isolation,"
                    + " CASE WHEN to_regclass('fencecache.cleanup_cursor') IS NOT NULL THEN 6"
                    + " WHEN to_regclass('fencecache.write_summary') IS NOT NULL THEN 5"
                    + " WHEN to_regclass('fencecache.schema_state') IS NOT NULL THEN 4"
                    + " ELSE 0 END AS newest_table_format"
                    + " FROM fencecache.installation, fencecache.cached_table ORDER BY key_prefix"));
    if (rows.isEmpty()) {
      return EMPTY;
    }
    long formatVersion = rows.getFirst().getLong("format_version");
    if (formatVersion > FORMAT_VERSION) {
      throw new SQLException(
          "schema fencecache has format_version=%d, but this release supports at most %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    if (formatVersion < rows.getFirst().getLong("newest_table_format")) {
      throw new SQLException(
          ("a dump with format_version=%d was restored over a newer schema fencecache; run"
                  + " \"DROP SCHEMA fencecache CASCADE\", restore the dump again, and run"
                  + " \"fencecache postgres install --url URL\"")
              .formatted(formatVersion));
    }
    return new TableCatalog(
        formatVersion,
        rows.getFirst().getString("definition_id"),
        rows.stream()
            .map(
                row ->
                    formatVersion < 3
                        ? decodeOldTable(row)
                        : Definition.parseJson(row.getString("definition")))
            .toList(),
        IsolationLevel.parseSetting(rows.getFirst().getString("default_isolation")));
  }

  /** A database from a schema-only dump has the schema although nothing is installed. */
  static boolean hasSchema(Connection connection) throws SQLException {
    return !Sql.queryRow(
            connection,
            Sql.wrapInTransaction("SELECT to_regclass('fencecache.installation')::text AS name"))
        .isNull("name");
  }

  public boolean isInstalled() {
    return !definitions.isEmpty();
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

  /** Returns the definitions other than {@link CachedTable#RESERVED}. */
  public List<Definition> getUserDefinitions() {
    return definitions.stream()
        .filter(definition -> !definition.equals(CachedTable.RESERVED))
        .toList();
  }

  /** Returns the definition whose prefix {@code key} has, or null. */
  public @Nullable Definition findDefinition(Key key) {
    int startIndex = 0;
    int endIndex = definitions.size();
    while (startIndex < endIndex) {
      int middleIndex = (startIndex + endIndex) >>> 1;
      Definition definition = definitions.get(middleIndex);
      byte[] prefix = definition.keyPrefix().getBytes(UTF_8);
      if (key.startsWith(prefix)) {
        return definition;
      } else if (Arrays.compareUnsigned(key.getBytes(), prefix) < 0) {
        endIndex = middleIndex;
      } else {
        startIndex = middleIndex + 1;
      }
    }
    return null;
  }

  /** Returns what follows the definition's prefix in {@code key}, or null if it can name no row. */
  public static @Nullable String findPrimaryKey(Definition definition, Key key) {
    String text = key.toString();
    if (!Arrays.equals(text.getBytes(UTF_8), key.getBytes())) {
      return null;
    }
    String primaryKey = text.substring(definition.keyPrefix().length());
    return definition.acceptsKey(primaryKey) ? primaryKey : null;
  }

  /** Returns the row that a write to {@code key} changes, or null if the key cannot be written. */
  public @Nullable RowAddress resolveKey(Key key) {
    if (!(findDefinition(key) instanceof CachedTable table)) {
      return null;
    }
    String primaryKey = findPrimaryKey(table, key);
    return primaryKey == null ? null : new RowAddress(table, primaryKey);
  }

  /** Returns the error message for a key that {@link #resolveKey} does not resolve. */
  public String describeInvalidKey(Key key) {
    if (findDefinition(key) instanceof CachedView view) {
      return view.describeName() + " is read-only; write to its tables";
    }
    List<String> forms =
        getUserDefinitions().stream()
            .map(
                definition ->
                    definition.describeKeyForm(
                        definition.key().types().stream().map(KeyType::getSqlName).toList()))
            .toList();
    return "a key has none of the installed forms %s; \"fencecache postgres install\" adds a table or view"
        .formatted(forms);
  }

  /** Returns the flags of the {@link ViewTemplate}s of {@code definition}. */
  public int getTemplateFlags(Definition definition) {
    if (!(definition instanceof CachedView view)) {
      return 0;
    }
    int flags = view.listing() == null ? 0 : ViewTemplate.IS_LISTING;
    boolean areAbsencesRecorded = true;
    for (CachedView.Reference reference : view.listAllReferences()) {
      if (findDefinition(Key.of(CachedView.toKeyPrefix(reference.viewName())))
              instanceof CachedView target
          && target.isSingleRowListing()) {
        flags |= ViewTemplate.REFERS_TO_LISTING;
        areAbsencesRecorded &= target.canRecordAbsence();
      }
    }
    return (flags & ViewTemplate.REFERS_TO_LISTING) != 0 && areAbsencesRecorded
        ? flags | ViewTemplate.TARGETS_RECORD_ABSENCE
        : flags;
  }

  Optional<Definition> findView(String name) {
    return definitions.stream()
        .filter(definition -> definition instanceof CachedView view && view.name().equals(name))
        .findFirst();
  }

  /**
   * Returns the cached table that the SQL name {@code name} denotes, even if it has been dropped.
   */
  Optional<CachedTable> findTable(Connection connection, String name) throws SQLException {
    Row row =
        Sql.queryRow(
            connection,
            """
            SELECT pg_catalog.parse_ident(?) AS parts,
                   pg_catalog.current_schemas(false)::pg_catalog.text[] AS search_path,
                   (SELECT nspname FROM pg_catalog.pg_class c, pg_catalog.pg_namespace n
                     WHERE pg_catalog.oideq(n.oid, relnamespace)
                       AND c.oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(?)) AS resolved_schema
            """,
            name,
            name);
    List<String> parts = row.getStrings("parts");
    List<String> schemaNames =
        parts.size() == 1 ? row.getStrings("search_path") : List.of(parts.get(parts.size() - 2));
    for (String schemaName : schemaNames) {
      for (Definition definition : getUserDefinitions()) {
        if (definition instanceof CachedTable table
            && table.table().equals(new TableName(schemaName, parts.getLast()))) {
          return Optional.of(table);
        }
      }
      if (schemaName.equals(row.findString("resolved_schema"))) {
        break;
      }
    }
    return Optional.empty();
  }

  /** Decodes a row of {@code cached_table} in format 1 or 2. */
  private static Definition decodeOldTable(Row row) {
    return new CachedTable(
        row.getString("key_prefix"),
        new TableName(row.getString("schema_name"), row.getString("table_name")),
        new KeyColumns(
            List.of(row.getString("key_column")),
            List.of(KeyType.valueOf(row.getString("key_type").toUpperCase(Locale.ROOT)))),
        row.isNull("column_names") ? List.of() : row.getStrings("column_names"),
        row.findString("value_column"));
  }
}
