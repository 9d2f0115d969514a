package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/** Decides from the system catalogs whether and how a table can be cached. */
final class TableInspector {
  private static final String TABLE_QUERY =
      """
      SELECT n.nspname, c.relname, CASE
          WHEN current_setting('server_version_num')::integer < 150000
            THEN 'is on PostgreSQL ' || current_setting('server_version') || '; 15 or later is required'
          WHEN current_setting('server_encoding') <> 'UTF8'
            THEN 'is in a database with encoding=' || current_setting('server_encoding')
                 || '; UTF8 is required'
          WHEN pg_is_in_recovery() THEN 'is on a standby; use the URL of the primary'
          WHEN n.nspname IN ('fencecache', 'pg_catalog') THEN 'is a system table'
          WHEN c.relkind NOT IN ('r', 'p')
            THEN 'is a ' || (pg_identify_object('pg_class'::regclass, c.oid, 0)).type
                 || '; only the writes to a table can be recorded'
          WHEN c.relispartition THEN 'is a partition; install its root table'
          WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
            THEN 'has inheritance children, whose writes do not fire its triggers'
          WHEN NOT pg_has_role(c.relowner, 'USAGE')
            THEN format('belongs to role=%s, of which user=%I is not a member',
                        c.relowner::regrole, current_user)
          ELSE (SELECT min(CASE WHEN m.relkind = 'f' THEN 'has a foreign table as a partition'
                                WHEN m.relpersistence <> 'p'
                                  THEN 'has unlogged or temporary rows, which a crash can undo'
                                WHEN m.relrowsecurity
                                  THEN 'has row-level security, which a shared cache would bypass' END)
                  FROM pg_class m
                 WHERE m.oid = c.oid OR m.oid IN (SELECT relid FROM pg_partition_tree(c.oid)))
        END AS problem
        FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = to_regclass(?)
      """;
  private static final String COLUMN_QUERY =
      """
      SELECT a.attname, format_type(a.atttypid, NULL) AS type, a.attnotnull,
             a.attgenerated = 'v' AS is_virtual, NOT l.collisdeterministic AS is_nondeterministic,
             a.attnum = ANY (k.conkey) AS is_key, k.condeferrable
        FROM pg_attribute a
        LEFT JOIN pg_constraint k ON k.conrelid = a.attrelid AND k.contype = 'p'
        LEFT JOIN pg_collation l ON l.oid = a.attcollation
       WHERE a.attrelid = to_regclass(?) AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum
      """;

  private final TableOptions options;
  private final List<Row> columns;

  private TableInspector(TableOptions options, List<Row> columns) {
    this.options = options;
    this.columns = columns;
  }

  /** Throws {@link IllegalArgumentException}, naming the cause, if the table is unsupported. */
  static CachedTable inspectTable(Connection connection, TableOptions options) throws SQLException {
    return new TableInspector(options, Sql.queryRows(connection, COLUMN_QUERY, options.name()))
        .defineTable(Sql.queryRows(connection, TABLE_QUERY, options.name()));
  }

  private CachedTable defineTable(List<Row> matches) {
    if (matches.isEmpty()) {
      throw createError("does not exist (as in SQL, upper-case letters need double quotes)");
    }
    Row table = matches.getFirst();
    if (!table.isNull("problem")) {
      throw createError(table.getString("problem"));
    }
    Row key = findKeyColumn();
    return new CachedTable(
        Objects.requireNonNullElse(options.keyPrefix(), table.getString("relname") + ":"),
        table.getString("nspname"),
        table.getString("relname"),
        key.getString("attname"),
        selectKeyType(key),
        selectColumns(),
        options.valueColumn());
  }

  private Row findKeyColumn() {
    List<Row> keys = columns.stream().filter(column -> column.isTrue("is_key")).toList();
    if (keys.isEmpty()) {
      throw createError("has no primary key");
    } else if (keys.size() > 1) {
      throw createError("has a composite primary key; one column is required");
    } else if (keys.getFirst().isTrue("condeferrable")) {
      throw createError("has a deferrable primary key, so two rows can share a key");
    } else if (keys.getFirst().isTrue("is_nondeterministic")) {
      throw createError("has a primary key with a nondeterministic collation");
    }
    return keys.getFirst();
  }

  private KeyType selectKeyType(Row key) {
    return switch (key.getString("type")) {
      case "smallint", "integer", "bigint" -> KeyType.BIGINT;
      case "text", "character varying" -> KeyType.TEXT;
      case "uuid" -> KeyType.UUID;
      case String type ->
          throw createError(
              "has a primary key of type=%s; an integer type, text, varchar or uuid is required"
                  .formatted(type));
    };
  }

  private List<String> selectColumns() {
    List<String> names =
        options.valueColumn() == null ? options.columnNames() : List.of(options.valueColumn());
    names.forEach(this::checkColumn);
    return names.isEmpty()
        ? names
        : columns.stream()
            .filter(
                column -> column.isTrue("is_key") || names.contains(column.getString("attname")))
            .map(column -> column.getString("attname"))
            .toList();
  }

  private void checkColumn(String name) {
    List<String> names = columns.stream().map(column -> column.getString("attname")).toList();
    if (!names.contains(name)) {
      throw createError("has no column=%s; its columns are %s".formatted(name, names));
    }
    Row column = columns.get(names.indexOf(name));
    if (column.isTrue("is_virtual")) {
      throw createError("has the virtual column=" + name + ", whose changes a trigger cannot see");
    } else if (options.valueColumn() != null
        && !(column.getString("type").equals("bytea") && column.isTrue("attnotnull"))) {
      throw createError("must declare value_column=" + name + " as bytea NOT NULL");
    }
  }

  private IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException("table=" + options.name() + " " + problem);
  }
}
