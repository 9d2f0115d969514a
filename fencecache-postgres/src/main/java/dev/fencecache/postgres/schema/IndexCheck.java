package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Selection.Filter;
import dev.fencecache.postgres.schema.Selection.SortKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that the rows of one table of a view are found by an index, in every partition. */
final class IndexCheck {
  /** A column is '' if it is an expression, or has a collation that the reads do not use. */
  private static final String INDEX_QUERY =
      """
      SELECT c.oid::regclass::text AS table_name, c.relkind = 'r' AS has_rows,
             NOT c.relispartition AS is_root, i.indisunique, pg_get_expr(indpred, c.oid) AS predicate,
             ARRAY(SELECT coalesce(attname::text, '') FROM generate_series(0, indnkeyatts - 1) n
                     LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum = indkey[n]
                                           AND attcollation = indcollation[n] ORDER BY n) AS columns,
             ARRAY(SELECT indoption[n]::bigint FROM generate_series(0, indnkeyatts - 1) n) AS options
        FROM pg_class c
        LEFT JOIN (pg_index i JOIN pg_class x ON x.oid = indexrelid JOIN pg_am m ON m.oid = x.relam)
               ON indrelid = c.oid AND indisvalid AND amname IN ('btree', 'hash')
       WHERE c.oid IN (SELECT to_regclass(?) UNION SELECT relid FROM pg_partition_tree(to_regclass(?)))
       ORDER BY 1
      """;

  /** The bits of {@code indoption} for DESC NULLS FIRST, the reverse of the default order. */
  private static final long DESCENDING = 3;

  private final Connection connection;
  private final TableInspector table;
  private final CachedView view;

  /** The indexes that hold every row of the view, for each table that stores rows. */
  private final Map<String, List<Row>> indexesByPartition = new LinkedHashMap<>();

  private final List<Row> rootIndexes = new ArrayList<>();

  /** The columns that are equal in all rows of one key. */
  private final Set<String> fixedColumns;

  IndexCheck(Connection connection, TableInspector table, CachedView view) throws SQLException {
    this.connection = connection;
    this.table = table;
    this.view = view;
    fixedColumns = new HashSet<>(view.key().names());
    view.selection().filters().forEach(filter -> fixedColumns.add(filter.column()));
    String name = view.table().toSql();
    for (Row row : Sql.queryInTransaction(connection, INDEX_QUERY, name, name)) {
      List<Row> usable =
          !row.isNull("indisunique") && holdsEveryRow(row) ? List.of(row) : List.of();
      if (row.isTrue("has_rows")) {
        indexesByPartition
            .computeIfAbsent(row.getString("table_name"), _ -> new ArrayList<>())
            .addAll(usable);
      }
      if (row.isTrue("is_root")) {
        rootIndexes.addAll(usable);
      }
    }
  }

  /** Throws {@link IllegalArgumentException} with the statement that creates a missing index. */
  void requireIndexes() {
    List<String> key = view.key().names();
    if (!view.list() && rootIndexes.stream().noneMatch(this::makesKeyUnique)) {
      throw table.createError(
          "has no unique index on key=%s; set \"list\": true, or run CREATE UNIQUE INDEX ON %s (%s)"
              .formatted(key, view.table().toSql(), Sql.joinIdentifiers("", key)));
    }
    Optional<String> partition =
        findPartitionWithout(index -> makesKeyUnique(index) || findsKey(index));
    if (partition.isPresent()) {
      throw new IllegalArgumentException(
          "table=%s has no index that starts with columns=%s, so each read would scan it; run %s"
              .formatted(partition.get(), key, createIndexStatement()));
    }
  }

  Optional<String> findSortWarning() {
    if (view.selection().limit() == null) {
      return Optional.empty();
    }
    return findPartitionWithout(index -> makesKeyUnique(index) || sortsRows(index))
        .map(
            name ->
                "no index of table=%s has the rows in order, so each read sorts all rows of its key; if they are many, run %s"
                    .formatted(name, createIndexStatement()));
  }

  private Optional<String> findPartitionWithout(Predicate<Row> condition) {
    return indexesByPartition.entrySet().stream()
        .filter(entry -> entry.getValue().stream().noneMatch(condition))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** A unique index allows any number of rows with a NULL. */
  private boolean makesKeyUnique(Row index) {
    List<String> columns = index.getStrings("columns");
    return index.isTrue("indisunique")
        && fixedColumns.containsAll(columns)
        && view.selection().filters().stream()
            .noneMatch(filter -> filter.value() == null && columns.contains(filter.column()));
  }

  private boolean findsKey(Row index) {
    return listFixedPrefix(index).containsAll(view.key().names());
  }

  /** The first sort key suffices: PostgreSQL then sorts only the rows that tie in it. */
  private boolean sortsRows(Row index) {
    Optional<SortKey> first =
        view.selection().sortKeys().stream()
            .filter(sortKey -> !fixedColumns.contains(sortKey.column()))
            .findFirst();
    int next = listFixedPrefix(index).size();
    return findsKey(index)
        && (first.isEmpty()
            || (index.getStrings("columns").indexOf(first.get().column()) == next
                && index.getLongs("options")[next] % DESCENDING == 0));
  }

  private List<String> listFixedPrefix(Row index) {
    return index.getStrings("columns").stream().takeWhile(fixedColumns::contains).toList();
  }

  /**
   * Evaluates the predicate of a partial index on the view's constants. It fails if the predicate
   * needs another column, except to require that a key column is not NULL.
   */
  private boolean holdsEveryRow(Row index) throws SQLException {
    String predicate = index.findString("predicate");
    if (predicate == null) {
      return true;
    }
    for (String column : view.key().names()) {
      for (String spelling : List.of(column, Sql.quoteIdentifier(column))) {
        predicate = predicate.replace("(" + spelling + " IS NOT NULL)", "(true)");
      }
    }
    String constants =
        view.selection().filters().stream()
            .map(this::createConstant)
            .collect(Collectors.joining(", "));
    // A plain statement, because the predicate can hold the operator "?".
    try (var statement = connection.createStatement();
        var result =
            statement.executeQuery(
                "SELECT FROM (SELECT %s) t WHERE %s".formatted(constants, predicate))) {
      return result.next();
    } catch (SQLException e) {
      if (!Sql.hasState(e, "42")) {
        throw e;
      }
      return false;
    }
  }

  private String createConstant(Filter filter) {
    return "%s::%s AS %s"
        .formatted(
            Sql.quoteLiteral(filter.value()),
            table.getColumn(filter.column()).getString("base_type"),
            Sql.quoteIdentifier(filter.column()));
  }

  private String createIndexStatement() {
    return Stream.concat(
            view.key().names().stream().map(Sql::quoteIdentifier),
            view.selection().sortKeys().stream().map(SortKey::toSql))
        .collect(Collectors.joining(", ", "CREATE INDEX ON " + view.table().toSql() + " (", ")"));
  }
}
