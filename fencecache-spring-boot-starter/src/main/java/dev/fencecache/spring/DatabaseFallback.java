package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.ErrorCode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Reads values from the PostgreSQL primary while the cache is unavailable. After one read has found
 * it so, the others do not wait for their timeout until a probe has succeeded. Thread-safe.
 */
final class DatabaseFallback {
  private static final String QUERY = "SELECT * FROM fencecache.read_values(?, ?)";
  private static final int QUERY_TIMEOUT_SECONDS = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final String INVALID_KEY_STATE = "22023";
  private static final String READER_LIMIT_STATE = "53400";

  private final FenceCacheClient client;
  private final DataSource dataSource;
  private final int maxReadCount;

  // The database enforces the limit. This keeps the excess from waiting for a connection.
  private final Semaphore readPermits;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile boolean isCacheUnavailable;

  DatabaseFallback(FenceCacheClient client, DataSource dataSource, int maxReadCount) {
    this.client = client;
    this.dataSource = dataSource;
    this.maxReadCount = maxReadCount;
    readPermits = new Semaphore(maxReadCount);
  }

  /** Returns the result of {@code cacheRead}, or else each key's current value. */
  List<byte @Nullable []> readValues(
      List<String> keys, UserSession session, Supplier<List<byte @Nullable []>> cacheRead) {
    if (!isCacheUnavailable) {
      try {
        return cacheRead.get();
      } catch (UnavailableException | FreshnessUnprovenException e) {
        isCacheUnavailable = true;
      }
    }
    startProbe();
    if (!readPermits.tryAcquire()) {
      throw createOverload();
    }
    try {
      List<byte @Nullable []> values = queryValues(keys);
      session.recordDatabaseRead();
      return values;
    } catch (SQLException e) {
      throw translateFailure(e);
    } finally {
      readPermits.release();
    }
  }

  private void startProbe() {
    if (isProbing.compareAndSet(false, true)) {
      var unused =
          client
              .openSession()
              .observeDatabaseCommitsAsync()
              .whenComplete(
                  (result, error) -> {
                    if (error == null) {
                      isCacheUnavailable = false;
                    }
                    isProbing.set(false);
                  });
    }
  }

  /** The caller's own transaction could have an old snapshot or uncommitted writes. */
  private List<byte @Nullable []> queryValues(List<String> keys) throws SQLException {
    try (Connection recorded = dataSource.getConnection()) {
      var connection =
          (Connection) Objects.requireNonNull(RecordingConnection.unwrapProxy(recorded));
      boolean wasAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
        statement.setQueryTimeout(QUERY_TIMEOUT_SECONDS);
        statement.setArray(1, connection.createArrayOf("text", keys.toArray()));
        statement.setInt(2, maxReadCount);
        var values = new ArrayList<byte @Nullable []>();
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            values.add(rows.getBytes(1));
          }
        }
        return values;
      } finally {
        connection.setAutoCommit(wasAutoCommit);
      }
    }
  }

  private FenceCacheException translateFailure(SQLException failure) {
    if (READER_LIMIT_STATE.equals(failure.getSQLState())) {
      return createOverload();
    } else if (INVALID_KEY_STATE.equals(failure.getSQLState())) {
      return new RequestRejectedException(
          ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()));
    }
    return new UnavailableException(
        "the cache is unavailable, and the fallback failed: " + failure.getMessage());
  }

  private OverloadedException createOverload() {
    return new OverloadedException(
        "the cache is unavailable, and max-fallback-reads=" + maxReadCount + " reads are running",
        RETRY_DELAY);
  }
}
