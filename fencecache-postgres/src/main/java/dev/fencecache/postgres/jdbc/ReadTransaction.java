package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Statements that write nothing, with the isolation level and the settings of {@link
 * Sql#wrapInTransaction}. Immutable.
 */
public final class ReadTransaction {
  private final String statements;
  private final String wrappedStatements;
  private final List<String> sessionSettings;
  private final boolean usesRoleSettings;

  /**
   * Creates a transaction.
   *
   * @param usesRoleSettings whether {@code statements} call {@code fencecache.use_role_settings}
   * @param settings each as {@code name=value}
   */
  public ReadTransaction(String statements, boolean usesRoleSettings, String... settings) {
    this.statements = statements;
    this.usesRoleSettings = usesRoleSettings;
    wrappedStatements = Sql.wrapInUnmarkedTransaction(statements, settings);
    sessionSettings = Sql.listSessionSettings(settings);
  }

  /** Returns the result sets of the statements. */
  public List<List<Row>> runStatements(Connection connection, Object... parameters)
      throws SQLException {
    ReadSession session = usesRoleSettings ? null : ReadSession.findCurrent(connection);
    if (session != null && session.tryApplySettings(sessionSettings)) {
      return Sql.runVerbatim(connection, statements, parameters);
    }
    List<List<Row>> resultSets =
        session == null
            ? Sql.runStatements(connection, wrappedStatements, parameters)
            : Sql.runVerbatim(connection, wrappedStatements, parameters);
    return resultSets.subList(1, resultSets.size());
  }
}
