package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.FailoverMachine.Decision;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores in a writable server whether the origin refuses it because of another one. The server
 * cannot see that itself, and {@code fencecache.read_values} would serve its rows to the
 * applications that the refusal sends there. Confined to the event loop.
 */
public final class RefusalRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalRecorder.class);
  private static final Set<Problem> PROMOTION_PROBLEMS =
      EnumSet.of(Problem.SECOND_PRIMARY, Problem.REPLACED, Problem.LATER_TIMELINE);

  // It writes nothing if the row already has the decision.
  private static final String STORE_SQL =
      Sql.wrapInTransaction(
          """
          UPDATE fencecache.history SET refused_stamp = stamp
            FROM (SELECT CASE WHEN ? THEN fencecache.get_timeline_stamp() END AS stamp) decision
           WHERE refused_stamp IS DISTINCT FROM stamp""",
          "synchronous_commit=local",
          "lock_timeout=1s");

  private final SqlExecutor executor;

  /** Whether the last stored decision was a refusal; null if the row may have another. */
  private @Nullable Boolean storedRefusal;

  private boolean isRunning;

  public RefusalRecorder(SqlExecutor executor) {
    this.executor = executor;
  }

  /** Makes the next decision be stored again, because other origins write the row too. */
  public void forgetStoredDecision() {
    storedRefusal = null;
  }

  /** Stores {@code decision}, unless it is stored or says nothing about other servers. */
  public void recordDecision(Decision decision) {
    boolean isRefused = PROMOTION_PROBLEMS.contains(decision.problem());
    if (decision.state() == State.DISCONNECTED) {
      // The server can return as a restored copy.
      forgetStoredDecision();
    }
    if (isRunning
        || !(isRefused || decision.state() == State.PRIMARY)
        || Boolean.valueOf(isRefused).equals(storedRefusal)) {
      return;
    }
    isRunning = true;
    executor.submitTask(
        connection -> Sql.runStatements(connection, STORE_SQL, isRefused),
        _ -> {
          isRunning = false;
          storedRefusal = isRefused;
        },
        exception -> {
          isRunning = false;
          forgetStoredDecision();
          LOGGER.debug("Storing is_refused={} failed", isRefused, exception);
        });
  }
}
