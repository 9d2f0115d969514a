package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView.Reference;
import dev.fencecache.postgres.schema.Selection.Filter;
import dev.fencecache.postgres.schema.Selection.SortKey;
import dev.fencecache.postgres.schema.ViewOptions.ReferenceOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Resolves a view's declaration, and refuses one that cannot be kept fresh or read by an index. */
final class ViewInspector {
  private final Connection connection;
  private final ViewOptions options;
  private final TableInspector table;

  private ViewInspector(Connection connection, ViewOptions options) throws SQLException {
    this.connection = connection;
    this.options = options;
    this.table = new TableInspector(connection, options.tableName());
  }

  /** Throws {@link IllegalArgumentException}, naming the cause, if the view is unsupported. */
  static CachedView inspectView(Connection connection, ViewOptions options) throws SQLException {
    return inspectPart(connection, "view=", options);
  }

  /** Returns advice on the indexes of a view that {@link #inspectView} accepts. */
  static List<String> listWarnings(Connection connection, CachedView view) throws SQLException {
    var warnings = new ArrayList<String>();
    for (CachedView part : view.streamParts().toList()) {
      new IndexCheck(connection, new TableInspector(connection, part.table().toSql()), part)
          .findSortWarning()
          .ifPresent(warning -> warnings.add(view.describeName() + ": " + warning));
    }
    return warnings;
  }

  private static CachedView inspectPart(Connection connection, String label, ViewOptions options)
      throws SQLException {
    try {
      return new ViewInspector(connection, options).defineView();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(label + options.name() + ": " + e.getMessage(), e);
    } catch (SQLException e) {
      // A malformed name or constant, or a sort key whose type has no order.
      if (!Sql.hasState(e, "22", "42")) {
        throw e;
      }
      throw new IllegalArgumentException(label + options.name() + ": " + Sql.describeFailure(e), e);
    }
  }

  private CachedView defineView() throws SQLException {
    KeyColumns key =
        table.defineKey(
            options.keyColumns().isEmpty() ? table.getPrimaryKey() : options.keyColumns());
    Selection selection = options.selection();
    selection.filters().forEach(this::checkFilter);
    checkFieldNames();
    var view =
        new CachedView(
            options.name(),
            table.getTable(),
            key,
            options.list(),
            new Selection(
                selection.columnNames(),
                selection.filters(),
                completeSortKeys(key),
                selection.limit()),
            options.references().stream()
                .map(
                    reference ->
                        new Reference(
                            reference.name(),
                            reference.viewName(),
                            table.defineKey(reference.columnNames())))
                .toList(),
            defineEmbeds(key));
    view.listSources().getFirst().columnNames().forEach(table::getColumn);
    Sql.queryInTransaction(
        connection,
        "SELECT "
            + view.createValueExpression()
            + " FROM (SELECT NULL::text) w (primary_key) LIMIT 0");
    new IndexCheck(connection, table, view).requireIndexes();
    return view;
  }

  private List<CachedView> defineEmbeds(KeyColumns key) throws SQLException {
    var embeds = new ArrayList<CachedView>();
    for (ViewOptions embedOptions : options.embeds()) {
      if (!Set.copyOf(key.names()).equals(Set.copyOf(table.findPrimaryKey()))) {
        throw new IllegalArgumentException(
            ("embed=%s needs the primary key as the view's key, because its rows must hold that key;"
                    + " embed them in another view, and add a reference to it")
                .formatted(embedOptions.name()));
      }
      CachedView embed = inspectPart(connection, "embed=", embedOptions);
      if (!embed.key().types().equals(key.types())) {
        throw new IllegalArgumentException(
            "embed=%s has on=%s of the form %s, but the key %s has the form %s"
                .formatted(
                    embed.name(),
                    embed.key().names(),
                    embed.key().describeForm(),
                    key.names(),
                    key.describeForm()));
      }
      embeds.add(embed);
    }
    return embeds;
  }

  /** The primary key breaks ties, also between rows that a dropped unique index has let in. */
  private List<SortKey> completeSortKeys(KeyColumns key) {
    var sortKeys = new ArrayList<>(options.selection().sortKeys());
    for (String column : options.list() ? table.getPrimaryKey() : table.findPrimaryKey()) {
      if (!key.names().contains(column)
          && sortKeys.stream().noneMatch(sortKey -> sortKey.column().equals(column))) {
        sortKeys.add(new SortKey(column, false));
      }
    }
    return sortKeys;
  }

  private void checkFilter(Filter filter) {
    Row column = table.getColumn(filter.column());
    String type = column.getString("base_type");
    String value = filter.value();
    if (value != null && !column.isTrue("is_enum") && !filter.listAllowedTypes().contains(type)) {
      throw new IllegalArgumentException(
          ("where cannot compare column=%s of type=%s with value=%s; it takes null, booleans, integers,"
                  + " numerics, text, UUIDs, enums, and dates and times as they are spelled in keys")
              .formatted(filter.column(), type, value));
    }
  }

  private void checkFieldNames() {
    var names = new HashSet<String>();
    Stream.of(
            Objects.requireNonNullElse(options.selection().columnNames(), table.listColumnNames()),
            options.references().stream().map(ReferenceOptions::name).toList(),
            options.embeds().stream().map(ViewOptions::name).toList())
        .flatMap(List::stream)
        .forEach(
            name -> {
              if (!names.add(name)) {
                throw new IllegalArgumentException(
                    "field=%s occurs twice among the columns, references and embeds; rename one, or leave the column out of \"columns\""
                        .formatted(name));
              }
            });
  }
}
