package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Decides from the system catalogs whether and how a table can be cached. Its methods throw {@link
 * IllegalArgumentException}, naming the cause, for what is unsupported.
 */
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
             format_type(base.oid, -1) AS base_type, base.typtype = 'e' AS is_enum,
             CASE WHEN t.typtype = 'e' THEN 'enum' WHEN t.typname = 'citext' THEN 'citext'
                  ELSE format_type(a.atttypid, NULL) END AS key_type,
             a.attgenerated = 'v' AS is_virtual, NOT l.collisdeterministic AS is_nondeterministic,
             l.oid::regcollation::text AS collation,
             array_position(k.conkey, a.attnum) AS key_position, k.condeferrable
        FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
        JOIN pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid)
        LEFT JOIN pg_constraint k ON k.conrelid = a.attrelid AND k.contype = 'p'
        LEFT JOIN pg_collation l ON l.oid = a.attcollation
       WHERE a.attrelid = to_regclass(?) AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum
      """;

  private static final Set<KeyType> VIEW_KEY_TYPES =
      Set.of(KeyType.BOOL, KeyType.BPCHAR, KeyType.ENUM, KeyType.CITEXT);

  private final String requestedName;
  private final TableName table;
  private final List<Row> columns;

  /** Inspects the table whose name in SQL is {@code name}. */
  TableInspector(Connection connection, String name) throws SQLException {
    requestedName = name;
    String qualifiedName = Sql.resolveRelation(connection, name);
    List<Row> matches =
        qualifiedName == null
            ? List.of()
            : Sql.queryInTransaction(connection, TABLE_QUERY, qualifiedName);
    if (matches.isEmpty()) {
      throw createError("does not exist (as in SQL, upper-case letters need double quotes)");
    }
    Row match = matches.getFirst();
    if (!match.isNull("problem")) {
      throw createError(match.getString("problem"));
    }
    table = new TableName(match.getString("nspname"), match.getString("relname"));
    columns = Sql.queryInTransaction(connection, COLUMN_QUERY, table.toSql());
  }

  static CachedTable inspectTable(Connection connection, TableOptions options) throws SQLException {
    return new TableInspector(connection, options.name()).defineTable(options);
  }

  TableName getTable() {
    return table;
  }

  List<String> listColumnNames() {
    return columns.stream().map(column -> column.getString("attname")).toList();
  }

  /** Returns the columns other than virtual ones. */
  List<String> listStoredColumnNames() {
    return columns.stream()
        .filter(column -> !column.isTrue("is_virtual"))
        .map(column -> column.getString("attname"))
        .toList();
  }

  /** Returns the columns of the primary key in its order, or none. */
  List<String> findPrimaryKey() {
    return columns.stream()
        .filter(column -> !column.isNull("key_position"))
        .sorted(Comparator.comparingLong(column -> column.getLong("key_position")))
        .map(column -> column.getString("attname"))
        .toList();
  }

  List<String> getPrimaryKey() {
    List<String> names = findPrimaryKey();
    if (names.isEmpty()) {
      throw createError("has no primary key");
    }
    return names;
  }

  KeyColumns defineKey(List<String> columnNames) {
    return new KeyColumns(columnNames, columnNames.stream().map(this::selectKeyType).toList());
  }

  /** Returns the row of {@link #COLUMN_QUERY} for a column whose changes a trigger can see. */
  Row getColumn(String name) {
    int index = listColumnNames().indexOf(name);
    if (index < 0) {
      throw createError("has no column=%s; its columns are %s".formatted(name, listColumnNames()));
    } else if (columns.get(index).isTrue("is_virtual")) {
      throw createError("has the virtual column=" + name + ", whose changes a trigger cannot see");
    }
    return columns.get(index);
  }

  IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException("table=" + requestedName + " " + problem);
  }

  private CachedTable defineTable(TableOptions options) {
    KeyColumns key = defineKey(getPrimaryKey());
    for (int index = 0; index < key.names().size(); index++) {
      if (VIEW_KEY_TYPES.contains(key.types().get(index))) {
        String name = key.names().get(index);
        throw createError(
            "has the key column=%s of type=%s, which only the key of a view may have"
                .formatted(name, getColumn(name).getString("type")));
      }
    }
    if (columns.getFirst().isTrue("condeferrable")) {
      throw createError("has a deferrable primary key, so two rows can share a key");
    }
    String valueColumn = options.valueColumn();
    List<String> names = valueColumn == null ? options.columnNames() : List.of(valueColumn);
    for (String name : names) {
      Row column = getColumn(name);
      if (valueColumn != null
          && !(column.getString("type").equals("bytea") && column.isTrue("attnotnull"))) {
        throw createError("must declare value_column=" + name + " as bytea NOT NULL");
      }
    }
    return new CachedTable(
        Objects.requireNonNullElse(options.keyPrefix(), table.name() + ":"),
        table,
        key,
        names.isEmpty()
            ? names
            : listColumnNames().stream()
                .filter(name -> key.names().contains(name) || names.contains(name))
                .toList(),
        valueColumn);
  }

  private KeyType selectKeyType(String name) {
    Row column = getColumn(name);
    if (column.isTrue("is_nondeterministic")) {
      throw createError("has the key column=" + name + " with a nondeterministic collation");
    }
    return switch (column.getString("key_type")) {
      case "smallint", "integer", "bigint" -> KeyType.BIGINT;
      case "text", "character varying" -> KeyType.TEXT;
      case "uuid" -> KeyType.UUID;
      case "boolean" -> KeyType.BOOL;
      case "character" -> KeyType.BPCHAR;
      case "enum" -> KeyType.ENUM;
      case "citext" -> KeyType.CITEXT;
      case "date" -> KeyType.DATE;
      case "timestamp with time zone" -> KeyType.TIMESTAMPTZ;
      case String type ->
          throw createError(
              "has the key column=%s of type=%s; an integer type, text, varchar, uuid, date or timestamptz is required, or for a view boolean, char, citext or an enum"
                  .formatted(name, type));
    };
  }
}
