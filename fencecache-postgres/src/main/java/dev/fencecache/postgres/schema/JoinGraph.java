package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Definition.Source;
import dev.fencecache.postgres.schema.Selection.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a listing. Source 0 is the view's own table, and its joins, aggregates, embeds and
 * ancestors follow. Each of those has one parent, through which a written row leads to the roots
 * that it affects: the table of its first {@code on} column.
 */
final class JoinGraph {
  /** A column of a joined table or of the view's own, or an output of an aggregate. */
  record Column(int sourceIndex, String name) {
    /** Resolves {@code path}, which is {@code NAME.COLUMN} for one of {@code sourceNames}. */
    static Column parsePath(List<String> sourceNames, String path) {
      int dotIndex = path.indexOf('.');
      int index = dotIndex < 0 ? -1 : sourceNames.indexOf(path.substring(0, dotIndex));
      return new Column(index + 1, index < 0 ? path : path.substring(dotIndex + 1));
    }
  }

  /** The {@code childKey} of a source's row equals the {@code parentKey} of its parent's. */
  record Edge(KeyColumns childKey, int parentIndex, KeyColumns parentKey) {}

  private final CachedView view;
  private final Listing listing;
  private final List<Join> joins = new ArrayList<>();
  private final List<String> sourceNames;

  JoinGraph(CachedView view, Listing listing) {
    this.view = view;
    this.listing = listing;
    joins.addAll(listing.joins());
    view.aggregates().forEach(aggregate -> joins.add(aggregate.join()));
    sourceNames = joins.stream().map(Join::name).toList();
    for (CachedView embed : view.embeds()) {
      joins.add(new Join(embed.name(), embed.table(), embed.key(), listing.rootKey().names()));
    }
    for (Ancestors path : listing.ancestors()) {
      joins.add(new Join(path.name(), view.table(), listing.rootKey(), path.parentKey().names()));
    }
  }

  @Nullable Ancestors findAncestors(int sourceIndex) {
    int index = sourceIndex - (getSourceCount() - listing.ancestors().size());
    return index < 0 ? null : listing.ancestors().get(index);
  }

  int getSourceCount() {
    return joins.size() + 1;
  }

  TableName getTable(int sourceIndex) {
    return sourceIndex == 0 ? view.table() : getJoin(sourceIndex).table();
  }

  Join getJoin(int sourceIndex) {
    return joins.get(sourceIndex - 1);
  }

  int getAggregateSourceIndex(int aggregateIndex) {
    return listing.joins().size() + 1 + aggregateIndex;
  }

  boolean isAggregateOutput(Column column) {
    return column.sourceIndex > listing.joins().size();
  }

  Column resolveColumn(String path) {
    return Column.parsePath(sourceNames, path);
  }

  Edge getEdge(int sourceIndex) {
    Join join = getJoin(sourceIndex);
    List<Column> parents = join.parentColumns().stream().map(this::resolveColumn).toList();
    int parentIndex = parents.getFirst().sourceIndex;
    List<Integer> indexes =
        IntStream.range(0, parents.size())
            .filter(index -> parents.get(index).sourceIndex == parentIndex)
            .boxed()
            .toList();
    List<KeyType> types = indexes.stream().map(join.key().types()::get).toList();
    return new Edge(
        new KeyColumns(indexes.stream().map(join.key().names()::get).toList(), types),
        parentIndex,
        new KeyColumns(indexes.stream().map(index -> parents.get(index).name).toList(), types));
  }

  /** The key of each source holds what its trigger records in {@code listing_change}. */
  List<Source> listSources() {
    var root = new SourceBuilder(view.table(), listing.rootKey());
    root.addLookupKey(listing.rootKey());
    if (listing.hasPrimaryKey()) {
      listing.rootKey().names().forEach(root::addFixedColumn);
    }
    var sources = new ArrayList<>(List.of(root));
    for (Join join : listing.joins()) {
      sources.add(new SourceBuilder(join.table(), getEdge(sources.size()).childKey));
      sources.getLast().addLookupKey(join.key());
      if (join.ancestors() != null) {
        sources.getLast().addLookupKey(join.ancestors().parentKey());
      }
    }
    for (Aggregate aggregate : view.aggregates()) {
      sources.add(aggregate.createSourceBuilder(getEdge(sources.size()).childKey));
    }
    view.embeds().forEach(embed -> sources.add(embed.createSourceBuilder()));
    for (Ancestors path : listing.ancestors()) {
      sources.add(path.createSourceBuilder(view.table(), listing.rootKey()));
    }
    joins.forEach(join -> addKeys(sources, join.parentColumns(), join.key().types()));
    addKeys(sources, view.key().names(), view.key().types());
    view.references()
        .forEach(reference -> addKeys(sources, reference.key().names(), reference.key().types()));
    addSelection(sources);
    Distinct distinct = listing.distinct();
    if (distinct != null) {
      distinct
          .streamPaths()
          .map(this::resolveColumn)
          .forEach(column -> sources.get(column.sourceIndex).addSortColumn(column.name));
    }
    return sources.stream().map(SourceBuilder::build).toList();
  }

  private void addKeys(List<SourceBuilder> sources, List<String> paths, List<KeyType> types) {
    for (int index = 0; index < paths.size(); index++) {
      Column column = resolveColumn(paths.get(index));
      sources
          .get(column.sourceIndex)
          .addKey(new KeyColumns(List.of(column.name), List.of(types.get(index))));
    }
  }

  private void addSelection(List<SourceBuilder> sources) {
    Selection selection = view.selection();
    if (selection.columnNames() == null) {
      sources.getFirst().addAllColumns(view.listNestedFieldNames());
    } else {
      selection.columnNames().stream()
          .map(this::resolveColumn)
          .filter(column -> !isAggregateOutput(column))
          .forEach(column -> sources.get(column.sourceIndex).addColumn(column.name));
    }
    for (Filter filter : selection.filters()) {
      Column column = resolveColumn(filter.column());
      if (!isAggregateOutput(column)) {
        sources.get(column.sourceIndex).addFilter(column.name, filter);
      }
    }
    List<SortKey> sortKeys = selection.sortKeys();
    for (int index = 0; index < sortKeys.size(); index++) {
      Column column = resolveColumn(sortKeys.get(index).column());
      SourceBuilder source = sources.get(column.sourceIndex);
      List<String> types = listing.sortColumns().get(index).type().listSourceTypes();
      if (!isAggregateOutput(column)) {
        source.addSortColumn(column.name);
        source.restrictTypes(column.name, types);
        continue;
      }
      for (Aggregate.Output output : getAggregate(column).outputs()) {
        if (output.column() != null && output.createFieldName().equals(column.name)) {
          source.restrictTypes(output.column(), types);
        }
      }
    }
  }

  Aggregate getAggregate(Column output) {
    return view.aggregates().get(output.sourceIndex - getAggregateSourceIndex(0));
  }
}
