package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;

/** Runs and quotes SQL. */
public final class Sql {
  /** The SQLSTATE of a transaction that is committed, but unconfirmed by the standbys. */
  public static final String UNREPLICATED_STATE = "08007";

  /**
   * The log tables change size much faster than their statistics, and a cached sequential scan
   * would outlive the moment at which it was cheap.
   */
  private static final List<String> PLANNER_SETTINGS =
      List.of(
          "enable_seqscan=off",
          "enable_bitmapscan=off",
          "jit=off",
          "max_parallel_workers_per_gather=0",
          "plan_cache_mode=force_generic_plan");

  private static final List<String> OWN_SETTINGS =
      List.of("search_path=pg_catalog, pg_temp", "quote_all_identifiers=off");

  /**
   * Has the effect of {@code fencecache.use_own_settings}, which need not be installed. One {@code
   * search_path} for all transactions also keeps the cached plans valid.
   */
  private static final String OWN_SETTING_CALLS =
      """
      pg_catalog.set_config('fencecache.role_search_path', pg_catalog.current_setting('search_path'), true),
      pg_catalog.set_config('fencecache.role_quoting', pg_catalog.current_setting('quote_all_identifiers'), true),
      """
          + formatSetCalls(OWN_SETTINGS.stream());

  /**
   * A backend that waits for a synchronous standby does not notice that its client has gone.
   * Without a cancellation before the socket timeout, such backends would use up {@code
   * max_connections}.
   */
  public static final int REPLICATION_TIMEOUT_SECONDS = 10;

  /**
   * The keys of a shared advisory lock that each of our transactions holds if it can write. It
   * shows other sessions whose transaction that is, whereas a pooler can leave our name on another
   * client's session.
   */
  public static final String MARKER_LOCK_KEYS = "1638819832, 0";

  private static final String MARKED_CALLS =
      "%s, pg_catalog.pg_try_advisory_xact_lock_shared(%s)"
          .formatted(OWN_SETTING_CALLS, MARKER_LOCK_KEYS);

  private Sql() {}

  /** Runs one or more statements in one round trip and returns their result sets. */
  public static List<List<Row>> runStatements(
      Connection connection, String sql, Object... parameters) throws SQLException {
    ReadSession session = ReadSession.findCurrent(connection);
    if (session != null) {
      session.resetSettings();
    }
    return runVerbatim(
        connection,
        PoolerReservation.extendStatements(
            connection, OuterTransaction.nestStatements(connection, sql)),
        parameters);
  }

  /** Like {@link #runStatements}, but leaves {@code sql} and the session's settings as they are. */
  static List<List<Row>> runVerbatim(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return executeStatement(statement, parameters);
    }
  }

  /**
   * Like {@link #runStatements}, but fails if a commit's wait for the synchronous standbys was
   * canceled, which PostgreSQL reports as a success with a warning.
   */
  public static List<List<Row>> runReplicatedStatements(
      Connection connection, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setQueryTimeout(REPLICATION_TIMEOUT_SECONDS);
      List<List<Row>> resultSets = executeStatement(statement, parameters);
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        // The warning has no SQLSTATE of its own, and its text depends on lc_messages.
        if (warning instanceof PSQLWarning serverWarning
            && "SyncRepWaitForLSN".equals(serverWarning.getServerErrorMessage().getRoutine())) {
          throw new SQLException(
              "the wait for the synchronous standbys was canceled", UNREPLICATED_STATE);
        }
      }
      return resultSets;
    }
  }

  private static List<List<Row>> executeStatement(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    var resultSets = new ArrayList<List<Row>>();
    for (boolean hasRows = statement.execute();
        hasRows || statement.getUpdateCount() >= 0;
        hasRows = statement.getMoreResults()) {
      if (hasRows) {
        resultSets.add(Row.readRows(statement.getResultSet()));
      }
    }
    return resultSets;
  }

  /** Returns the last result set of {@code sql}. */
  public static List<Row> queryRows(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return runStatements(connection, sql, parameters).getLast();
  }

  /** Returns the first row of the last result set of {@code sql}. */
  public static Row queryRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return queryRows(connection, sql, parameters).getFirst();
  }

  /** Returns the rows of {@code query} in {@link #wrapInTransaction}, which a failure also ends. */
  public static List<Row> queryInTransaction(
      Connection connection, String query, Object... parameters) throws SQLException {
    return queryOrRollBack(connection, wrapInTransaction(query), parameters);
  }

  /**
   * Like {@link #queryInTransaction}, for a query of users' tables. It first has the effect of
   * {@code fencecache.load_indexes}, which need not be installed.
   */
  public static List<Row> queryUserTables(
      Connection connection, Collection<String> tableNames, String query, Object... parameters)
      throws SQLException {
    String loadStatements =
        tableNames.stream()
            .map(name -> "SELECT FROM " + name + " LIMIT 0")
            .collect(Collectors.joining("; "));
    return queryOrRollBack(
        connection,
        wrapInLockedSnapshot(IsolationLevel.READ_COMMITTED, loadStatements, query),
        parameters);
  }

  private static List<Row> queryOrRollBack(Connection connection, String sql, Object[] parameters)
      throws SQLException {
    try {
      return queryRows(connection, sql, parameters);
    } catch (SQLException e) {
      if (!connection.isClosed()) {
        runStatements(connection, "ROLLBACK");
      }
      throw e;
    }
  }

  /**
   * Returns the qualified name of the relation that {@code name} denotes in the role's {@code
   * search_path}, or null.
   */
  public static @Nullable String resolveRelation(Connection connection, String name)
      throws SQLException {
    return queryRow(
            connection,
            """
            SELECT identity FROM pg_catalog.pg_identify_object(
              'pg_catalog.pg_class'::pg_catalog.regclass, pg_catalog.to_regclass(?), 0)
            """,
            name)
        .findString("identity");
  }

  /**
   * Wraps {@code statements} in a READ COMMITTED transaction. Its settings end with it, so a
   * transaction pooler can share the connection. Its {@code search_path} has no user's schema.
   *
   * @param settings each as {@code name=value}
   */
  public static String wrapInTransaction(String statements, String... settings) {
    return appendCommit(beginTransaction(settings), statements);
  }

  /**
   * Like {@link #wrapInTransaction}, for {@code statements} that write nothing. The transaction
   * holds no marker lock.
   */
  static String wrapInUnmarkedTransaction(String statements, String... settings) {
    return appendCommit(createBeginning("READ COMMITTED", OWN_SETTING_CALLS, settings), statements);
  }

  /** Returns the session's settings that stand for {@link #wrapInUnmarkedTransaction}. */
  static List<String> listSessionSettings(String... settings) {
    return Stream.of(
            List.of("default_transaction_isolation=read committed"),
            OWN_SETTINGS,
            PLANNER_SETTINGS,
            List.of(settings))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Like {@link #wrapInTransaction}, with one snapshot for all {@code statements}. They must write
   * nothing, since the transaction holds no marker lock.
   */
  public static String wrapInSnapshot(String statements, String... settings) {
    return appendCommit(
        createBeginning("REPEATABLE READ", OWN_SETTING_CALLS, settings), statements);
  }

  /**
   * Like {@link #wrapInTransaction}, at {@code isolationLevel}.
   *
   * @param lockStatements run before the transaction takes its snapshot
   */
  public static String wrapInLockedSnapshot(
      IsolationLevel isolationLevel, String lockStatements, String statements) {
    return appendCommit(
        createBeginning(isolationLevel.toSql() + "; " + lockStatements, MARKED_CALLS), statements);
  }

  /** Returns the start of {@link #wrapInTransaction}, for a transaction of several round trips. */
  public static String beginTransaction(String... settings) {
    return createBeginning("READ COMMITTED", MARKED_CALLS, settings);
  }

  /**
   * Makes the server end the open transaction, and so release its locks, once its client has sent
   * no statement for {@code timeout} or has stopped receiving.
   */
  public static void limitIdleTime(Connection connection, Duration timeout) throws SQLException {
    runStatements(
        connection,
        "SET LOCAL idle_in_transaction_session_timeout = %1$d; SET LOCAL tcp_user_timeout = %1$d"
            .formatted(timeout.toMillis()));
  }

  private static String appendCommit(String beginning, String statements) {
    return "%s; %s; COMMIT".formatted(beginning, statements);
  }

  private static String createBeginning(String isolationLevel, String calls, String... settings) {
    String setCalls = formatSetCalls(Stream.concat(PLANNER_SETTINGS.stream(), Stream.of(settings)));
    return "BEGIN ISOLATION LEVEL %s; SELECT pg_catalog.concat(%s, %s)"
        .formatted(isolationLevel, calls, setCalls);
  }

  private static String formatSetCalls(Stream<String> settings) {
    return settings
        .map(setting -> "pg_catalog.set_config('" + setting.replace("=", "', '") + "', true)")
        .collect(Collectors.joining(", "));
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the quoted names, each after {@code qualifier}, separated by commas. */
  public static String joinIdentifiers(String qualifier, Collection<String> names) {
    return names.stream()
        .map(name -> qualifier + quoteIdentifier(name))
        .collect(Collectors.joining(", "));
  }

  /** Returns a literal that is valid whatever {@code standard_conforming_strings} is. */
  public static String quoteLiteral(@Nullable String text) {
    if (text == null) {
      return "NULL";
    }
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns whether the SQLSTATE of {@code exception} starts with one of {@code prefixes}. */
  public static boolean hasState(SQLException exception, String... prefixes) {
    return Stream.of(prefixes).anyMatch(String.valueOf(exception.getSQLState())::startsWith);
  }

  /** Returns the server's primary message, or else the driver's. */
  public static String describeFailure(SQLException exception) {
    return String.valueOf(
        exception instanceof PSQLException failure && failure.getServerErrorMessage() != null
            ? failure.getServerErrorMessage().getMessage()
            : exception.getMessage());
  }
}
