package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.OuterTransaction;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A user's SQL that commits together with an installation, so that no view is ever broken. */
public final class Migration {
  private static final String BEGIN_SQL =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '2s';\n";

  /** A suspended command keeps its table locks this long. It plans between its statements. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(10);

  /** The source of the error for a transaction command, whose SQLSTATE others share. */
  private static final String EXECUTE_ROUTINE = "exec_stmt_dynexecute";

  private static final String ALTERED_TABLES_QUERY =
      """
      SELECT ARRAY(SELECT name FROM unnest(?::text[]) name
                    WHERE to_regclass(name) IS NULL OR to_regclass(name)::oid IN (
                            SELECT relation FROM pg_locks
                             WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')) AS names
      """;
  private static final String ALTERED_PREFIXES_QUERY =
      "SELECT ARRAY(SELECT fencecache.list_unrecorded_prefixes()) AS prefixes";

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
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(BEGIN_SQL);
      Sql.limitIdleTime(connection, MAX_IDLE_TIME);
      statement.execute(formatBlock(statements));
    } catch (PSQLException e) {
      ServerErrorMessage message = e.getServerErrorMessage();
      if (message == null || !EXECUTE_ROUTINE.equals(message.getRoutine())) {
        throw e;
      }
      throw new IllegalArgumentException(
          "the migration must not contain BEGIN, COMMIT or ROLLBACK, and has changed nothing: "
              + Sql.describeFailure(e),
          e);
    }
    return OuterTransaction.runTask(connection, planner);
  }

  /**
   * Returns the SQL that precedes the planned script. {@code EXECUTE} refuses the commands that
   * would end the transaction. Deferred triggers run before the script changes {@code search_path}.
   */
  public static String formatPrelude(String statements) {
    return BEGIN_SQL + formatBlock(statements);
  }

  private static String formatBlock(String statements) {
    String block = "BEGIN EXECUTE " + Scripts.quoteBody("\n" + statements + "\n") + "; END";
    return "DO " + Scripts.quoteBody(block) + ";\nSET CONSTRAINTS ALL IMMEDIATE;\n";
  }

  /** Returns the definitions whose tables or types this transaction has altered. */
  static List<Definition> selectAltered(Connection connection, TableCatalog catalog)
      throws SQLException {
    List<Definition> definitions = catalog.getUserDefinitions();
    String[] tableNames =
        definitions.stream()
            .flatMap(definition -> definition.listTableNames().stream())
            .distinct()
            .toArray(String[]::new);
    List<String> alteredNames =
        Sql.queryInTransaction(connection, ALTERED_TABLES_QUERY, (Object) tableNames)
            .getFirst()
            .getStrings("names");
    // A renamed enum label locks no table. An older schema lacks the function.
    List<String> alteredPrefixes =
        catalog.isOutdated()
            ? definitions.stream().map(Definition::keyPrefix).toList()
            : Sql.queryInTransaction(connection, ALTERED_PREFIXES_QUERY)
                .getFirst()
                .getStrings("prefixes");
    return definitions.stream()
        .filter(
            definition ->
                alteredPrefixes.contains(definition.keyPrefix())
                    || definition.listTableNames().stream().anyMatch(alteredNames::contains))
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
