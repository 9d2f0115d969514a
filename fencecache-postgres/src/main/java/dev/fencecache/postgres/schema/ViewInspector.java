package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView.Reference;
import dev.fencecache.postgres.schema.JoinGraph.Column;
import dev.fencecache.postgres.schema.Listing.SortColumn;
import dev.fencecache.postgres.schema.Selection.SortKey;
import dev.fencecache.postgres.schema.ViewOptions.AggregateOptions;
import dev.fencecache.postgres.schema.ViewOptions.AncestorOptions;
import dev.fencecache.postgres.schema.ViewOptions.JoinOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves a view's declaration, and refuses one that cannot be kept fresh. */
final class ViewInspector {
  private static final int MAX_NAME_BYTES = 63;

  private final Connection connection;
  private final ViewOptions options;
  private final TableInspector table;

  /** The view's table and the joins that are resolved so far, as numbered by {@link JoinGraph}. */
  private final List<TableInspector> tables = new ArrayList<>();

  private final List<Join> joins = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();

  /** A step whose errors concern one field of the declaration. */
  private interface Step<T> {
    T run() throws SQLException;
  }

  private ViewInspector(Connection connection, ViewOptions options) throws SQLException {
    this.connection = connection;
    this.options = options;
    this.table = new TableInspector(connection, options.tableName());
    tables.add(table);
  }

  /** Throws {@link IllegalArgumentException}, naming the cause, if the view is unsupported. */
  static CachedView inspectView(Connection connection, ViewOptions options) throws SQLException {
    CachedView view = defineView(connection, options);
    ViewIndexes.requireIndexes(connection, List.of(view));
    return view;
  }

  /** Like {@link #inspectView}, but leaves the indexes to {@link ViewIndexes}. */
  static CachedView defineView(Connection connection, ViewOptions options) throws SQLException {
    return runStep(
        "view=" + options.name(), () -> new ViewInspector(connection, options).defineView());
  }

  private static <T> T runStep(String field, Step<T> step) throws SQLException {
    try {
      return step.run();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(field + ": " + e.getMessage(), e);
    } catch (SQLException e) {
      // A malformed name or constant, or a sort key whose type has no order.
      if (!Sql.hasState(e, "22", "42")) {
        throw e;
      }
      throw new IllegalArgumentException(field + ": " + Sql.describeFailure(e), e);
    }
  }

  private CachedView defineView() throws SQLException {
    for (JoinOptions join : options.joins()) {
      TableInspector joined = openTable("join=", join);
      joins.add(runStep("join=" + join.name(), () -> defineJoin(join, joined)));
      tables.add(joined);
    }
    for (AggregateOptions aggregate : options.aggregates()) {
      TableInspector joined = openTable("aggregate=", aggregate.join());
      aggregates.add(
          runStep(
              "aggregate=" + aggregate.join().name(), () -> defineAggregate(aggregate, joined)));
      tables.add(joined);
    }
    List<String> keyColumns = options.keyColumns();
    KeyColumns key =
        runStep("key", () -> defineKey(keyColumns == null ? table.getPrimaryKey() : keyColumns));
    checkSelection();
    var references = new ArrayList<Reference>();
    for (var reference : options.references()) {
      KeyColumns columns =
          runStep("reference=" + reference.name(), () -> defineKey(reference.columnNames()));
      references.add(
          new Reference(reference.name(), reference.viewName(), columns, reference.page()));
    }
    boolean isListing = needsListing(key);
    Optional<KeyColumns> rootKey = isListing ? Optional.of(defineRootKey(key)) : Optional.empty();
    List<SortKey> sortKeys = completeSortKeys(key, rootKey);
    var view =
        new CachedView(
            options.name(),
            table.getTable(),
            key,
            /* parentColumns= */ null,
            options.list(),
            options.selection().withSortKeys(sortKeys),
            references,
            defineEmbeds(key, rootKey),
            aggregates,
            rootKey.isEmpty()
                ? null
                : new Listing(
                    rootKey.get(),
                    rootKey.get().names().equals(table.findPrimaryKey()),
                    joins,
                    defineAncestors(),
                    runStep("order_by", () -> sortKeys.stream().map(this::defineSort).toList()),
                    options.paging(),
                    defineDistinct(rootKey.get())));
    checkFieldNames(view);
    Sql.queryUserTables(connection, view.listTableNames(), createTrialQuery(view));
    return view;
  }

  private static String createTrialQuery(CachedView view) {
    String parameters = "(SELECT NULL::text) w (primary_key), " + Filter.CLOCK_SOURCE;
    if (view.listing() == null) {
      return "SELECT %s FROM %s LIMIT 0".formatted(view.createValueExpression(), parameters);
    }
    var queries = new ListingQueries(view, view.listing());
    return "SELECT %s FROM %s, %s LIMIT 0"
        .formatted(queries.createEntryFields(), parameters, queries.createEntrySource());
  }

  /** A trigger can name a key only if the written row holds it, and the clock fires no trigger. */
  private boolean needsListing(KeyColumns key) {
    Selection selection = options.selection();
    return !joins.isEmpty()
        || options.paging() != null
        || !options.ancestors().isEmpty()
        || key.names().isEmpty()
        || !key.supportsLookup()
        || selection.filters().stream().anyMatch(Filter::usesClock)
        || aggregates.stream()
            .anyMatch(
                aggregate ->
                    options.list()
                        || aggregate.usesClock()
                        || !aggregate.join().parentColumns().equals(key.names()))
        || streamPaths().anyMatch(path -> resolveColumn(path).sourceIndex() > 0);
  }

  /** Returns the columns that {@code columns}, {@code where} and {@code order_by} name. */
  private Stream<String> streamPaths() {
    Selection selection = options.selection();
    return Stream.of(
            Objects.requireNonNullElse(selection.columnNames(), List.<String>of()).stream(),
            selection.filters().stream().map(Filter::column),
            selection.sortKeys().stream().map(SortKey::column))
        .flatMap(paths -> paths);
  }

  private TableInspector openTable(String label, JoinOptions join) throws SQLException {
    return runStep(label + join.name(), () -> new TableInspector(connection, join.tableName()));
  }

  private Join defineJoin(JoinOptions join, TableInspector joined) throws SQLException {
    KeyColumns key = joined.defineKey(join.columnNames());
    KeyColumns parentKey =
        defineKey(join.parentColumns() == null ? table.getPrimaryKey() : join.parentColumns());
    ColumnPairs.pairColumns(key, parentKey);
    // The planner may look up either table of a join, so ColumnPairs.createLookup cannot serve it.
    for (int index = 0; index < key.names().size(); index++) {
      String name = key.names().get(index);
      String parentName = parentKey.names().get(index);
      if (!Objects.equals(
          joined.getColumn(name).findString("collation"),
          getColumn(parentName).findString("collation"))) {
        throw new IllegalArgumentException(
            "on compares column=%s with column=%s of another collation, which no index can serve"
                .formatted(name, parentName));
      }
    }
    List<Integer> parentIndexes =
        parentKey.names().stream()
            .map(path -> resolveColumn(path).sourceIndex())
            .distinct()
            .toList();
    if (parentIndexes.stream()
        .anyMatch(index -> index > 0 && joins.get(index - 1).ancestors() != null)) {
      throw new IllegalArgumentException(
          "on cannot name a join that has \"ancestors\"; add a reference to another view instead");
    }
    AncestorOptions path = join.ancestors();
    if (path != null && (!key.names().equals(joined.getPrimaryKey()) || parentIndexes.size() > 1)) {
      throw joined.createError(
          "has \"ancestors\", so on must map its primary key, in order, to columns of one table");
    }
    return new Join(
        join.name(),
        joined.getTable(),
        key,
        parentKey.names(),
        path == null ? null : runStep("ancestors", () -> defineAncestors(joined, path)));
  }

  private Aggregate defineAggregate(AggregateOptions aggregate, TableInspector joined)
      throws SQLException {
    aggregate
        .filters()
        .forEach(filter -> checkFilter(filter, getType(joined.getColumn(filter.column()))));
    for (Aggregate.Output output : aggregate.outputs()) {
      if (output.column() != null) {
        String type = getType(joined.getColumn(output.column()));
        if (!output.listAllowedTypes().contains(type)) {
          throw new IllegalArgumentException(
              "%s cannot take column=%s of type=%s; it takes types=%s"
                  .formatted(
                      output.function().getSqlName(),
                      output.column(),
                      type,
                      output.listAllowedTypes()));
        }
      }
    }
    return new Aggregate(
        defineJoin(aggregate.join(), joined), aggregate.filters(), aggregate.outputs());
  }

  private List<CachedView> defineEmbeds(KeyColumns key, Optional<KeyColumns> rootKey)
      throws SQLException {
    KeyColumns parentKey = rootKey.orElse(key);
    var embeds = new ArrayList<CachedView>();
    for (ViewOptions embedOptions : options.embeds()) {
      String field = "embed=" + embedOptions.name();
      if (!permutesPrimaryKey(parentKey.names())) {
        throw new IllegalArgumentException(
            field
                + " needs the primary key as the view's key, because its rows must hold that key;"
                + " embed them in another view, and add a reference to it");
      }
      CachedView embed =
          runStep(field, () -> new ViewInspector(connection, embedOptions).defineView());
      if (embed.listing() != null) {
        throw new IllegalArgumentException(
            field
                + " cannot compare with \"now\"; declare its rows as a list view, and add a reference to it");
      }
      ColumnPairs pairs =
          runStep(
              field,
              () ->
                  ColumnPairs.pairColumns(
                      embed.key(),
                      chooseEmbedParent(
                          embed.key(), embedOptions.parentColumns(), key, rootKey.isPresent())));
      embeds.add(embed.withPairs(pairs.orderBy(parentKey)));
    }
    return embeds;
  }

  /**
   * Returns the columns that an embed's {@code on} equals. An array follows the primary key, unless
   * its names or types show that it follows another order in {@code key}. A listing's names do not
   * show that, because installed listings can rely on the primary key's order.
   */
  private KeyColumns chooseEmbedParent(
      KeyColumns on, @Nullable List<String> parentColumns, KeyColumns key, boolean isListing) {
    KeyColumns primaryKey = table.defineKey(table.getPrimaryKey());
    if (parentColumns != null) {
      if (!permutesPrimaryKey(parentColumns)) {
        throw new IllegalArgumentException(
            "on maps to columns=%s, but must map to each column of primary_key=%s once"
                .formatted(parentColumns, primaryKey.names()));
      }
      return table.defineKey(parentColumns);
    }
    boolean fitsKey = permutesPrimaryKey(key.names()) && on.types().equals(key.types());
    if (!fitsKey || key.equals(primaryKey) || on.equals(primaryKey)) {
      return primaryKey;
    } else if (!on.types().equals(primaryKey.types()) || (on.equals(key) && !isListing)) {
      return key;
    } else if (isListing && !on.equals(key)) {
      return primaryKey;
    }
    throw new IllegalArgumentException(
        ("on=%s can equal key=%s or primary_key=%s; write it as an object, %s or %s, and install the"
                + " view with --views; schema formats up to 5 used the %s")
            .formatted(
                on.names(),
                key.names(),
                primaryKey.names(),
                formatPairs(on, key),
                formatPairs(on, primaryKey),
                isListing ? "second" : "first"));
  }

  /** Returns the JSON object that maps the columns of {@code on} to those of {@code parent}. */
  private static String formatPairs(KeyColumns on, KeyColumns parent) {
    return IntStream.range(0, on.names().size())
        .mapToObj(
            index -> "\"%s\": \"%s\"".formatted(on.names().get(index), parent.names().get(index)))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private boolean permutesPrimaryKey(List<String> columnNames) {
    return columnNames.stream()
        .sorted()
        .toList()
        .equals(table.findPrimaryKey().stream().sorted().toList());
  }

  private @Nullable Distinct defineDistinct(KeyColumns rootKey) throws SQLException {
    Distinct distinct = options.distinct();
    if (distinct == null) {
      return null;
    } else if (!rootKey.names().equals(table.findPrimaryKey())) {
      throw table.createError("needs a primary key without an enum or citext for \"distinct\"");
    }
    for (String path : distinct.streamPaths().toList()) {
      runStep(
          "distinct",
          () -> {
            if (resolveColumn(path).sourceIndex() > joins.size()) {
              throw new IllegalArgumentException("column=" + path + " belongs to an aggregate");
            }
            return defineSort(new SortKey(path, false));
          });
    }
    return distinct;
  }

  private List<Ancestors> defineAncestors() throws SQLException {
    var fields = new ArrayList<Ancestors>();
    for (AncestorOptions path : options.ancestors()) {
      fields.add(runStep("ancestors=" + path.name(), () -> defineAncestors(table, path)));
    }
    return fields;
  }

  private static Ancestors defineAncestors(TableInspector table, AncestorOptions path) {
    KeyColumns parentKey = table.defineKey(path.parentColumns());
    ColumnPairs.pairColumns(parentKey, table.defineKey(table.getPrimaryKey()));
    Objects.requireNonNullElse(path.selection().columnNames(), List.<String>of())
        .forEach(table::getColumn);
    return new Ancestors(path.name(), parentKey, path.selection(), path.maxDepth());
  }

  private KeyColumns defineKey(List<String> paths) {
    var types = new ArrayList<KeyType>();
    for (String path : paths) {
      Column column = resolveColumn(path);
      if (column.sourceIndex() > joins.size()) {
        throw new IllegalArgumentException("column=" + path + " belongs to an aggregate");
      }
      types.addAll(tables.get(column.sourceIndex()).defineKey(List.of(column.name())).types());
    }
    return new KeyColumns(paths, types);
  }

  /** Without a primary key, a root is identified by columns that no listed row has as NULL. */
  private KeyColumns defineRootKey(KeyColumns key) throws SQLException {
    List<String> primaryKey = table.findPrimaryKey();
    List<String> prefix = primaryKey.stream().takeWhile(this::supportsLookup).toList();
    if (!prefix.isEmpty()) {
      return table.defineKey(prefix);
    }
    List<String> linkColumns =
        Stream.concat(
                joins.stream().flatMap(join -> join.parentColumns().stream()), key.names().stream())
            .filter(path -> resolveColumn(path).sourceIndex() == 0 && supportsLookup(path))
            .distinct()
            .toList();
    if (linkColumns.isEmpty()) {
      throw table.createError(
          "needs a primary key that starts with a column other than an enum or citext");
    }
    return table.defineKey(
        new IndexCheck(connection, table, linkColumns, List.of()).orderKeyByIndex());
  }

  private boolean supportsLookup(String column) {
    return table.defineKey(List.of(column)).supportsLookup();
  }

  /** The primary keys break ties, also between rows that a dropped unique index has let in. */
  private List<SortKey> completeSortKeys(KeyColumns key, Optional<KeyColumns> rootKey) {
    var paths = new ArrayList<>(table.findPrimaryKey());
    if (rootKey.isPresent()) {
      paths.addAll(rootKey.get().names());
    } else if (options.list()) {
      paths.addAll(table.getPrimaryKey());
    }
    for (int index = 0; index < joins.size(); index++) {
      Join join = joins.get(index);
      tables.get(index + 1).findPrimaryKey().stream()
          .filter(column -> join.ancestors() != null || !join.key().names().contains(column))
          .map(column -> join.name() + "." + column)
          .forEach(paths::add);
    }
    paths.removeIf(path -> rootKey.isPresent() && SortType.findType(findType(path)).isEmpty());
    var sortKeys = new ArrayList<>(options.selection().sortKeys());
    for (String path : paths) {
      if (!key.names().contains(path)
          && sortKeys.stream().noneMatch(sortKey -> sortKey.column().equals(path))) {
        sortKeys.add(new SortKey(path, false));
      }
    }
    return sortKeys;
  }

  private SortColumn defineSort(SortKey sortKey) {
    String typeName = findType(sortKey.column());
    SortType type =
        SortType.findType(typeName)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "column=%s has type=%s; a listing sorts by numbers, text, booleans, UUIDs, enums, dates and timestamps"
                            .formatted(sortKey.column(), typeName)));
    return new SortColumn(
        type, type == SortType.TEXT ? getColumn(sortKey.column()).getString("collation") : null);
  }

  private void checkSelection() throws SQLException {
    Selection selection = options.selection();
    for (String path : Objects.requireNonNullElse(selection.columnNames(), List.<String>of())) {
      runStep("columns", () -> findType(path));
    }
    for (SortKey sortKey : selection.sortKeys()) {
      runStep("order_by", () -> findType(sortKey.column()));
    }
    for (Filter filter : selection.filters()) {
      checkFilter(filter, runStep("where", () -> findType(filter.column())));
    }
  }

  private static void checkFilter(Filter filter, String type) {
    if (!filter.values().isEmpty() && !filter.listAllowedTypes().contains(type)) {
      throw new IllegalArgumentException(
          "where cannot compare column=%s of type=%s with value=%s; %s takes %s, and dates and times as they are spelled in keys"
              .formatted(
                  filter.column(),
                  type,
                  String.join(",", filter.values()),
                  filter.operator().getSymbol(),
                  filter.operator().isOrdering()
                      ? "numbers, \"now\""
                      : "null, booleans, integers, numerics, text, UUIDs, enums"));
    }
  }

  private void checkFieldNames(CachedView view) {
    List<String> columnFields =
        Objects.requireNonNullElse(view.selection().findFieldNames(), table.listColumnNames());
    var names = new HashSet<String>();
    for (String name :
        Stream.concat(columnFields.stream(), view.listNestedFieldNames().stream()).toList()) {
      if (!names.add(name)) {
        throw new IllegalArgumentException(
            "field=%s occurs twice among the columns, references, embeds and aggregates; rename one, or leave the column out of \"columns\""
                .formatted(name));
      }
    }
    // PostgreSQL would truncate a longer name.
    Stream.concat(
            columnFields.stream(),
            aggregates.stream()
                .flatMap(aggregate -> aggregate.outputs().stream())
                .map(Aggregate.Output::createFieldName))
        .filter(name -> name.getBytes(UTF_8).length > MAX_NAME_BYTES)
        .findFirst()
        .ifPresent(
            name -> {
              throw new IllegalArgumentException(
                  "field=%s exceeds name_bytes=%d".formatted(name, MAX_NAME_BYTES));
            });
  }

  private Column resolveColumn(String path) {
    return Column.parsePath(
        Stream.concat(joins.stream(), aggregates.stream().map(Aggregate::join))
            .map(Join::name)
            .toList(),
        path);
  }

  private Row getColumn(String path) {
    Column column = resolveColumn(path);
    return tables.get(column.sourceIndex()).getColumn(column.name());
  }

  /** Returns the base type of a column or of an aggregate's output. */
  private String findType(String path) {
    Column column = resolveColumn(path);
    if (column.sourceIndex() <= joins.size()) {
      return getType(getColumn(path));
    }
    Aggregate aggregate = aggregates.get(column.sourceIndex() - joins.size() - 1);
    for (Aggregate.Output output : aggregate.outputs()) {
      if (output.createFieldName().equals(column.name())) {
        return output.column() == null
            ? "bigint"
            : getType(tables.get(column.sourceIndex()).getColumn(output.column()));
      }
    }
    throw new IllegalArgumentException(
        "aggregate=%s has no field=%s; its fields are %s"
            .formatted(
                aggregate.join().name(),
                column.name(),
                aggregate.outputs().stream().map(Aggregate.Output::createFieldName).toList()));
  }

  private static String getType(Row column) {
    return column.isTrue("is_enum") ? "anyenum" : column.getString("base_type");
  }
}
