package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Finds the writes that PostgreSQL would refuse, by applying them in transactions that never
 * commit. Not thread-safe.
 *
 * <p>Successive calls share a transaction. A large one ends once it blocks another session, and any
 * ends before its triggers' advisory locks fill the server's lock table.
 */
public final class WriteValidator implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(1);
  private static final int LARGE_ROW_COUNT = 10_000;

  /**
   * A trigger that updates one row for each write gets slower with each version of that row in the
   * transaction. A large transaction therefore also ends once a call takes this much longer than
   * twice its first.
   */
  private static final Duration MAX_SLOWDOWN = Duration.ofSeconds(5);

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

  private static final String ADVISORY_LOCK_QUERY =
      """
      SELECT 2 * count(*) > current_setting('max_locks_per_transaction')::bigint
                            * current_setting('max_connections')::bigint AS fills_half
        FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory'
      """;

  private static final String COLUMN_QUERY =
      """
      SELECT attname::text AS name, NOT attnotnull AND NOT typnotnull AS is_nullable,
             typoutput IN ('json_out'::regproc, 'jsonb_out'::regproc) AS is_json
        FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
       WHERE attrelid = to_regclass(?) AND attnum > 0
      """;

  private static final String SELF_REFERENCE_QUERY =
      "SELECT true FROM pg_constraint WHERE conrelid = to_regclass(?) AND confrelid = conrelid";

  /** The properties of a column that decide how its text becomes a field of a value. */
  public record Column(boolean isNullable, boolean isJson) {}

  /** Why the write at {@code writeIndex} is invalid. */
  public record Refusal(int writeIndex, String reason) {}

  private final Connection connection;
  private final TableCatalog catalog;
  private final Duration retryTimeout;
  private final Map<String, Map<String, Column>> columnsByPrefix = new HashMap<>();
  private final Set<TableName> writtenTables = new HashSet<>();
  private int lockedRowCount;
  private long firstCallNanos;
  private long lastCallNanos;
  private boolean seesAllEarlierWrites = true;

  /** Connects. Writes that meet a lock are repeated for up to {@code retryTimeout}. */
  public WriteValidator(JdbcUrl primaryUrl, Duration retryTimeout) throws SQLException {
    this.retryTimeout = retryTimeout;
    connection = primaryUrl.openConnection(SOCKET_TIMEOUT);
    try {
      catalog = TableCatalog.load(connection);
      catalog.requireCurrentFormat();
      connection.setAutoCommit(false);
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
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
        columns.put(
            row.getString("name"), new Column(row.isTrue("is_nullable"), row.isTrue("is_json")));
      }
      columnsByPrefix.put(table.keyPrefix(), columns);
      if (lockedRowCount == 0) {
        // The next call can come later than idle_in_transaction_session_timeout allows.
        connection.rollback();
      }
    }
    return columns;
  }

  /**
   * Returns why a commit of {@code writes} would fail after those of the earlier calls. Returns
   * null if it would not, or if that depends on writes that have been rolled back.
   */
  public @Nullable Refusal validateWrites(List<Write> writes) throws SQLException {
    var addresses = new ArrayList<TableCatalog.RowAddress>();
    for (Write write : writes) {
      TableCatalog.RowAddress address = catalog.resolveKey(write.key());
      if (address == null) {
        return new Refusal(addresses.size(), catalog.describeInvalidKey(write.key()));
      }
      addresses.add(address);
      writtenTables.add(address.table().table());
    }
    if (lockedRowCount + writes.size() > LARGE_ROW_COUNT
        && (lastCallNanos > 2 * firstCallNanos + MAX_SLOWDOWN.toNanos()
            || isBlockingOtherSession())) {
      releaseLocks();
    }
    long startNanos = System.nanoTime();
    SQLException failure = applyWrites(addresses, writes, /* keepsRows= */ true);
    if (failure == null) {
      lastCallNanos = System.nanoTime() - startNanos;
      if (lockedRowCount == 0) {
        firstCallNanos = lastCallNanos;
      }
      lockedRowCount += writes.size();
      if (queryCatalog(ADVISORY_LOCK_QUERY).getFirst().isTrue("fills_half")) {
        releaseLocks();
      }
      return null;
    }
    if (!seesAllEarlierWrites && !isIndependentOfEarlierWrites(failure, addresses)) {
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

  /** Rolls back, and returns the check that remains if the writes did not share a transaction. */
  public @Nullable UniqueIndexCheck endValidation() throws SQLException {
    boolean isComplete = seesAllEarlierWrites;
    releaseLocks();
    return isComplete ? null : new UniqueIndexCheck(this, connection, catalog);
  }

  /** Returns the error of {@code write} after only a valid {@code earlierWrite}, and rolls back. */
  @Nullable SQLException findFailureAfter(@Nullable Write earlierWrite, Write write)
      throws SQLException {
    SQLException failure =
        earlierWrite == null || applyWrite(earlierWrite) == null ? applyWrite(write) : null;
    releaseLocks();
    return failure;
  }

  private @Nullable SQLException applyWrite(Write write) throws SQLException {
    return applyWrites(
        List.of(Objects.requireNonNull(catalog.resolveKey(write.key()))),
        List.of(write),
        /* keepsRows= */ true);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Returns the error if the writes are invalid, and throws any other. */
  private @Nullable SQLException applyWrites(
      List<TableCatalog.RowAddress> addresses, List<Write> writes, boolean keepsRows)
      throws SQLException {
    long startNanos = System.nanoTime();
    while (true) {
      if (connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE) {
        // At a stricter level, a long transaction would conflict with the application's.
        Sql.runStatements(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      }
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
            || !Sql.hasState(e, "40", CommitFailure.LOCK_TIMEOUT_STATE)) {
          throw e;
        }
        connection.rollback(savepoint);
        connection.releaseSavepoint(savepoint);
        if (isBlockingOtherSession()) {
          releaseLocks();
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

  private boolean isBlockingOtherSession() throws SQLException {
    return !queryCatalog(BLOCKED_SESSION_QUERY).isEmpty();
  }

  private boolean isIndependentOfEarlierWrites(
      SQLException failure, List<TableCatalog.RowAddress> addresses) throws SQLException {
    if (Sql.hasState(failure, "23503")) {
      return writtenTables.size() == 1
          && queryCatalog(SELF_REFERENCE_QUERY, addresses.getFirst().table().table().toSql())
              .isEmpty();
    }
    // Data exceptions, NOT NULL and CHECK constraints.
    return Sql.hasState(failure, "22", "23502", "23514");
  }

  /** Rolls back the writes so far. */
  private void releaseLocks() throws SQLException {
    connection.rollback();
    seesAllEarlierWrites &= lockedRowCount == 0;
    lockedRowCount = 0;
  }
}
