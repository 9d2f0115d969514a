package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the locks of origins that were stopped or paused in a transaction. PostgreSQL has no
 * timeout for a wait for the synchronous standbys, or for the rest of a pipeline of statements. An
 * origin that still runs takes either interruption as a failure of its attempt. Confined to the
 * event loop.
 */
final class SessionCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionCleaner.class);

  /** A running origin has canceled its own wait by then. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(Sql.REPLICATION_TIMEOUT_SECONDS + 1);

  // A transaction that has locked a row has an id. A backend ignores a cancellation while it reads.
  private static final String INTERRUPT_SQL =
      Sql.wrapInTransaction(
          """
          SELECT pid, wait_event,
                 CASE wait_event WHEN 'SyncRep' THEN pg_cancel_backend(pid) ELSE pg_terminate_backend(pid) END
            FROM pg_stat_get_activity(NULL)
           WHERE wait_event IN ('SyncRep', 'ClientRead') AND backend_xid IS NOT NULL
             AND state_change < now() - ? * interval '1 ms' AND starts_with(application_name, ?)
             AND datid = fencecache.get_database_id() AND pg_get_userbyid(usesysid) = session_user
             AND pid = ANY (ARRAY(SELECT pid FROM pg_locks
                                   WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (%s, 2)))
          """
              .formatted(Sql.MARKER_LOCK_KEYS));

  private final SqlExecutor executor;
  private boolean isRunning;

  SessionCleaner(SqlExecutor executor) {
    this.executor = executor;
  }

  void startCleanup() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    executor.submitTask(
        connection -> interruptSessions(connection, MAX_WAIT),
        rows -> {
          isRunning = false;
          for (Row row : rows) {
            LOGGER.warn(
                "Interrupted an origin's session with pid={} in wait_event={}",
                row.getLong("pid"),
                row.getString("wait_event"));
          }
        },
        exception -> {
          isRunning = false;
          LOGGER.debug("The search for abandoned sessions failed", exception);
        });
  }

  /** Returns a row for each origin's session that had waited for longer than {@code maxWait}. */
  static List<Row> interruptSessions(Connection connection, Duration maxWait) throws SQLException {
    return Sql.queryRows(connection, INTERRUPT_SQL, maxWait.toMillis(), JdbcUrl.ORIGIN_NAME);
  }
}
