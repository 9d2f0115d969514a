package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * One transaction that applies a listing's changes. If they are many, helpers on other connections
 * each update a share of the lists, and commit first. Runs on a JDBC thread.
 */
final class ListingStep {
  /** How far a step has brought its listing. */
  enum Progress {
    /** The step could not run. */
    NONE,
    /** The listing was behind, and needs another step. */
    PARTIAL,
    /** The listing was behind, and is now awaited. */
    NEARLY_COMPLETE,
    /** The entries reflect every commit from before the step. */
    COMPLETE
  }

  record Outcome(Progress progress, long historyId) {}

  /** A helper sets {@code hasApplied} while it still holds the lock that excludes it. */
  private record Helper(AtomicBoolean hasApplied, CompletableFuture<Boolean> hasCommitted) {}

  /** Is added to the time for which a step waits for its helpers, which may have to connect. */
  private static final Duration HELPER_START_TIME = Duration.ofMillis(200);

  /** The lock timeout is below {@code deadlock_timeout}, so no migration is aborted for a step. */
  private static final String[] SETTINGS = {
    "lock_timeout=200ms",
    "statement_timeout=10s",
    "idle_in_transaction_session_timeout=5s",
    "synchronous_commit=off",
    "fencecache.is_own_write=on"
  };

  private static final String BEGIN_SQL =
      Sql.beginTransaction(SETTINGS)
          + """
          ; SELECT step::text, history_id, share_count,
                   CASE WHEN snapshot IS NOT NULL THEN 'COMPLETE' WHEN state = 'awaited' THEN 'NEARLY_COMPLETE'
                        ELSE 'PARTIAL' END AS progress
              FROM fencecache.begin_listing_step(?, ?) step""";
  private static final String APPLY_SQL =
      "SELECT fencecache.apply_listing_share(?::fencecache.listing_step, ?)";
  private static final String HELPER_SQL = Sql.beginTransaction(SETTINGS) + ";" + APPLY_SQL;
  private static final String EXCLUDE_SQL =
      "SET LOCAL lock_timeout = 0; SELECT fencecache.exclude_listing_helpers(?); SET LOCAL lock_timeout = 200";
  private static final String END_SQL =
      "SELECT fencecache.end_listing_step(?::fencecache.listing_step); COMMIT";
  private static final String PROBLEM_SQL =
      Sql.wrapInTransaction("SELECT fencecache.record_listing_problem(?, ?, ?)", SETTINGS);

  private final SqlExecutor executor;
  private final String prefix;
  private final int chunkSize;

  ListingStep(SqlExecutor executor, String prefix, int chunkSize) {
    this.executor = executor;
    this.prefix = prefix;
    this.chunkSize = chunkSize;
  }

  /** Stores why a listing that is behind does not catch up. */
  static List<Row> reportProblem(
      Connection connection, String prefix, String problem, boolean isIndivisible)
      throws SQLException {
    return Sql.queryRows(connection, PROBLEM_SQL, prefix, problem, isIndivisible);
  }

  /** The executor rolls back the transaction after an exception. */
  Outcome runStep(Connection connection) throws SQLException {
    List<Row> rows = Sql.queryRows(connection, BEGIN_SQL, prefix, chunkSize);
    if (rows.isEmpty()) {
      Sql.runStatements(connection, "ROLLBACK");
      return new Outcome(Progress.NONE, LogPosition.NO_HISTORY);
    }
    Row start = rows.getFirst();
    String step = start.getString("step");
    int shareCount = (int) start.getLong("share_count");
    if (shareCount == 1) {
      Sql.runStatements(connection, APPLY_SQL + ";" + END_SQL, step, 0, step);
    } else {
      applyShares(connection, step, shareCount);
      Sql.runStatements(connection, END_SQL, step);
    }
    return new Outcome(Progress.valueOf(start.getString("progress")), start.getLong("history_id"));
  }

  /** A helper can lack a connection, or wait behind a migration that waits for this transaction. */
  private void applyShares(Connection connection, String step, int shareCount) throws SQLException {
    long startNanos = System.nanoTime();
    List<Helper> helpers =
        IntStream.range(1, shareCount).mapToObj(index -> startHelper(step, index)).toList();
    Sql.runStatements(connection, APPLY_SQL, step, 0);
    long timeoutNanos =
        Math.min(
            4 * (System.nanoTime() - startNanos) + HELPER_START_TIME.toNanos(),
            TimeUnit.SECONDS.toNanos(4));
    CompletableFuture.allOf(
            helpers.stream().map(Helper::hasCommitted).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, timeoutNanos, TimeUnit.NANOSECONDS)
        .join();
    if (helpers.stream().allMatch(helper -> helper.hasCommitted.getNow(false))) {
      return;
    }
    Sql.runStatements(connection, EXCLUDE_SQL, prefix);
    for (int index = 1; index < shareCount; index++) {
      Helper helper = helpers.get(index - 1);
      if (!(helper.hasApplied.get() && helper.hasCommitted.join())) {
        Sql.runStatements(connection, APPLY_SQL, step, index);
      }
    }
  }

  private Helper startHelper(String step, int shareIndex) {
    var helper = new Helper(new AtomicBoolean(), new CompletableFuture<>());
    executor.submitTask(
        connection -> {
          // A closed executor calls no handler.
          try {
            Sql.runStatements(connection, HELPER_SQL, step, shareIndex);
            helper.hasApplied.set(true);
            Sql.runStatements(connection, "COMMIT");
            return helper.hasCommitted.complete(true);
          } finally {
            helper.hasCommitted.complete(false);
          }
        },
        _ -> {},
        _ -> helper.hasCommitted.complete(false));
    return helper;
  }
}
