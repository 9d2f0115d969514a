package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Selection.SortKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that an index finds the rows of a table that have one key, in every partition. */
final class IndexCheck {
  /** A column is '' if it is an expression, or has a collation that the reads do not use. */
  private static final String INDEX_QUERY =
      """
      SELECT c.oid::regclass::text AS table_name, c.relkind = 'r' AS has_rows,
             NOT c.relispartition AS is_root, i.indisunique, amname = 'btree' AS is_ordered,
             pg_get_expr(indpred, c.oid) AS predicate,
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

  record MissingIndex(String reason, String statement) {}

  private final Connection connection;
  private final TableInspector table;
  private final List<String> key;
  private final List<Filter> filters;

  /** The indexes that hold every row that meets the filters, for each table that stores rows. */
  private final Map<String, List<Row>> indexesByPartition = new LinkedHashMap<>();

  private final List<Row> rootIndexes = new ArrayList<>();

  /** The columns that are equal in all rows of one key. */
  private final Set<String> fixedColumns;

  private boolean isPartitioned;

  IndexCheck(Connection connection, TableInspector table, List<String> key, List<Filter> filters)
      throws SQLException {
    this.connection = connection;
    this.table = table;
    this.key = key;
    this.filters = filters;
    fixedColumns = new HashSet<>(key);
    streamEqualities().forEach(filter -> fixedColumns.add(filter.column()));
    String name = table.getTable().toSql();
    for (Row row : Sql.queryInTransaction(connection, INDEX_QUERY, name, name)) {
      List<Row> usable =
          !row.isNull("indisunique") && holdsEveryRow(row) ? List.of(row) : List.of();
      if (row.isTrue("has_rows")) {
        indexesByPartition
            .computeIfAbsent(row.getString("table_name"), _ -> new ArrayList<>())
            .addAll(usable);
      }
      if (row.isTrue("is_root")) {
        isPartitioned = !row.isTrue("has_rows");
        rootIndexes.addAll(usable);
      }
    }
  }

  Optional<MissingIndex> findUniqueIndex() {
    if (rootIndexes.stream().anyMatch(this::makesKeyUnique)) {
      return Optional.empty();
    }
    return Optional.of(
        new MissingIndex(
            "table=%s has no unique index on key=%s, which a view without \"list\": true needs"
                .formatted(table.getTable(), key),
            createIndexStatement("UNIQUE INDEX", List.of())));
  }

  /** The suggested index also has the rows in the order of {@code sortKeys}. */
  Optional<MissingIndex> findLookupIndex(List<SortKey> sortKeys) {
    return findPartitionWithout(index -> makesKeyUnique(index) || findsKey(index))
        .map(name -> createLookupIndex(name, sortKeys));
  }

  /** Requires an index that has all keys in order. */
  Optional<MissingIndex> findScanIndex() {
    return findPartitionWithout(
            index ->
                index.isTrue("is_ordered")
                    && Collections.indexOfSubList(index.getStrings("columns"), key) == 0)
        .map(name -> createLookupIndex(name, List.of()));
  }

  Optional<MissingIndex> findSortIndex(List<SortKey> sortKeys) {
    return findPartitionWithout(index -> makesKeyUnique(index) || sortsRows(index, sortKeys))
        .map(
            name ->
                new MissingIndex(
                    "no index of table=%s has the rows in order, so each read sorts all rows of its key"
                        .formatted(name),
                    createIndexStatement("INDEX", sortKeys)));
  }

  /** Returns the key's columns in the order of an index that starts with all of them, if any. */
  List<String> orderKeyByIndex() {
    return rootIndexes.stream()
        .filter(this::findsKey)
        .map(index -> listFixedPrefix(index).stream().distinct().toList())
        .min(Comparator.comparing(List::toString))
        .orElse(key);
  }

  private MissingIndex createLookupIndex(String partitionName, List<SortKey> sortKeys) {
    return new MissingIndex(
        "table=%s has no index that starts with columns=%s".formatted(partitionName, key),
        createIndexStatement("INDEX", sortKeys));
  }

  private Stream<Filter> streamEqualities() {
    return filters.stream().filter(Filter::fixesColumn);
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
        && streamEqualities()
            .noneMatch(filter -> filter.values().isEmpty() && columns.contains(filter.column()));
  }

  private boolean findsKey(Row index) {
    return listFixedPrefix(index).containsAll(key);
  }

  /** The first sort key suffices: PostgreSQL then sorts only the rows that tie in it. */
  private boolean sortsRows(Row index, List<SortKey> sortKeys) {
    Optional<SortKey> first =
        sortKeys.stream().filter(sortKey -> !fixedColumns.contains(sortKey.column())).findFirst();
    int next = listFixedPrefix(index).size();
    return findsKey(index)
        && (first.isEmpty()
            || (index.getStrings("columns").indexOf(first.get().column()) == next
                && (index.getLongs("options")[next] % DESCENDING != 0)
                    == first.get().reversesNulls()));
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
    for (String column : key) {
      for (String spelling : List.of(column, Sql.quoteIdentifier(column))) {
        predicate = predicate.replace("(" + spelling + " IS NOT NULL)", "(true)");
      }
    }
    String constants =
        streamEqualities().map(this::createConstant).collect(Collectors.joining(", "));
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
            Sql.quoteLiteral(filter.values().isEmpty() ? null : filter.values().getFirst()),
            table.getColumn(filter.column()).getString("base_type"),
            Sql.quoteIdentifier(filter.column()));
  }

  /** PostgreSQL cannot create the index of a partitioned table concurrently. */
  private String createIndexStatement(String indexKind, List<SortKey> sortKeys) {
    return "CREATE %s%s ON %s (%s)"
        .formatted(
            indexKind,
            isPartitioned ? "" : " CONCURRENTLY",
            table.getTable().toSql(),
            Stream.concat(
                    key.stream().map(Sql::quoteIdentifier), sortKeys.stream().map(SortKey::toSql))
                .collect(Collectors.joining(", ")));
  }
}
