package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Runs attempts one after another on one connection, each as a database transaction. */
final class CommitRunner {
  /** No further attempt starts after this time, since the earlier ones await their replies. */
  private static final Duration MAX_SERIES_TIME = Duration.ofMillis(20);

  /**
   * The requests that share a database transaction.
   *
   * @param isRetry whether an earlier attempt has failed, possibly because of an outdated catalog
   * @param wasBlocked whether an earlier attempt had a lock timeout
   */
  record Attempt(List<Request> requests, boolean mayUsePlan, boolean isRetry, boolean wasBlocked) {}

  /** Runs on the event loop. */
  interface Listener {
    /**
     * Reports the end of a series.
     *
     * @param results those of its first attempts
     * @param failure that of the attempt after them, or null. No later attempt has started
     */
    void onSeriesEnd(List<List<Result>> results, @Nullable SQLException failure);
  }

  private final Clock clock;
  private final SqlExecutor executor;
  private final CatalogCache catalogCache;
  private final Duration requestRetention;
  private final PlannedCommit plannedCommit;

  CommitRunner(
      Clock clock, SqlExecutor executor, CatalogCache catalogCache, Duration requestRetention) {
    this.clock = clock;
    this.executor = executor;
    this.catalogCache = catalogCache;
    this.requestRetention = requestRetention;
    this.plannedCommit = new PlannedCommit(clock);
  }

  void startSeries(List<Attempt> attempts, Duration lockTimeout, Listener listener) {
    long startNanos = clock.readNanos();
    // The executor reports a timeout while the task can still be running.
    var results = new CopyOnWriteArrayList<List<Result>>();
    executor.submitTask(
        CommitFailure.classifyFailures(
            connection -> {
              do {
                results.add(runAttempt(connection, attempts.get(results.size()), lockTimeout));
              } while (results.size() < attempts.size()
                  && clock.readNanos() - startNanos < MAX_SERIES_TIME.toNanos());
              return results;
            }),
        _ -> listener.onSeriesEnd(results, null),
        exception -> listener.onSeriesEnd(List.copyOf(results), exception));
  }

  /** Runs on a JDBC thread. */
  private List<Result> runAttempt(Connection connection, Attempt attempt, Duration lockTimeout)
      throws SQLException {
    TableCatalog catalog =
        attempt.isRetry ? catalogCache.reloadCatalog(connection) : catalogCache.getCatalog();
    long lockTimeoutMillis = lockTimeout.toMillis();
    Result result =
        attempt.mayUsePlan
            ? plannedCommit.tryApplyTransaction(
                connection,
                catalog,
                attempt.requests.getFirst(),
                lockTimeoutMillis,
                requestRetention)
            : null;
    return result != null
        ? List.of(result)
        : CommitStatement.applyTransactions(
            connection,
            catalog,
            attempt.requests,
            lockTimeoutMillis,
            requestRetention,
            attempt.wasBlocked);
  }
}
