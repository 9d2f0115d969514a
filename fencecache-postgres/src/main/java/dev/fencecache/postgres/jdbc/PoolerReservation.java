package dev.fencecache.postgres.jdbc;

import dev.fencecache.postgres.jdbc.SqlExecutor.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a transaction pooler's server connection between tasks, so that they run while other
 * clients fill the pool. The connection waits in an empty transaction, which has no snapshot and no
 * lock. Used by one thread at a time.
 */
final class PoolerReservation {
  private static final Logger LOGGER = LoggerFactory.getLogger(PoolerReservation.class);

  /** A pooler that pauses or reloads waits until each server connection has been returned. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(250);

  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(2);
  private static final String RESERVE_SQL =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '10s'";
  private static final String BLOCKED_SESSION_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT pid FROM pg_stat_activity
           WHERE wait_event_type = 'Lock' AND usename = session_user AND datname = current_database()
             AND client_addr IS NOT DISTINCT FROM inet_client_addr() LIMIT 1
          """);
  private static final String TARGET_QUERY =
      Sql.wrapInTransaction(
          "SELECT concat(current_database(), '@', extract(epoch FROM pg_postmaster_start_time())) AS target");
  private static final Duration TARGET_CHECK_TIMEOUT = Duration.ofSeconds(10);
  private static final ScopedValue<Connection> RESERVED_CONNECTION = ScopedValue.newInstance();

  private final Connection connection;
  private final JdbcUrl url;
  private final AtomicBoolean isCheckingTarget = new AtomicBoolean();
  private volatile boolean hasTargetChanged;
  private volatile long renewedAtNanos = System.nanoTime();
  private boolean isReserved;

  PoolerReservation(Connection connection, JdbcUrl url) {
    this.connection = connection;
    this.url = url;
  }

  /** The pooler takes its connection back after any round trip that ends outside a transaction. */
  static String extendStatements(Connection connection, String sql) {
    // The second COMMIT ends an implicit transaction of sql.
    return RESERVED_CONNECTION.isBound() && RESERVED_CONNECTION.get().equals(connection)
        ? "COMMIT; " + sql + "; BEGIN; COMMIT; " + RESERVE_SQL
        : sql;
  }

  Connection getConnection() {
    return connection;
  }

  <T> T runTask(Task<T> task) throws SQLException {
    if (isReserved && System.nanoTime() - renewedAtNanos > RENEWAL_INTERVAL.toNanos()) {
      renewedAtNanos = System.nanoTime();
      // While sessions of this pool wait for a lock, another of them could take the connection.
      if (hasTargetChanged
          || runReservedTask(_ -> Sql.queryRows(connection, BLOCKED_SESSION_QUERY)).isEmpty()) {
        hasTargetChanged = false;
        Sql.runStatements(connection, "COMMIT");
        isReserved = false;
      } else {
        startTargetCheck(runReservedTask(PoolerReservation::fetchTarget));
      }
    }
    if (!isReserved) {
      Sql.runStatements(connection, RESERVE_SQL);
      isReserved = true;
    }
    return runReservedTask(task);
  }

  /** Thread-safe. */
  boolean isUnused() {
    return System.nanoTime() - renewedAtNanos > MAX_IDLE_TIME.toNanos();
  }

  /**
   * Compares {@code reservedTarget} with the database and server of a new transaction. That runs in
   * the background, because it waits while the pool is full.
   */
  private void startTargetCheck(String reservedTarget) {
    if (isCheckingTarget.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try (Connection session = url.openConnection(TARGET_CHECK_TIMEOUT)) {
              if (!fetchTarget(session).equals(reservedTarget)) {
                hasTargetChanged = true;
              }
            } catch (SQLException e) {
              LOGGER.debug("The pool of instance={} granted no further connection", url, e);
            } finally {
              isCheckingTarget.set(false);
            }
          });
    }
  }

  private static String fetchTarget(Connection session) throws SQLException {
    return Sql.queryRow(session, TARGET_QUERY).getString("target");
  }

  private <T> T runReservedTask(Task<T> task) throws SQLException {
    return ScopedValue.where(RESERVED_CONNECTION, connection).call(() -> task.run(connection));
  }
}
