package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.workload.database.BarrierStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A barrier in plain SQL, for a run without origins. Its clock is the primary's wall clock. Used by
 * one thread.
 */
public final class SqlBarrierStore implements BarrierStore {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final JdbcUrl url;
  private @Nullable Connection connection;

  public SqlBarrierStore(Deployment deployment) {
    url = new JdbcUrl(SqlWriter.readPrimaryUrl(deployment.secrets()));
  }

  @Override
  public CompletableFuture<?> writeRows(List<String> names, byte[] value, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return CompletableFuture.completedFuture(
            queryRows(
                "INSERT INTO barrier SELECT unnest(?::text[]), ? ON CONFLICT (id) DO UPDATE SET value = excluded.value RETURNING id",
                names.toArray(String[]::new),
                value));
      } catch (SQLException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return CompletableFuture.failedFuture(e);
        }
        Polling.sleep(RETRY_INTERVAL);
      }
    }
  }

  @Override
  public Map<String, byte[]> readRows(List<String> names) {
    var values = new HashMap<String, byte[]>();
    try {
      for (Row row :
          queryRows(
              "SELECT id, value FROM barrier WHERE id = ANY (?)",
              (Object) names.toArray(String[]::new))) {
        values.put(row.getString("id"), Objects.requireNonNull(row.findBytes("value")));
      }
      return values;
    } catch (SQLException e) {
      return Map.of();
    } finally {
      close();
    }
  }

  @Override
  public OptionalLong readClockMillis() {
    try {
      return OptionalLong.of(
          queryRows("SELECT floor(1000 * extract(epoch FROM clock_timestamp()))::bigint AS millis")
              .getFirst()
              .getLong("millis"));
    } catch (SQLException e) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void releaseClock() {
    close();
  }

  /** Closes the connection, since a run can have more machines than the primary has spare ones. */
  @Override
  public void close() {
    Connection closed = connection;
    connection = null;
    try {
      if (closed != null) {
        closed.close();
      }
    } catch (SQLException e) {
      // The next call opens another connection.
    }
  }

  private List<Row> queryRows(String sql, Object... parameters) throws SQLException {
    try {
      if (connection == null) {
        connection = url.openConnection(SOCKET_TIMEOUT);
      }
      return Sql.queryRows(connection, sql, parameters);
    } catch (SQLException e) {
      close();
      throw e;
    }
  }
}
