package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * What one PostgreSQL server says about its role. The query needs no schema and takes no lock.
 *
 * @param timeline the timeline that it writes, receives or replays; each promotion starts a higher
 *     one
 * @param startTime differs after each restart
 * @param systemId is the same for all physical copies, whose timelines alone are comparable
 * @param isInstalled whether the database has the schema {@code fencecache}
 * @param isStreaming whether it is a standby that receives WAL
 * @param standbyCount how many standbys stream directly from it
 */
public record ServerStatus(
    boolean isStandby,
    long timeline,
    String startTime,
    long systemId,
    boolean isInstalled,
    boolean isStreaming,
    long standbyCount) {
  // A standby's control file shows a new timeline only after a page has been written.
  // A logical sender has a database. Backup tools report no replay position, but without
  // pg_read_all_stats only their names are visible.
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT is_standby, extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
                 (pg_control_system()).system_identifier,
                 CASE WHEN is_standby
                      THEN to_hex(greatest((pg_control_recovery()).min_recovery_end_timeline,
                                           (pg_control_checkpoint()).timeline_id, received_tli))
                      ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline,
                 EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                          WHERE nspname = 'fencecache' AND relname = 'history') AS is_installed,
                 receiver.pid IS NOT NULL AS is_streaming,
                 (SELECT count(*) FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
                   WHERE a.datid IS NULL
                     AND (s.replay_lsn IS NOT NULL OR (s.state IS NULL AND a.application_name
                            NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal')))
                 ) AS standby_count
            FROM pg_is_in_recovery() is_standby LEFT JOIN pg_stat_wal_receiver receiver ON is_standby
          """);

  public static ServerStatus fetch(Connection connection) throws SQLException {
    Row row = Sql.queryRow(connection, QUERY);
    return new ServerStatus(
        row.isTrue("is_standby"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getString("start_time"),
        row.getLong("system_identifier"),
        row.isTrue("is_installed"),
        row.isTrue("is_streaming"),
        row.getLong("standby_count"));
  }

  /** Returns whether a promotion has happened after the one that began {@code primary}. */
  boolean hasLaterTimeline(PrimaryStatus primary) {
    return systemId == primary.systemId() && timeline > primary.timeline();
  }
}
