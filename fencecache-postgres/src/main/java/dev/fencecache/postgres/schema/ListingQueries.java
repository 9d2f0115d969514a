package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteIdentifier;
import static dev.fencecache.postgres.schema.Filter.CLOCK_VARIABLE;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.JoinGraph.Column;
import dev.fencecache.postgres.schema.JoinGraph.Edge;
import dev.fencecache.postgres.schema.Selection.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the queries of a listing's source tables. The row of source {@code N} is {@code tN},
 * and {@code t} has the columns of all sources under their names in the definition.
 *
 * <p>Each table is read in a subquery of its own, by its join columns alone. So the cost follows
 * the number of changed rows, whatever the planner's statistics say.
 */
final class ListingQueries {
  /** The hash of an entry's list, which also an entry without a key has. It fits a smallint. */
  static final String KEY_HASH = "(hashtext(k.key COLLATE \"C\") & 32767)";

  /** The 2,704 bytes of an index row, less its header, the key's header and the item's digest. */
  private static final int MAX_INDEXED_BYTES = 2640;

  private final CachedView view;
  private final Listing listing;
  private final JoinGraph graph;

  ListingQueries(CachedView view, Listing listing) {
    this.view = view;
    this.listing = listing;
    graph = new JoinGraph(view, listing);
  }

  /** Returns the query of all roots in order, or of those after {@code w.primary_key}. */
  String createRootScan(boolean hasCursor) {
    KeyColumns key = listing.rootKey();
    return "SELECT %1$s FROM (SELECT DISTINCT %2$s FROM %3$s t WHERE %4$s AND %5$s ORDER BY %2$s) t"
        .formatted(
            key.createKeyExpression("", "t."),
            Sql.joinIdentifiers("t.", key.names()),
            view.table().toSql(),
            key.createNotNullTest("t."),
            hasCursor ? key.createComparison(">") : "true");
  }

  /**
   * Returns the branches of a union with the roots that the rows of {@code change} lead to now. If
   * a row on the way has changed too, its own change leads to the earlier roots.
   */
  String createJoinedRoots() {
    var sql = new StringBuilder();
    for (int sourceIndex = 1; sourceIndex < graph.getSourceCount(); sourceIndex++) {
      Edge edge = graph.getEdge(sourceIndex);
      Ancestors ancestors = graph.findAncestors(sourceIndex);
      var lookups = new ArrayList<String>();
      lookups.add(
          ancestors == null
              ? createLookup(edge.parentIndex(), edge.parentKey().createCondition())
              : "LATERAL (%s) t0"
                  .formatted(ancestors.createDescendantQuery(view.table(), listing.rootKey())));
      while (edge.parentIndex() != 0) {
        String childRow = "t" + edge.parentIndex() + ".";
        edge = graph.getEdge(edge.parentIndex());
        lookups.add(
            createLookup(
                edge.parentIndex(),
                createEquality(
                    edge.parentKey(), Sql.joinIdentifiers(childRow, edge.childKey().names()))));
      }
      sql.append(
          """
          UNION ALL SELECT %s COLLATE "C"
                FROM (%s OFFSET 0) w (primary_key),
                     %s
               WHERE %s
          """
              .formatted(
                  listing.rootKey().createKeyExpression("", "t0."),
                  createChangedKeys(sourceIndex),
                  String.join(", ", lookups),
                  listing.rootKey().createNotNullTest("t0.")));
    }
    return sql.toString();
  }

  /** A row that a join reaches as an ancestor changes the joins of all its descendants. */
  private String createChangedKeys(int sourceIndex) {
    String keys = "SELECT DISTINCT key FROM change WHERE source_index = " + sourceIndex;
    Join join = graph.getJoin(sourceIndex);
    if (join.ancestors() == null) {
      return keys;
    }
    return "%1$s UNION SELECT %2$s COLLATE \"default\" FROM (%1$s OFFSET 0) w (primary_key), LATERAL (%3$s) t"
        .formatted(
            keys,
            join.key().createKeyExpression("", "t."),
            join.ancestors().createDescendantQuery(join.table(), join.key()));
  }

  /** Returns the columns of an entry. One that is in no list at this time has no key. */
  String createEntryFields() {
    var fields =
        new ArrayList<>(
            List.of(
                "w.primary_key",
                "CASE WHEN %s AND %s THEN k.key END"
                    .formatted(createClockTest(), createFirstTest()),
                KEY_HASH,
                "i.item",
                "substr(sha256(i.item), 1, 16)",
                createStableBound("greatest", "max", "<="),
                createStableBound("least", "min", ">")));
    // Each sort column gets the bytes that the key and the earlier columns leave. Those are equal
    // in
    // the rows whose order it decides, so it is cut at the same length in all of them.
    List<SortKey> sortKeys = view.selection().sortKeys();
    var freeBytes =
        new StringBuilder(
            MAX_INDEXED_BYTES - sortKeys.size() * SortType.FIXED_BYTES + " - octet_length(k.key)");
    for (int index = 0; index < sortKeys.size(); index++) {
      SortType type = listing.sortColumns().get(index).type();
      String column = "t." + quoteIdentifier(sortKeys.get(index).column());
      fields.add(type.createValue(column, freeBytes.toString()));
      type.createSizeBound(column).ifPresent(size -> freeBytes.append(" - ").append(size));
    }
    return String.join(", ", fields);
  }

  /**
   * Returns the SQL that an entry is stored. One without a key holds the time of a future change. A
   * row that {@code distinct} leaves out can become the first when the clock changes its aggregate.
   */
  String createDistinctTest() {
    return listing.distinct() == null || view.aggregates().stream().anyMatch(Aggregate::usesClock)
        ? "true"
        : "NOT %s OR %s".formatted(createClockTest(), createFirstTest());
  }

  private String createClockTest() {
    return "(%s) IS TRUE"
        .formatted(Filter.createCondition(streamFilters(/* dependsOnClock= */ true)));
  }

  /** Returns the SQL that {@code distinct} chooses the row, provided that the clock admits it. */
  private String createFirstTest() {
    Distinct distinct = listing.distinct();
    return distinct == null
        ? "true"
        : "row_number() OVER (PARTITION BY k.key, %s, %s ORDER BY %s) = 1"
            .formatted(
                createClockTest(), createDistinctColumns(distinct), createDistinctOrder(distinct));
  }

  private String createDistinctColumns(Distinct distinct) {
    return Sql.joinIdentifiers("t0.", listing.rootKey().names())
        + (distinct.columnNames().isEmpty() ? "" : ", ")
        + Sql.joinIdentifiers("t.", distinct.columnNames());
  }

  /** The item breaks the ties of a joined table without a primary key. */
  private String createDistinctOrder(Distinct distinct) {
    return Stream.concat(distinct.sortKeys().stream(), view.selection().sortKeys().stream())
        .map(sortKey -> "t." + sortKey.toSql() + ", ")
        .collect(Collectors.joining("", "", "i.item"));
  }

  /** Returns the FROM item with the rows of root {@code w.primary_key}. */
  String createRootLookup() {
    return createLookup(0, listing.rootKey().createCondition());
  }

  /** Returns the FROM items for the entries of root {@code w.primary_key}. */
  String createEntrySource() {
    // The filters precede the item, which most rows do not need.
    String condition =
        "%s AND octet_length(k.key) <= %s AND %s"
            .formatted(
                view.key().createNotNullTest("t."),
                Limits.MAX_KEY_BYTES,
                Filter.createCondition(streamFilters(/* dependsOnClock= */ false)));
    return "%s, %s,\n                  LATERAL (SELECT %s WHERE %s OFFSET 0) i (item)"
        .formatted(createRootLookup(), createJoinedRows(" OFFSET 0"), createItem(), condition);
  }

  /**
   * Returns the SQL for the value of a canonical {@code primaryKey} that reads no entry. It leaves
   * the order of the tables to the planner. See {@link #createKeyCondition} for {@code
   * citextSchema}.
   */
  String createJoinedValue(String primaryKey, @Nullable String citextSchema) {
    int pageIndex =
        listing.paging() == null ? primaryKey.length() : primaryKey.lastIndexOf(':') + 1;
    String listKey = primaryKey.substring(0, pageIndex);
    String page = primaryKey.substring(pageIndex);
    String parts = decodeListKey(listKey);
    String condition =
        createKeyCondition(
            Sql.quoteLiteral(listKey), index -> view.key().quotePart(parts, index), citextSchema);
    return page.equals(Paging.COUNT_PART)
        ? createJoinedCount(condition)
        : createJoinedItems(condition, Sql.quoteLiteral(listKey), page.isEmpty() ? "1" : page);
  }

  String createJoinedCount(String keyCondition) {
    Distinct distinct = listing.distinct();
    return "(SELECT convert_to(count(*)::text, 'UTF8') FROM (SELECT %s %s) t)"
        .formatted(
            distinct == null ? "" : "DISTINCT " + createDistinctColumns(distinct),
            createListRows(keyCondition));
  }

  /** All three parameters are SQL. */
  String createJoinedItems(String keyCondition, String listKey, String pageNumber) {
    var entries = new EntryTable(view, listing);
    String items =
        "%s%s LIMIT %3$s OFFSET (%4$s::bigint - 1) * %3$s"
            .formatted(
                createItemQuery(keyCondition),
                view.selection().createOrderClause(),
                entries.getPageSize(),
                pageNumber);
    return entries.wrapItems(items, listKey);
  }

  /** Its rows {@code t} have the columns of {@code order_by}. */
  private String createItemQuery(String keyCondition) {
    Distinct distinct = listing.distinct();
    if (distinct == null) {
      return "SELECT i.item " + createListRows(keyCondition);
    }
    // No join has an empty name, so no path starts with a dot.
    return "SELECT t.\".item\" FROM (SELECT DISTINCT ON (%1$s) t.*, i.item AS \".item\" %2$s ORDER BY %1$s, %3$s) t"
        .formatted(
            createDistinctColumns(distinct),
            createListRows(keyCondition),
            createDistinctOrder(distinct));
  }

  private String createListRows(String keyCondition) {
    return "FROM %s, %s t0, %s, LATERAL (SELECT %s) i (item) WHERE %s AND %s"
        .formatted(
            Filter.CLOCK_SOURCE,
            view.table().toSql(),
            createJoinedRows(""),
            createItem(),
            keyCondition,
            Filter.createCondition(view.selection().filters().stream()));
  }

  /** In a page's key, even a single column is encoded, and a colon follows the last. */
  private String decodeListKey(String listKey) {
    if (listing.paging() == null || listKey.isEmpty()) {
      return listKey;
    }
    String parts = listKey.substring(0, listKey.length() - 1);
    return view.key().names().size() == 1 ? KeyColumns.decodeText(parts) : parts;
  }

  /**
   * Returns the SQL that a row is in the list {@code listKey}, as equalities that an index can
   * serve.
   *
   * @param partFormatter returns the SQL for the text of a column of the key
   * @param citextSchema the SQL name of the extension's schema. Without it, no index serves {@code
   *     citext}.
   */
  String createKeyCondition(
      String listKey, IntFunction<String> partFormatter, @Nullable String citextSchema) {
    KeyColumns key = view.key();
    var conditions = new ArrayList<>(List.of("true"));
    for (int index = 0; index < key.names().size(); index++) {
      String path = key.names().get(index);
      String column = "t." + quoteIdentifier(path);
      String part = partFormatter.apply(index);
      KeyType type = key.types().get(index);
      conditions.add(
          switch (type) {
            case ENUM ->
                "%s = (SELECT e.label FROM unnest(enum_range(%s)) e (label) WHERE concat(e.label) = %s)"
                    .formatted(column, createTypedNull(path), part);
            case CITEXT ->
                citextSchema == null
                    ? column + " IS NOT NULL"
                    : "%1$s OPERATOR(%2$s.=) %3$s::%2$s.citext"
                        .formatted(column, citextSchema, part);
            default -> "%s = %s::%s".formatted(column, part, type.getSqlName());
          });
    }
    // Only the lower-case spelling denotes the rows of a citext.
    if (key.types().contains(KeyType.CITEXT)) {
      conditions.add("k.key = " + listKey);
    }
    return String.join(" AND ", conditions);
  }

  /** Returns the SQL for a NULL of the type and collation of the column {@code path}. */
  private String createTypedNull(String path) {
    Column column = graph.resolveColumn(path);
    return "(NULL::%s).%s"
        .formatted(graph.getTable(column.sourceIndex()).toSql(), quoteIdentifier(column.name()));
  }

  /** Returns the FROM items that follow {@code t0}. {@code suffix} ends each join's subquery. */
  private String createJoinedRows(String suffix) {
    var items = new ArrayList<String>();
    for (int sourceIndex = 1; sourceIndex <= listing.joins().size(); sourceIndex++) {
      Join join = graph.getJoin(sourceIndex);
      String rows =
          join.ancestors() == null
              ? "SELECT * FROM %s t WHERE %s"
                  .formatted(join.table().toSql(), createJoinCondition(join))
              : join.ancestors()
                  .createRowQuery(join.table(), join.key(), createJoinCondition(join));
      items.add("LATERAL (%s%s) t%s".formatted(rows, suffix, sourceIndex));
    }
    for (int index = 0; index < view.aggregates().size(); index++) {
      Aggregate aggregate = view.aggregates().get(index);
      items.add(
          "LATERAL (%s) t%s"
              .formatted(
                  aggregate.createQuery(createJoinCondition(aggregate.join())),
                  graph.getAggregateSourceIndex(index)));
    }
    items.add("LATERAL (SELECT %s) t".formatted(createNamedColumns()));
    items.add("LATERAL (SELECT %s) r".formatted(view.selection().createSelectList("t0.*")));
    items.add("LATERAL (SELECT %s) k (key)".formatted(createListKey()));
    return String.join(",\n                  ", items);
  }

  private String createItem() {
    return ViewExpression.createObject(
        view,
        key -> new ColumnPairs(key, listing.rootKey()).createLookup("t0."),
        index -> "row_to_json(t%s.*)".formatted(graph.getAggregateSourceIndex(index)));
  }

  /** Returns the SQL that each text column of {@code order_by} has its entry column's collation. */
  String createCollationTest(String entryTable) {
    var tests = new ArrayList<>(List.of("true"));
    for (int index = 0; index < listing.sortColumns().size(); index++) {
      if (listing.sortColumns().get(index).collation() != null) {
        tests.add(
            "pg_collation_for(%s) COLLATE \"C\" = pg_collation_for((NULL::%s).%s)"
                .formatted(
                    createTypedNull(view.selection().sortKeys().get(index).column()),
                    entryTable,
                    EntryTable.getSortColumnName(index)));
      }
    }
    return String.join(" AND ", tests);
  }

  private Stream<Filter> streamFilters(boolean dependsOnClock) {
    return Filter.selectFilters(
        view.selection().filters(),
        filter -> {
          Column column = graph.resolveColumn(filter.column());
          return filter.usesClock()
              || (graph.isAggregateOutput(column) && graph.getAggregate(column).usesClock());
        },
        dependsOnClock);
  }

  private String createListKey() {
    KeyColumns key = view.key();
    return listing.paging() == null
        ? key.createKeyExpression("", "t.")
        : key.createPagePrefix("t.");
  }

  /** Returns the nearest time, on one side of the clock, at which the entry can change. */
  private String createStableBound(String function, String aggregateFunction, String operator) {
    var times =
        new ArrayList<>(List.of(createBound(view.selection().filters(), function, operator)));
    for (Aggregate aggregate : view.aggregates().stream().filter(Aggregate::usesClock).toList()) {
      String bound = createBound(aggregate.filters(), function, operator);
      times.add(
          "(%s)"
              .formatted(
                  aggregate.createQuery(
                      aggregateFunction + "(" + bound + ")",
                      createJoinCondition(aggregate.join()))));
    }
    return function + "(" + String.join(", ", times) + ")";
  }

  private static String createBound(List<Filter> filters, String function, String operator) {
    return filters.stream()
        .filter(Filter::usesClock)
        .map(
            filter ->
                ", CASE WHEN %1$s %2$s %3$s THEN %1$s END"
                    .formatted(filter.createTransitionTime(), operator, CLOCK_VARIABLE))
        .collect(Collectors.joining("", function + "(NULL::timestamptz", ")"));
  }

  private String createNamedColumns() {
    Selection selection = view.selection();
    var paths = new LinkedHashSet<>(view.key().names());
    paths.addAll(Objects.requireNonNullElse(selection.columnNames(), List.of()));
    selection.filters().forEach(filter -> paths.add(filter.column()));
    selection.sortKeys().forEach(sortKey -> paths.add(sortKey.column()));
    view.references().forEach(reference -> paths.addAll(reference.key().names()));
    if (listing.distinct() != null) {
      listing.distinct().streamPaths().forEach(paths::add);
    }
    return paths.stream()
        .map(path -> formatColumn(path) + " AS " + quoteIdentifier(path))
        .collect(Collectors.joining(", "));
  }

  private String createLookup(int sourceIndex, String condition) {
    return "LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t%s"
        .formatted(graph.getTable(sourceIndex).toSql(), condition, sourceIndex);
  }

  private String createJoinCondition(Join join) {
    return createEquality(
        join.key(),
        join.parentColumns().stream().map(this::formatColumn).collect(Collectors.joining(", ")));
  }

  private static String createEquality(KeyColumns key, String values) {
    return "(%s) = (%s)".formatted(Sql.joinIdentifiers("t.", key.names()), values);
  }

  private String formatColumn(String path) {
    Column column = graph.resolveColumn(path);
    return "t" + column.sourceIndex() + "." + quoteIdentifier(column.name());
  }

  /** Returns the quoted names of the source tables. */
  String joinTableNames() {
    return IntStream.range(0, graph.getSourceCount())
        .mapToObj(sourceIndex -> graph.getTable(sourceIndex).toSql())
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
