package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.OuterTransaction;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** A user's SQL that commits together with an installation, so that no view is ever broken. */
public final class Migration {
  private static final String BEGIN_SQL =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '2s';\n";
  private static final String ID_QUERY = "SELECT pg_catalog.pg_current_xact_id()::text AS id";
  private static final String ALTERED_TABLES_QUERY =
      """
      SELECT ARRAY(SELECT name FROM unnest(?::text[]) name
                    WHERE to_regclass(name) IS NULL OR to_regclass(name)::oid IN (
                            SELECT relation FROM pg_locks
                             WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')) AS names
      """;

  private Migration() {}

  /**
   * Runs {@code statements} and then {@code planner} in one transaction, which the planned script
   * commits. After a failure, or in place of that script, close the connection.
   */
  public static String planAfter(
      Connection connection, String statements, SqlExecutor.Task<String> planner)
      throws SQLException {
    // Loading the planner's classes would otherwise prolong the migration's locks.
    for (Definition definition : TableCatalog.load(connection).getUserDefinitions()) {
      if (definition instanceof CachedView view) {
        loadPlanner(connection, view);
        break;
      }
    }
    String transactionId = Sql.queryRow(connection, BEGIN_SQL + ID_QUERY).getString("id");
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(statements);
    }
    if (!transactionId.equals(Sql.queryRow(connection, ID_QUERY).getString("id"))) {
      throw new IllegalArgumentException(
          "the migration must not end its transaction; it has run, so now run install without --migration");
    }
    return OuterTransaction.runTask(connection, planner);
  }

  /** Returns the SQL that precedes the planned script when another program runs both. */
  public static String formatPrelude(String statements) {
    return BEGIN_SQL + statements + "\n;\n";
  }

  /** Returns those of {@code definitions} whose tables this transaction has altered. */
  static List<Definition> selectAltered(Connection connection, List<Definition> definitions)
      throws SQLException {
    String[] tableNames =
        definitions.stream()
            .flatMap(definition -> definition.listTableNames().stream())
            .distinct()
            .toArray(String[]::new);
    List<String> alteredNames =
        Sql.queryInTransaction(connection, ALTERED_TABLES_QUERY, (Object) tableNames)
            .getFirst()
            .getStrings("names");
    return definitions.stream()
        .filter(definition -> definition.listTableNames().stream().anyMatch(alteredNames::contains))
        .toList();
  }

  private static void loadPlanner(Connection connection, CachedView view) throws SQLException {
    try {
      new Installer(connection).planInstall(List.of(), List.of(view.toOptions()));
    } catch (IllegalArgumentException _) {
      // The view is broken already, and the installation may repair it.
    }
  }
}
