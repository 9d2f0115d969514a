package dev.fencecache.postgres.jdbc;

import dev.fencecache.postgres.jdbc.SqlExecutor.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the settings of a {@link ReadTransaction} on a session while it runs nothing else, so that
 * a read needs no statements around it. They are reset before any other task, and before any other
 * SQL of a read's task. The session must not be shared through a pooler. Used by one thread at a
 * time, except for {@link #hasSettings}.
 */
final class ReadSession {
  /** Setting and resetting take a round trip each, so a session that alternates keeps nothing. */
  private static final int MIN_READ_COUNT = 64;

  private static final ScopedValue<ReadSession> CURRENT = ScopedValue.newInstance();

  /** A missing value resets its setting. */
  private static final String SET_SQL =
      wrapStatement(
          """
      SELECT pg_catalog.set_config(name, value, false)
        FROM ROWS FROM (pg_catalog.unnest(?::pg_catalog.text[]), pg_catalog.unnest(?::pg_catalog.text[]))
             setting (name, value)""");

  /** A reset would discard a value that a login trigger has set. */
  private static final String OVERRIDE_QUERY =
      wrapStatement(
          """
      SELECT FROM pg_catalog.pg_settings
       WHERE source OPERATOR(pg_catalog.=) 'session' AND name OPERATOR(pg_catalog.=) ANY (?::pg_catalog.text[])""");

  private final Connection connection;
  private List<String> lastSettings = List.of();
  private int readCount;
  private boolean hasOverride;

  /** The settings that can differ from the session's defaults. */
  private volatile String @Nullable [] changedNames;

  ReadSession(Connection connection) {
    this.connection = connection;
  }

  /** Returns the session of {@code connection} if the caller is a task of {@link #runReadTask}. */
  static @Nullable ReadSession findCurrent(Connection connection) {
    return CURRENT.isBound() && CURRENT.get().connection.equals(connection) ? CURRENT.get() : null;
  }

  boolean hasSettings() {
    return changedNames != null;
  }

  <T> T runReadTask(Task<T> task) throws SQLException {
    return ScopedValue.where(CURRENT, this).call(() -> task.run(connection));
  }

  /**
   * Counts a read, and returns whether the session has its settings. Otherwise it has none.
   *
   * @param settings each as {@code name=value}
   */
  boolean tryApplySettings(List<String> settings) throws SQLException {
    if (!settings.equals(lastSettings)) {
      resetSettings();
      lastSettings = settings;
    }
    if (hasSettings()) {
      return true;
    } else if (hasOverride || ++readCount < MIN_READ_COUNT) {
      return false;
    }
    readCount = 0;
    String[] names = listParts(settings, 0);
    hasOverride = !Sql.runVerbatim(connection, OVERRIDE_QUERY, (Object) names).getFirst().isEmpty();
    if (hasOverride) {
      return false;
    }
    // After a failure the values are unknown, so the next statement resets them.
    lastSettings = List.of();
    changedNames = names;
    Sql.runVerbatim(connection, SET_SQL, names, listParts(settings, 1));
    lastSettings = settings;
    return true;
  }

  void resetSettings() throws SQLException {
    readCount = 0;
    lastSettings = List.of();
    String[] names = changedNames;
    if (names != null) {
      Sql.runVerbatim(connection, SET_SQL, names, new String[0]);
      changedNames = null;
    }
  }

  /** A standby refuses every query at a default level of {@code serializable}. */
  private static String wrapStatement(String statement) {
    return "BEGIN ISOLATION LEVEL READ COMMITTED; " + statement + "; COMMIT";
  }

  private static String[] listParts(List<String> settings, int index) {
    return settings.stream().map(setting -> setting.split("=", 2)[index]).toArray(String[]::new);
  }
}
