package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reads values from the PostgreSQL primary while the cache is unavailable. After a probe has
 * failed, reads do not wait for their timeout until one has succeeded. Thread-safe.
 */
final class DatabaseFallback {
  private static final String QUERY =
      "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT * FROM fencecache.read_values(?, ?);"
          + " SELECT fencecache.require_token_position(?), fencecache.export_token()";

  // Invariant: below the staleness bound. An answer is at most this old when the caller gets it.
  private static final int TIMEOUT_SECONDS = 3;

  // Frees the permit of a read whose server is silent, after the query's cancellation has failed.
  private static final int NETWORK_TIMEOUT_MILLIS = (TIMEOUT_SECONDS + 1) * 1000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final String INVALID_KEY_STATE = "22023";
  private static final String READER_LIMIT_STATE = "53400";
  private static final String LOST_COMMITS_STATE = "55H01";

  /** {@code token} covers the values and the session's token. It is null without a history. */
  private record Answer(List<byte @Nullable []> values, @Nullable String token) {}

  private final FenceCacheClient client;
  private final DataSource dataSource;
  private final int maxReadCount;
  private final LongSupplier clock;

  // The database enforces the limit. This keeps the excess from waiting for a connection.
  private final Semaphore readPermits;
  private final Executor threads = Executors.newCachedThreadPool(DatabaseFallback::createThread);
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();
  private volatile boolean isCacheUnavailable;

  DatabaseFallback(FenceCacheClient client, DataSource dataSource, int maxReadCount) {
    this(client, dataSource, maxReadCount, System::nanoTime);
  }

  /** {@code clock} returns monotonic nanoseconds. */
  DatabaseFallback(
      FenceCacheClient client, DataSource dataSource, int maxReadCount, LongSupplier clock) {
    this.clock = clock;
    this.client = client;
    this.dataSource = dataSource;
    this.maxReadCount = maxReadCount;
    readPermits = new Semaphore(maxReadCount);
  }

  /** Returns the result of {@code cacheRead}, or else each key's current value. */
  List<byte @Nullable []> readValues(
      List<String> keys, UserSession session, Supplier<List<byte @Nullable []>> cacheRead) {
    if (isCacheUnavailable) {
      startProbe();
    } else {
      try {
        return cacheRead.get();
      } catch (UnavailableException | FreshnessUnprovenException e) {
        // The cause can be limited to these keys, as with a locked table.
        startProbe();
      }
    }
    if (!readPermits.tryAcquire()) {
      throw createOverload();
    }
    Answer answer;
    try {
      answer = awaitValues(keys, session.findToken());
    } catch (HistoryChangedException e) {
      session.discardToken();
      throw e;
    }
    hasLoggedFailure.set(false);
    session.recordDatabaseRead(answer.token());
    return answer.values();
  }

  /** Releases the caller's permit once the query has ended, which can be after the timeout. */
  private Answer awaitValues(List<String> keys, @Nullable String token) {
    long startNanos = clock.getAsLong();
    try {
      Answer answer =
          CompletableFuture.supplyAsync(() -> queryValues(keys, token), threads)
              .whenComplete((result, error) -> readPermits.release())
              .copy()
              .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join();
      // This thread can resume long after the answer has arrived.
      if (clock.getAsLong() - startNanos > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
        throw createTimeout();
      }
      return answer;
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw createTimeout();
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static Thread createThread(Runnable task) {
    var thread = new Thread(null, task, "fencecache-fallback", 0, /* inheritThreadLocals= */ false);
    thread.setDaemon(true);
    return thread;
  }

  private void startProbe() {
    if (isProbing.compareAndSet(false, true)) {
      var unused =
          client
              .openSession()
              .observeDatabaseCommitsAsync()
              .whenComplete(
                  (result, error) -> {
                    isCacheUnavailable = error != null;
                    isProbing.set(false);
                  });
    }
  }

  /** Runs on another thread, because a data source can return the calling thread's transaction. */
  private Answer queryValues(List<String> keys, @Nullable String token) {
    try (Connection recorded = dataSource.getConnection()) {
      var connection =
          (Connection) Objects.requireNonNull(RecordingConnection.unwrapProxy(recorded));
      boolean wasAutoCommit = connection.getAutoCommit();
      int previousTimeoutMillis = connection.getNetworkTimeout();
      connection.setNetworkTimeout(threads, NETWORK_TIMEOUT_MILLIS);
      connection.setAutoCommit(false);
      try (PreparedStatement statement = connection.prepareStatement(QUERY)) {
        statement.setQueryTimeout(TIMEOUT_SECONDS);
        statement.setArray(1, connection.createArrayOf("text", keys.toArray()));
        statement.setInt(2, maxReadCount);
        statement.setString(3, token);
        var values = new ArrayList<byte @Nullable []>();
        statement.execute();
        statement.getMoreResults();
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            values.add(rows.getBytes(1));
          }
        }
        statement.getMoreResults();
        try (ResultSet row = statement.getResultSet()) {
          return new Answer(values, row.next() ? row.getString(2) : null);
        }
      } finally {
        if (!connection.isClosed()) {
          connection.rollback();
          connection.setAutoCommit(wasAutoCommit);
          connection.setNetworkTimeout(threads, previousTimeoutMillis);
        }
      }
    } catch (SQLException e) {
      throw translateFailure(e);
    }
  }

  private FenceCacheException translateFailure(SQLException failure) {
    if (READER_LIMIT_STATE.equals(failure.getSQLState())) {
      return createOverload();
    } else if (LOST_COMMITS_STATE.equals(failure.getSQLState())) {
      return new HistoryChangedException(String.valueOf(failure.getMessage()));
    } else if (INVALID_KEY_STATE.equals(failure.getSQLState())) {
      return new RequestRejectedException(
          ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()));
    }
    return createUnavailable(String.valueOf(failure.getMessage()));
  }

  private UnavailableException createTimeout() {
    return createUnavailable("no answer within timeout_seconds=" + TIMEOUT_SECONDS);
  }

  /** Logs the first failure since a success, because a 503 does not show its reason. */
  private UnavailableException createUnavailable(String reason) {
    String message = "the cache is unavailable, and the fallback failed: " + reason;
    if (hasLoggedFailure.compareAndSet(false, true)) {
      LogFactory.getLog(DatabaseFallback.class).warn(message);
    }
    return new UnavailableException(message);
  }

  private OverloadedException createOverload() {
    return new OverloadedException(
        "the cache is unavailable, and max-fallback-reads=" + maxReadCount + " reads are running",
        RETRY_DELAY);
  }
}
