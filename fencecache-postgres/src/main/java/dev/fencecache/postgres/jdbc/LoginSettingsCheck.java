package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sessions to replace because they keep the settings that their database and role had at
 * login. A session is replaced once one of those settings is changed or reset. A setting that was
 * added can be the remedy for a failure, so it replaces only a session on which a task has failed.
 * Thread-safe.
 */
final class LoginSettingsCheck {
  static final String COLUMN =
      """
      ARRAY(SELECT concat_ws(':', setdatabase, setrole, setting)
              FROM pg_db_role_setting, unnest(setconfig) setting
             WHERE (setdatabase = 0::oid
                    OR setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database()))
               AND (setrole = 0::oid OR pg_get_userbyid(setrole) = session_user)
             ORDER BY 1) AS login_settings
      """;

  private static final String QUERY =
      Sql.wrapInTransaction("SELECT " + COLUMN, "search_path=pg_catalog");
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Used by one task at a time. */
  private static final class Session {
    private final List<String> settings;

    /** Whether {@code settings}, which were read after the login, were also in force before it. */
    private final boolean isConfirmed;

    private long checkedAtNanos = System.nanoTime();
    private boolean hasFailed;

    Session(List<String> settings, boolean isConfirmed) {
      this.settings = settings;
      this.isConfirmed = isConfirmed;
    }
  }

  private final Map<Connection, Session> sessionsByConnection = new ConcurrentHashMap<>();
  private volatile @Nullable List<String> latestSettings;

  @Nullable List<String> getLatestSettings() {
    return latestSettings;
  }

  /**
   * Registers a session that is not shared through a pooler.
   *
   * @param earlierSettings the result of {@link #getLatestSettings} before the login
   * @param row has {@link #COLUMN}
   */
  void addSession(Connection connection, @Nullable List<String> earlierSettings, Row row) {
    List<String> settings = decodeSettings(row);
    sessionsByConnection.put(connection, new Session(settings, settings.equals(earlierSettings)));
  }

  void removeSession(Connection connection) {
    sessionsByConnection.remove(connection);
  }

  void recordFailure(Connection connection) {
    Session session = sessionsByConnection.get(connection);
    if (session != null) {
      session.hasFailed = true;
    }
  }

  /** Returns whether {@code connection} may stay in the pool. */
  boolean isCurrent(Connection connection) throws SQLException {
    Session session = sessionsByConnection.get(connection);
    if (session == null
        || (session.settings.isEmpty() && !session.hasFailed)
        || System.nanoTime() - session.checkedAtNanos < CHECK_INTERVAL.toNanos()) {
      return true;
    }
    List<String> settings = decodeSettings(Sql.queryRow(connection, QUERY));
    boolean isCurrent =
        session.hasFailed
            ? session.isConfirmed && settings.equals(session.settings)
            : settings.containsAll(session.settings);
    session.checkedAtNanos = System.nanoTime();
    session.hasFailed = false;
    return isCurrent;
  }

  private List<String> decodeSettings(Row row) {
    List<String> settings = row.getStrings("login_settings");
    latestSettings = settings;
    return settings;
  }
}
