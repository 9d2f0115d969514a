package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects a session whose database has been renamed. A primary refuses the rename while the
 * database has sessions, but a standby replays it and keeps them. Thread-safe.
 */
final class DatabaseNameCheck {
  /** The select list of the row that {@link #addSession} takes. */
  static final String COLUMNS = "pg_is_in_recovery() AS is_standby, current_database()";

  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private record StandbySession(String databaseName, long checkedAtNanos) {}

  private final Map<Connection, StandbySession> sessions = new ConcurrentHashMap<>();
  private volatile long expiredAtNanos = System.nanoTime();

  void addSession(Connection connection, Row row) {
    if (row.isTrue("is_standby")) {
      sessions.put(
          connection, new StandbySession(row.getString("current_database"), System.nanoTime()));
    }
  }

  void removeSession(Connection connection) {
    sessions.remove(connection);
  }

  /** Makes the next call of {@link #isRenamed} query the server, for each session. */
  void expireResults() {
    expiredAtNanos = System.nanoTime();
  }

  /** Queries the server at most once per {@link #INTERVAL}, if the session began on a standby. */
  boolean isRenamed(Connection connection) throws SQLException {
    StandbySession session = sessions.get(connection);
    long nowNanos = System.nanoTime();
    if (session == null
        || (nowNanos - session.checkedAtNanos < INTERVAL.toNanos()
            && session.checkedAtNanos - expiredAtNanos > 0)) {
      return false;
    }
    Row row = Sql.queryRow(connection, Sql.wrapInTransaction("SELECT " + COLUMNS));
    if (!row.getString("current_database").equals(session.databaseName)) {
      return true;
    }
    sessions.replace(connection, new StandbySession(session.databaseName, nowNanos));
    return false;
  }
}
