package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * A transaction that only waits until the standbys in {@code synchronous_standby_names} have the
 * WAL before it. It holds no lock that another transaction needs.
 *
 * <p>The end of the wait proves nothing, so the senders' flush positions decide. PostgreSQL lets
 * {@code *} match a logical subscriber or a backup tool, which no failover can promote. Here such a
 * receiver counts only if the setting has its name.
 *
 * <p>After a physical restore of the primary, a standby can hold other WAL at the same positions,
 * and reports them as flushed. It connects once it has replayed its own WAL, and cannot replay the
 * primary's. So a standby counts once its replay position has risen on its current connection; see
 * {@link ReplayBaselines}. Thread-safe.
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

  /** A command repeats barriers that prove nothing for this long. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  // PostgreSQL waits only for a transaction that has written WAL, which setval always does.
  // Without the schema there is no wait, and only the flush positions decide. The transaction id
  // then still writes a commit record, which the standbys receive and replay.
  public static final String WRITE_QUERY =
      "SELECT pg_catalog.setval(pg_catalog.to_regclass('fencecache.replication_barrier'), 1),"
          + " pg_catalog.pg_current_xact_id()";

  private static final String CHECK_QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             current_setting('synchronous_standby_names') AS standby_names,
             pg_has_role('pg_read_all_stats', 'USAGE') AS is_visible,
             coalesce(array_agg(sender_id) FILTER (WHERE is_standby), '{}') AS standby_ids,
             coalesce(array_agg(replayed_lsn) FILTER (WHERE is_standby), '{}') AS replayed_lsns,
             coalesce(array_agg(sender_id) FILTER (WHERE is_standby AND has_flushed), '{}') AS flushed_ids,
             coalesce(array_agg(application_name) FILTER (WHERE has_flushed AND NOT is_standby), '{}') AS other_names
        FROM (SELECT concat(s.pid, '/', extract(epoch FROM a.backend_start)) AS sender_id, a.application_name,
                     a.datid IS NULL AND s.replay_lsn IS NOT NULL AS is_standby,
                     pg_wal_lsn_diff(s.replay_lsn, '0/0')::bigint AS replayed_lsn,
                     s.sync_priority > 0 AND pg_wal_lsn_diff(s.flush_lsn, '0/0') >= ? AS has_flushed
                FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a) sender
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

  private final ReplayBaselines baselines = new ReplayBaselines();

  /**
   * Waits for the replication of the round that returned {@code round}.
   *
   * @throws SQLException if the wait was canceled, or ran on another server
   */
  public Outcome awaitReplication(Connection connection, PrimaryStatus round) throws SQLException {
    Row row = runBarrier(connection, round);
    boolean hasNewStandby = recordPositions(connection, row);
    Outcome outcome = decodeOutcome(row, round);
    if (outcome == Outcome.UNPROVEN && hasNewStandby) {
      // That standby may have replayed all WAL, so its position rises only after a further write.
      outcome = decodeOutcome(runBarrier(connection, round), round);
    }
    for (int delayMillis = 1;
        outcome == Outcome.UNPROVEN && delayMillis <= MAX_RECHECK_DELAY_MILLIS;
        delayMillis *= 2) {
      outcome =
          decodeOutcome(
              Sql.queryRow(connection, RECHECK_SQL, delayMillis, round.flushedLsn()), round);
    }
    return outcome;
  }

  /**
   * The form of {@link #awaitReplication} for a command, which throws {@link
   * Sql#UNREPLICATED_STATE} unless it gets a proof in time.
   */
  public Outcome requireReplication(Connection connection, PrimaryStatus status)
      throws SQLException {
    if (!status.hasSynchronousStandbys()) {
      return Outcome.ASYNCHRONOUS;
    }
    long startNanos = System.nanoTime();
    do {
      Outcome outcome = awaitReplication(connection, status);
      if (outcome != Outcome.UNPROVEN) {
        return outcome;
      }
    } while (System.nanoTime() - startNanos < COMMAND_TIMEOUT.toNanos());
    throw new SQLException(Problem.REPLICATION_STALLED.getDescription(), Sql.UNREPLICATED_STATE);
  }

  /**
   * Lets the standbys show that they replay, without waiting for them. This precedes a transaction
   * whose table locks can delay their replay.
   */
  public void observeStandbys(Connection connection) throws SQLException {
    if (recordPositions(connection, Sql.queryRow(connection, RECHECK_SQL, 0, 0L))) {
      writeWal(connection);
    }
  }

  /** Makes each WAL sender send a message, and waits for no standby. */
  public static List<Row> writeWal(Connection connection) throws SQLException {
    return Sql.queryRows(connection, LOCAL_WRITE_SQL);
  }

  private static Row runBarrier(Connection connection, PrimaryStatus round) throws SQLException {
    return Sql.runReplicatedStatements(connection, BARRIER_SQL, round.flushedLsn())
        .getLast()
        .getFirst();
  }

  private Outcome decodeOutcome(Row row, PrimaryStatus round) throws SQLException {
    String setting = row.getString("standby_names");
    if (!row.getString("start_time").equals(round.startTime())) {
      throw new SQLException("the server was restarted or replaced after the round");
    } else if (setting.isEmpty() || !row.isTrue("is_visible")) {
      return Outcome.ASYNCHRONOUS;
    }
    var names = SynchronousStandbyNames.parseSetting(setting);
    long namedCount = row.getStrings("other_names").stream().filter(names::containsName).count();
    return countStandbys(row) + namedCount >= names.confirmationCount()
        ? Outcome.CONFIRMED
        : Outcome.UNPROVEN;
  }

  private boolean recordPositions(Connection connection, Row row) throws SQLException {
    return baselines.recordPositions(
        connection, row.getStrings("standby_ids"), row.getLongs("replayed_lsns"));
  }

  /** Returns how many standbys have flushed the round, and have replayed WAL of this server. */
  private int countStandbys(Row row) {
    List<String> senderIds = row.getStrings("standby_ids");
    List<String> flushedIds = row.getStrings("flushed_ids");
    long[] replayedLsns = row.getLongs("replayed_lsns");
    int standbyCount = 0;
    for (int index = 0; index < replayedLsns.length; index++) {
      String senderId = senderIds.get(index);
      if (baselines.hasAdvanced(senderId, replayedLsns[index]) && flushedIds.contains(senderId)) {
        standbyCount++;
      }
    }
    return standbyCount;
  }
}
