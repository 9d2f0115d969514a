package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a pooler has more server connections than an origin's two {@link
 * PoolerReservation}s take. Only its administrator can query that, so this opens transactions until
 * one has to wait. Thread-safe.
 */
final class PoolSizeCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(PoolSizeCheck.class);
  private static final int MIN_POOL_SIZE = 3;
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(2);

  /** A failing check occupies the whole pool for this long. */
  private static final int WAIT_TIMEOUT_MILLIS = 200;

  private static final Duration MAX_BACKOFF = Duration.ofMinutes(30);

  private final JdbcUrl url;
  private long nextCheckNanos = System.nanoTime();
  private long backoffNanos = Duration.ofSeconds(1).toNanos();
  private boolean isRunning;
  private boolean hasPassed;

  PoolSizeCheck(JdbcUrl url) {
    this.url = url;
  }

  /**
   * Returns whether a check has passed, and otherwise starts one in the background if it is due.
   */
  synchronized boolean allowsReservation() {
    if (!hasPassed && !isRunning && System.nanoTime() - nextCheckNanos >= 0) {
      isRunning = true;
      Thread.startVirtualThread(this::runCheck);
    }
    return hasPassed;
  }

  private void runCheck() {
    try {
      openTransactions(new ArrayList<>());
      finishCheck(true);
    } catch (SQLException e) {
      LOGGER.debug(
          "The pool of instance={} did not grant connection_count={}", url, MIN_POOL_SIZE, e);
      finishCheck(false);
    }
  }

  /** Opens the remaining connections first, so that no transaction is open during a login. */
  private void openTransactions(List<Connection> connections) throws SQLException {
    if (connections.size() == MIN_POOL_SIZE) {
      for (Connection connection : connections) {
        connection.setNetworkTimeout(Runnable::run, WAIT_TIMEOUT_MILLIS);
        connection.setAutoCommit(false);
        Sql.runStatements(connection, "SET LOCAL idle_in_transaction_session_timeout = '2s'");
      }
      return;
    }
    try (Connection connection = url.openConnection(LOGIN_TIMEOUT)) {
      connections.add(connection);
      try {
        openTransactions(connections);
      } finally {
        // The pooler would close the server connection of a client that leaves in a transaction.
        if (!connection.isClosed() && !connection.getAutoCommit()) {
          connection.rollback();
        }
      }
    }
  }

  private synchronized void finishCheck(boolean isSuccess) {
    isRunning = false;
    hasPassed = isSuccess;
    nextCheckNanos = System.nanoTime() + backoffNanos;
    backoffNanos = Math.min(3 * backoffNanos, MAX_BACKOFF.toNanos());
  }
}
