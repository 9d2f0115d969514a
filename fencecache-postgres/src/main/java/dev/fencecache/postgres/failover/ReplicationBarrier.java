package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A transaction that only waits until the standbys in {@code synchronous_standby_names} have the
 * WAL before it. It holds no lock that another transaction needs.
 */
public final class ReplicationBarrier {
  /** The result of a wait that was not canceled. */
  public enum Outcome {
    /** The synchronous standbys have flushed the WAL. */
    CONFIRMED,
    /** {@code synchronous_standby_names} is empty, which also ends a wait without a warning. */
    ASYNCHRONOUS,
    /** The setting changed or the standby left before the check. Another barrier will tell. */
    UNPROVEN
  }

  // PostgreSQL waits only for a transaction that has written WAL, which setval always does.
  private static final String SQL =
      Sql.wrapInTransaction(
              "SELECT setval('fencecache.replication_barrier', 1)",
              "synchronous_commit=on",
              "client_min_messages=warning",
              "lock_timeout=1s")
          + ";"
          + Sql.wrapInTransaction(
              """
              SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
                     current_setting('synchronous_standby_names') = '' AS is_asynchronous,
                     EXISTS (SELECT FROM pg_stat_get_wal_senders()
                              WHERE state IS NULL  -- The role lacks pg_read_all_stats.
                                 OR (sync_priority > 0 AND pg_wal_lsn_diff(flush_lsn, '0/0') >= ?)) AS is_flushed
              """);

  private ReplicationBarrier() {}

  /**
   * Waits for the replication of the round that returned {@code round}.
   *
   * @throws SQLException if the wait was canceled, or ran on another server
   */
  public static Outcome awaitReplication(Connection connection, PrimaryStatus round)
      throws SQLException {
    Row row = Sql.runReplicatedStatements(connection, SQL, round.flushedLsn()).getLast().getFirst();
    if (!row.getString("start_time").equals(round.startTime())) {
      throw new SQLException("the server was restarted or replaced after the round");
    } else if (row.isTrue("is_asynchronous")) {
      return Outcome.ASYNCHRONOUS;
    }
    return row.isTrue("is_flushed") ? Outcome.CONFIRMED : Outcome.UNPROVEN;
  }
}
