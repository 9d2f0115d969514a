package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView.Reference;
import dev.fencecache.postgres.schema.Definition.Source;
import dev.fencecache.postgres.schema.JoinGraph.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** Refuses a view's new definition if the readers of the installed one would get other rows. */
final class RedefinitionCheck {
  private RedefinitionCheck() {}

  /** Throws {@link IllegalArgumentException} for the first such view among {@code requested}. */
  static void checkRedefinitions(
      Connection connection, TableCatalog catalog, List<Definition> requested) throws SQLException {
    Map<String, CachedView> requestedByName = ReferenceCheck.mapViews(requested);
    Map<String, CachedView> installedByName = ReferenceCheck.mapViews(catalog.definitions());
    for (CachedView installed : installedByName.values()) {
      CachedView replacement = requestedByName.get(installed.name());
      if (replacement != null) {
        checkSchemas(connection, installed, replacement);
        continue;
      }
      for (Reference reference : installed.listAllReferences()) {
        CachedView former = installedByName.get(reference.viewName());
        CachedView target = requestedByName.get(reference.viewName());
        if (former != null && target != null && changesKey(connection, former, target)) {
          throw new IllegalArgumentException(
              "%s: reference=%s has on=%s for key=%s of %s, which would become key=%s; install both views together"
                  .formatted(
                      installed.describeName(),
                      reference.name(),
                      reference.key().names(),
                      former.key().names(),
                      target.describeName(),
                      target.key().names()));
        }
      }
    }
  }

  /**
   * Keys name no schema, so one views file cannot serve two tenants' schemas. A former table that
   * no longer exists has been moved.
   */
  private static void checkSchemas(
      Connection connection, CachedView installed, CachedView replacement) throws SQLException {
    List<TableName> formerTables = listTables(installed);
    List<TableName> tables = listTables(replacement);
    for (TableName former : formerTables) {
      for (TableName table : tables) {
        if (table.name().equals(former.name())
            && !tables.contains(former)
            && !formerTables.contains(table)
            && Sql.resolveRelation(connection, former.toSql()) != null) {
          throw new IllegalArgumentException(
              "%s is installed on table=%s, and its readers would get the rows of table=%s; rename the view, or uninstall it first"
                  .formatted(installed.describeName(), former, table));
        }
      }
    }
  }

  private static List<TableName> listTables(CachedView view) {
    return view.listSources().stream().map(Source::table).toList();
  }

  /** A former column that no longer exists has been renamed or replaced. */
  private static boolean changesKey(Connection connection, CachedView former, CachedView target)
      throws SQLException {
    return former.table().equals(target.table())
        && !former.key().names().equals(target.key().names())
        && hasColumns(connection, target, former.key().names());
  }

  /** Returns whether the tables of {@code view} have the columns {@code paths}. */
  private static boolean hasColumns(Connection connection, CachedView view, List<String> paths)
      throws SQLException {
    List<Join> joins = view.listing() == null ? List.of() : view.listing().joins();
    for (String path : paths) {
      Column column = Column.parsePath(joins.stream().map(Join::name).toList(), path);
      TableName table =
          column.sourceIndex() == 0 ? view.table() : joins.get(column.sourceIndex() - 1).table();
      if (!new TableInspector(connection, table.toSql())
          .listColumnNames()
          .contains(column.name())) {
        return false;
      }
    }
    return true;
  }
}
