package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.IndexCheck.MissingIndex;
import dev.fencecache.postgres.schema.JoinGraph.Edge;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the lookups of a view's reads and maintenance for which its tables have no index. */
final class ViewIndexes {
  private final Connection connection;
  private final CachedView view;
  private final List<String> warnings = new ArrayList<>();

  /** Maps a {@code CREATE INDEX} statement to its first reason. */
  private final LinkedHashMap<String, String> reasonsByStatement = new LinkedHashMap<>();

  private ViewIndexes(Connection connection, CachedView view) throws SQLException {
    this.connection = connection;
    this.view = view;
    if (view.listing() == null) {
      checkPart("", view);
    } else {
      checkListing(view.listing());
    }
    for (CachedView embed : view.embeds()) {
      checkPart("embed=" + embed.name() + ": ", embed);
    }
    for (Aggregate aggregate : view.aggregates()) {
      Join join = aggregate.join();
      List<Filter> filters = aggregate.streamFilters(/* usesClock= */ false).toList();
      addMissingIndex(
          "aggregate=" + join.name() + ": ",
          createCheck(join.table(), join.key(), filters).findLookupIndex(List.of()));
    }
  }

  /** Throws {@link IllegalArgumentException} with a statement for each missing index. */
  static void requireIndexes(Connection connection, List<? extends Definition> definitions)
      throws SQLException {
    var reasonsByStatement = new LinkedHashMap<String, String>();
    for (Definition definition : definitions) {
      if (definition instanceof CachedView view) {
        new ViewIndexes(connection, view)
            .reasonsByStatement.forEach(reasonsByStatement::putIfAbsent);
      }
    }
    if (!reasonsByStatement.isEmpty()) {
      throw new IllegalArgumentException(
          "%s; run %s;"
              .formatted(
                  String.join("; ", reasonsByStatement.values()),
                  String.join("; ", reasonsByStatement.keySet())));
    }
  }

  /** Returns advice on the indexes of a view that {@link #requireIndexes} accepts. */
  static List<String> listWarnings(Connection connection, CachedView view) throws SQLException {
    return new ViewIndexes(connection, view).warnings;
  }

  private void checkPart(String field, CachedView part) throws SQLException {
    Selection selection = part.selection();
    IndexCheck check = createCheck(part.table(), part.key(), selection.filters());
    addMissingIndex(
        field,
        (part.list() ? Optional.<MissingIndex>empty() : check.findUniqueIndex())
            .or(() -> check.findLookupIndex(selection.sortKeys())));
    if (selection.limit() != null) {
      check
          .findSortIndex(selection.sortKeys())
          .ifPresent(
              index ->
                  warnings.add(
                      "%s: %s; if they are many, run %s"
                          .formatted(view.describeName(), index.reason(), index.statement())));
    }
  }

  /** A join is followed from the root to compute entries, and to the root after a write. */
  private void checkListing(Listing listing) throws SQLException {
    var graph = new JoinGraph(view, listing);
    addMissingIndex("", createCheck(view.table(), listing.rootKey(), List.of()).findScanIndex());
    for (int sourceIndex = 1; sourceIndex < graph.getSourceCount(); sourceIndex++) {
      Join join = graph.getJoin(sourceIndex);
      boolean isJoin = sourceIndex <= listing.joins().size();
      String field = (isJoin ? "join=" : "field=") + join.name() + ": ";
      if (isJoin) {
        addMissingIndex(
            field, createCheck(join.table(), join.key(), List.of()).findLookupIndex(List.of()));
        if (listing.distinct() == null) {
          checkFanOut(graph, sourceIndex);
        }
        if (join.ancestors() != null) {
          addMissingIndex(
              field,
              createCheck(join.table(), join.ancestors().parentKey(), List.of())
                  .findLookupIndex(List.of()));
        }
      }
      Edge edge = graph.getEdge(sourceIndex);
      addMissingIndex(
          field,
          createCheck(graph.getTable(edge.parentIndex()), edge.parentKey(), List.of())
              .findLookupIndex(List.of()));
    }
  }

  /** A write recomputes all items of its root, so the view's table should have a row per item. */
  private void checkFanOut(JoinGraph graph, int sourceIndex) throws SQLException {
    Join join = graph.getJoin(sourceIndex);
    Stream<String> fixedPaths =
        Stream.concat(
            view.key().names().stream(),
            view.selection().filters().stream().filter(Filter::fixesColumn).map(Filter::column));
    List<String> columns =
        Stream.concat(
                join.key().names().stream(),
                fixedPaths
                    .map(graph::resolveColumn)
                    .filter(column -> column.sourceIndex() == sourceIndex)
                    .map(JoinGraph.Column::name))
            .distinct()
            .toList();
    var table = new TableInspector(connection, join.table().toSql());
    if (new IndexCheck(connection, table, columns, List.of()).findUniqueIndex().isPresent()) {
      warnings.add(
          ("%s: join=%s has no unique index on columns=%s, so one row of table=%s can be many items of a list,"
                  + " all of which a write recomputes; use an aggregate, or make table=%s the view's table")
              .formatted(view.describeName(), join.name(), columns, view.table(), join.table()));
    }
  }

  private IndexCheck createCheck(TableName table, KeyColumns key, List<Filter> filters)
      throws SQLException {
    return new IndexCheck(
        connection, new TableInspector(connection, table.toSql()), key.names(), filters);
  }

  private void addMissingIndex(String field, Optional<MissingIndex> missingIndex) {
    missingIndex.ifPresent(
        index ->
            reasonsByStatement.putIfAbsent(
                index.statement(), view.describeName() + ": " + field + index.reason()));
  }
}
