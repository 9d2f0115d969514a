package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A transaction that only waits until the standbys in {@code synchronous_standby_names} have the
 * WAL before it. It holds no lock that another transaction needs.
 *
 * <p>The end of the wait proves nothing, so the senders' flush positions decide. PostgreSQL lets
 * {@code *} match a logical subscriber or a backup tool, which no failover can promote. Here such a
 * receiver counts only if the setting has its name.
 */
public final class ReplicationBarrier {
  /** The result of a wait that was not canceled. */
  public enum Outcome {
    /** The synchronous standbys have flushed the WAL. */
    CONFIRMED,
    /** {@code synchronous_standby_names} is empty, or the role cannot see the flush positions. */
    ASYNCHRONOUS,
    /** Too few standbys show the WAL as flushed. Another barrier will tell. */
    UNPROVEN
  }

  /** A standby that another receiver has overtaken gets delays of 1, 2, 4 ms and so on to this. */
  private static final int MAX_RECHECK_DELAY_MILLIS = 64;

  // PostgreSQL waits only for a transaction that has written WAL, which setval always does.
  private static final String WRITE_QUERY = "SELECT setval('fencecache.replication_barrier', 1)";
  private static final String CHECK_QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             current_setting('synchronous_standby_names') AS standby_names,
             pg_has_role('pg_read_all_stats', 'USAGE') AS is_visible,
             count(*) FILTER (WHERE is_standby) AS standby_count,
             coalesce(array_agg(application_name) FILTER (WHERE NOT is_standby), '{}') AS other_names
        FROM (SELECT a.application_name, a.datid IS NULL AND s.replay_lsn IS NOT NULL AS is_standby
                FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
               WHERE s.sync_priority > 0 AND pg_wal_lsn_diff(s.flush_lsn, '0/0') >= ?) flushed
      """;
  private static final String BARRIER_SQL =
      Sql.wrapInTransaction(
              WRITE_QUERY,
              "synchronous_commit=on",
              "client_min_messages=warning",
              "lock_timeout=1s")
          + ";"
          + Sql.wrapInTransaction(CHECK_QUERY);
  private static final String RECHECK_SQL =
      Sql.wrapInTransaction("SELECT pg_sleep(? / 1000.0);" + CHECK_QUERY);
  private static final String LOCAL_WRITE_SQL =
      Sql.wrapInTransaction(WRITE_QUERY, "synchronous_commit=local", "lock_timeout=1s");

  private ReplicationBarrier() {}

  /**
   * Waits for the replication of the round that returned {@code round}.
   *
   * @throws SQLException if the wait was canceled, or ran on another server
   */
  public static Outcome awaitReplication(Connection connection, PrimaryStatus round)
      throws SQLException {
    List<List<Row>> results =
        Sql.runReplicatedStatements(connection, BARRIER_SQL, round.flushedLsn());
    Outcome outcome = decodeOutcome(results.getLast().getFirst(), round);
    for (int delayMillis = 1;
        outcome == Outcome.UNPROVEN && delayMillis <= MAX_RECHECK_DELAY_MILLIS;
        delayMillis *= 2) {
      outcome =
          decodeOutcome(
              Sql.queryRow(connection, RECHECK_SQL, delayMillis, round.flushedLsn()), round);
    }
    return outcome;
  }

  /** Makes each WAL sender send a message, and waits for no standby. */
  public static List<Row> writeWal(Connection connection) throws SQLException {
    return Sql.queryRows(connection, LOCAL_WRITE_SQL);
  }

  private static Outcome decodeOutcome(Row row, PrimaryStatus round) throws SQLException {
    String setting = row.getString("standby_names");
    if (!row.getString("start_time").equals(round.startTime())) {
      throw new SQLException("the server was restarted or replaced after the round");
    } else if (setting.isEmpty() || !row.isTrue("is_visible")) {
      return Outcome.ASYNCHRONOUS;
    }
    var names = SynchronousStandbyNames.parseSetting(setting);
    long namedCount = row.getStrings("other_names").stream().filter(names::containsName).count();
    return row.getLong("standby_count") + namedCount >= names.confirmationCount()
        ? Outcome.CONFIRMED
        : Outcome.UNPROVEN;
  }
}
