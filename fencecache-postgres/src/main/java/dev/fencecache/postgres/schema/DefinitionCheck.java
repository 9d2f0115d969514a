package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Verifies that the installed tables and views can be served. */
public final class DefinitionCheck {
  private static final String ADVICE = "; run \"fencecache postgres install\"";
  private static final String OWNER_QUERY =
      """
      SELECT DISTINCT format('role=%s owns table=%s, but may not add partitions to it',
                             relowner::regrole, oid::regclass) AS problem
        FROM fencecache.source_table
        JOIN pg_class ON oid = to_regclass(format('%I.%I', schema_name, table_name))
       WHERE relkind = 'p' AND NOT has_function_privilege(
               relowner, to_regproc('fencecache.' || trigger_function)::oid, 'EXECUTE')
      """;

  /** The messages of a check, by severity. */
  public record Report(List<String> confirmations, List<String> warnings, List<String> errors) {}

  private DefinitionCheck() {}

  /** Checks the tables with the SQL names {@code tableNames}, or without any, every definition. */
  public static Report checkDefinitions(
      Connection connection, TableCatalog catalog, List<String> tableNames) throws SQLException {
    var report = new Report(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    var definitions =
        new ArrayList<Definition>(tableNames.isEmpty() ? catalog.getUserDefinitions() : List.of());
    for (String name : tableNames) {
      catalog
          .findTable(connection, name)
          .ifPresentOrElse(
              definitions::add,
              () -> report.errors.add("table=" + name + " is not installed" + ADVICE));
    }
    var growthCheck = new GrowthCheck(catalog.definitions());
    for (Definition definition : definitions) {
      try {
        verifyDefinition(connection, definition);
        report.confirmations.add(describeDefinition(definition));
        if (definition instanceof CachedView view) {
          report.warnings.addAll(ViewIndexes.listWarnings(connection, view));
          growthCheck.findWarning(view).ifPresent(report.warnings::add);
          findDelay(connection, view).ifPresent(report.warnings::add);
        }
      } catch (IllegalArgumentException e) {
        report.errors.add(String.valueOf(e.getMessage()));
      }
    }
    if (catalog.isInstalled()) {
      Sql.queryInTransaction(connection, OWNER_QUERY)
          .forEach(row -> report.warnings.add(row.getString("problem") + ADVICE));
      Row shadowing =
          Sql.queryInTransaction(
                  connection, "SELECT fencecache.describe_shadowed_table() AS problem")
              .getFirst();
      if (!shadowing.isNull("problem")) {
        report.warnings.add(shadowing.getString("problem"));
      }
      PublicationCheck.listPublications(connection)
          .forEach(publication -> report.warnings.add(PublicationCheck.describeRisk(publication)));
    }
    return report;
  }

  /** Returns what installing {@code definition} again would store. */
  static Definition inspectAgain(Connection connection, Definition definition) throws SQLException {
    return switch (definition) {
      case CachedTable table ->
          TableInspector.inspectTable(
              connection, TableOptions.of(table.table().toSql()).inheritOptions(table));
      case CachedView view -> ViewInspector.defineView(connection, view.toOptions());
    };
  }

  private static void verifyDefinition(Connection connection, Definition definition)
      throws SQLException {
    String name = definition.describeName();
    if (!inspectAgain(connection, definition).equals(definition)) {
      throw new IllegalArgumentException(
          name + " has another key or column order than when it was installed" + ADVICE);
    }
    ViewIndexes.requireIndexes(connection, List.of(definition));
    Row row =
        Sql.queryRow(
            connection,
            Sql.wrapInTransaction(
                "SELECT fencecache.find_problem(fencecache.list_facts(?)) AS problem"),
            definition.keyPrefix());
    if (!row.isNull("problem")) {
      throw new IllegalArgumentException(
          (definition instanceof CachedView ? name + ": " : "")
              + row.getString("problem")
              + ADVICE);
    }
  }

  /** A listing that no origin has tried to build yet is no problem. */
  private static Optional<String> findDelay(Connection connection, CachedView view)
      throws SQLException {
    return Sql.queryInTransaction(
            connection,
            "SELECT fencecache.describe_listing_delay(l) AS delay FROM fencecache.listing l"
                + " WHERE key_prefix = ? AND problem IS NOT NULL",
            view.keyPrefix())
        .stream()
        .findFirst()
        .map(row -> view.describeName() + " " + row.getString("delay"));
  }

  private static String describeDefinition(Definition definition) {
    return "%s is recorded: keys=%s, %s"
        .formatted(
            definition.describeName(),
            definition.describeKeyForm(definition.key().names()),
            definition instanceof CachedTable table
                ? "columns=" + (table.columnNames().isEmpty() ? "all" : table.columnNames())
                : "tables="
                    + definition.listSources().stream().map(Definition.Source::table).toList());
  }
}
