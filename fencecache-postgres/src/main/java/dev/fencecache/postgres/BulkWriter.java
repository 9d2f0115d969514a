package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies any number of writes in one PostgreSQL transaction, at the database's default isolation
 * level. The triggers record them as they do the application's SQL. A {@link CommitGuard} decides
 * whether the transaction starts and is acknowledged. Not thread-safe.
 */
public final class BulkWriter implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(1);

  /** A suspended caller keeps its row locks this long. It reads the next rows in this time. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

  /** The lock timeout is below the default deadlock_timeout, so the application's writers win. */
  private static final String APPLY_SQL =
      """
      SELECT fencecache.use_own_settings();
      SELECT set_config('lock_timeout', '300ms', true), set_config('jit', 'off', true),
             set_config('enable_seqscan', 'off', true);
      SELECT fencecache.validate_writes(
               array_agg(jsonb_populate_record(NULL::fencecache.api_write, to_jsonb(w)) ORDER BY ordinality))
        FROM (SELECT *, 0 AS step, -1 AS expected_version
                FROM unnest(?::text[], ?::text[], ?::bytea[]) WITH ORDINALITY w (key_prefix, primary_key, value)) w;
      SELECT fencecache.use_role_settings()
      """;

  private static final String BLOCKED_SESSION_QUERY =
      "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";

  /**
   * The commit is local, and the guard then waits for the standbys without row locks: PostgreSQL
   * does not end a wait whose client has exited. The guard does not wait for replay, so {@code
   * remote_apply} is kept.
   */
  private static final String PREPARE_COMMIT_SQL =
      """
      SELECT definition_id = ?::uuid AS has_same_tables, set_config('client_min_messages', 'warning', true),
             set_config('synchronous_commit', CASE current_setting('synchronous_commit')
                          WHEN 'remote_apply' THEN 'remote_apply' ELSE 'local' END, true)
        FROM fencecache.installation
      """;

  private static final String COLUMN_QUERY =
      """
      SELECT attname::text AS name,
             typoutput IN ('json_out'::regproc, 'jsonb_out'::regproc) AS is_json
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
       WHERE attrelid = to_regclass(?) AND attnum > 0
      """;

  /** The properties of a column that decide how its text becomes a field of a value. */
  public record Column(boolean isJson) {}

  /** Why the write at {@code writeIndex} is invalid. */
  public record Refusal(int writeIndex, String reason) {}

  /** A failure of {@code COMMIT} after which the transaction may be committed. */
  public static final class UnknownOutcomeException extends SQLException {
    UnknownOutcomeException(SQLException cause) {
      super(Sql.describeFailure(cause), "08007", cause);
    }
  }

  private final CommitGuard guard;
  private final Connection connection;
  private final TableCatalog catalog;
  private final Duration retryTimeout;
  private final Map<String, Map<String, Column>> columnsByPrefix = new HashMap<>();

  /** Connects. Writes that meet a lock are repeated for up to {@code retryTimeout}. */
  public BulkWriter(CommitGuard guard, Duration retryTimeout) throws SQLException {
    this.guard = guard;
    this.retryTimeout = retryTimeout;
    connection = guard.getInstance().url().openConnection(SOCKET_TIMEOUT);
    try {
      catalog = TableCatalog.load(connection);
      catalog.requireCurrentFormat();
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns the {@code bytea} column that holds the values of the key's table, if it has one. */
  public @Nullable String findValueColumn(Key key) {
    return catalog.findDefinition(key) instanceof CachedTable table ? table.valueColumn() : null;
  }

  /** Returns by name the columns of the key's table, or none unless its values are rows as JSON. */
  public Map<String, Column> findColumns(Key key) throws SQLException {
    if (!(catalog.findDefinition(key) instanceof CachedTable table)
        || table.valueColumn() != null) {
      return Map.of();
    }
    Map<String, Column> columns = columnsByPrefix.get(table.keyPrefix());
    if (columns == null) {
      columns = new HashMap<>();
      for (Row row : queryCatalog(COLUMN_QUERY, table.table().toSql())) {
        columns.put(row.getString("name"), new Column(row.isTrue("is_json")));
      }
      columnsByPrefix.put(table.keyPrefix(), columns);
    }
    return columns;
  }

  /**
   * Adds {@code writes} to the transaction and checks all constraints. If a table refuses one of
   * them, adds none and returns why.
   */
  public @Nullable Refusal addWrites(List<Write> writes) throws SQLException {
    beginTransaction();
    var addresses = new ArrayList<TableCatalog.RowAddress>();
    for (Write write : writes) {
      TableCatalog.RowAddress address = catalog.resolveKey(write.key());
      if (address == null) {
        return new Refusal(addresses.size(), catalog.describeInvalidKey(write.key()));
      }
      addresses.add(address);
    }
    SQLException failure = applyWrites(addresses, writes, /* keepsRows= */ true);
    if (failure == null) {
      return null;
    }
    String reason = Sql.describeFailure(failure);
    int validCount = 0;
    for (int invalidCount = writes.size(); invalidCount - validCount > 1; ) {
      int count = (validCount + invalidCount) / 2;
      failure =
          applyWrites(
              addresses.subList(0, count), writes.subList(0, count), /* keepsRows= */ false);
      if (failure != null && Sql.describeFailure(failure).equals(reason)) {
        invalidCount = count;
      } else {
        validCount = count;
      }
    }
    return new Refusal(validCount, reason);
  }

  /**
   * Commits the added writes. Any exception but {@link UnknownOutcomeException} means it did not.
   */
  public void commit() throws SQLException {
    beginTransaction();
    // The writes to a table that has been uninstalled meanwhile were skipped.
    if (!queryCatalog(PREPARE_COMMIT_SQL, catalog.definitionId())
        .getFirst()
        .isTrue("has_same_tables")) {
      throw new SQLException("the set of cached tables has changed", "55000");
    }
    try {
      Sql.runReplicatedStatements(connection, "COMMIT");
    } catch (SQLException e) {
      throw CommitFailure.getKind(e) == CommitFailure.Kind.UNKNOWN_OUTCOME
          ? new UnknownOutcomeException(e)
          : e;
    }
    try {
      connection.setAutoCommit(true);
      guard.confirmCommit(connection);
    } catch (SQLException e) {
      throw new UnknownOutcomeException(
          new SQLException(
              "the commit ran, but a failover can lose it: " + Sql.describeFailure(e), e));
    }
  }

  public void rollBack() throws SQLException {
    // The guard can fail before the transaction begins.
    if (!connection.getAutoCommit()) {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  /**
   * Returns whether {@code failure} is a conflict with another session, so that a retry can
   * succeed.
   */
  public static boolean isConflict(SQLException failure) {
    return Sql.hasState(failure, "40", CommitFailure.LOCK_TIMEOUT_STATE);
  }

  /** Discards the uncommitted writes. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void beginTransaction() throws SQLException {
    if (connection.getAutoCommit()) {
      guard.checkNewCommit(connection);
      connection.setAutoCommit(false);
      Sql.limitIdleTime(connection, MAX_IDLE_TIME);
    }
  }

  /** Returns the error if the writes are invalid, and throws any other. */
  private @Nullable SQLException applyWrites(
      List<TableCatalog.RowAddress> addresses, List<Write> writes, boolean keepsRows)
      throws SQLException {
    long startNanos = System.nanoTime();
    while (true) {
      Savepoint savepoint = connection.setSavepoint();
      try {
        CommitFailure.classifyFailures(
                _ ->
                    Sql.runStatements(
                        connection,
                        APPLY_SQL,
                        addresses.stream()
                            .map(address -> address.table().keyPrefix())
                            .toArray(String[]::new),
                        addresses.stream()
                            .map(TableCatalog.RowAddress::primaryKey)
                            .toArray(String[]::new),
                        writes.stream().map(Write::value).toArray(byte[][]::new)))
            .run(connection);
        if (!keepsRows) {
          connection.rollback(savepoint);
        }
        connection.releaseSavepoint(savepoint);
        return null;
      } catch (SQLException e) {
        if (CommitFailure.getKind(e) == CommitFailure.Kind.INVALID) {
          connection.rollback(savepoint);
          return e;
        }
        if (System.nanoTime() - startNanos > retryTimeout.toNanos()
            || !Sql.hasState(e, CommitFailure.LOCK_TIMEOUT_STATE)) {
          throw e;
        }
        connection.rollback(savepoint);
        connection.releaseSavepoint(savepoint);
        // Further waiting could close a deadlock, of which the other session might be the victim.
        if (!queryCatalog(BLOCKED_SESSION_QUERY).isEmpty()) {
          throw e;
        }
      }
    }
  }

  /** Runs {@code query} in the open transaction, without the role's {@code search_path}. */
  private List<Row> queryCatalog(String query, Object... parameters) throws SQLException {
    return Sql.runStatements(
            connection,
            "SELECT fencecache.use_own_settings(); %s; SELECT fencecache.use_role_settings()"
                .formatted(query),
            parameters)
        .get(1);
  }
}
