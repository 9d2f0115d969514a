package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;

/** Lets read-only code that wraps its queries in transactions see the changes of an open one. */
public final class OuterTransaction {
  private static final ScopedValue<Connection> CONNECTION = ScopedValue.newInstance();
  private static final String UNDO_SQL = "ROLLBACK TO fencecache_outer";
  private static final Pattern TRANSACTION =
      Pattern.compile("BEGIN ISOLATION LEVEL [A-Z ]+;(.*); COMMIT", Pattern.DOTALL);

  private OuterTransaction() {}

  /** Runs {@code task} in the open transaction of {@code connection}, and undoes its settings. */
  public static <T> T runTask(Connection connection, SqlExecutor.Task<T> task) throws SQLException {
    Sql.runStatements(connection, "SAVEPOINT fencecache_outer");
    T result = ScopedValue.where(CONNECTION, connection).call(() -> task.run(connection));
    Sql.runStatements(connection, UNDO_SQL + "; RELEASE fencecache_outer");
    return result;
  }

  /** Returns whether the caller is a task of {@link #runTask}. */
  public static boolean isOpen(Connection connection) {
    return CONNECTION.isBound() && CONNECTION.get().equals(connection);
  }

  static String nestStatements(Connection connection, String sql) {
    if (!isOpen(connection)) {
      return sql;
    }
    var matcher = TRANSACTION.matcher(sql);
    if (matcher.matches()) {
      return matcher.group(1) + "; " + UNDO_SQL;
    }
    return sql.equals("ROLLBACK") ? UNDO_SQL : sql;
  }
}
