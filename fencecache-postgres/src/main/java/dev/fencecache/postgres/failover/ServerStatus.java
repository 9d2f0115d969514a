package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * What one PostgreSQL server says about its role.
 *
 * @param timeline the timeline that it writes, receives or replays; each promotion starts a higher
 *     one
 * @param startTime differs after each restart
 * @param systemId is the same for all physical copies, whose timelines alone are comparable
 * @param flushedLsn a promotion of the standby keeps the WAL before it
 */
public record ServerStatus(
    boolean isStandby, long timeline, String startTime, long systemId, long flushedLsn) {
  // A standby refuses SERIALIZABLE, which can be the role's default. Its control file shows a new
  // timeline only after a page has been written. The receiver's fields need pg_read_all_stats.
  private static final String QUERY =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SELECT is_standby, extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             (pg_control_system()).system_identifier,
             CASE WHEN is_standby
                  THEN to_hex(greatest((pg_control_recovery()).min_recovery_end_timeline,
                                       (pg_control_checkpoint()).timeline_id, received_tli))
                  ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline,
             greatest(CASE WHEN pid IS NOT NULL THEN coalesce(flushed_lsn, pg_last_wal_receive_lsn()) END,
                      pg_last_wal_replay_lsn(), '0/0') - '0/0' AS flushed_lsn
        FROM pg_is_in_recovery() is_standby LEFT JOIN pg_stat_wal_receiver ON is_standby;
      COMMIT
      """;

  public static ServerStatus fetch(Connection connection) throws SQLException {
    Row row = Sql.queryRow(connection, QUERY);
    return new ServerStatus(
        row.isTrue("is_standby"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getString("start_time"),
        row.getLong("system_identifier"),
        row.getLong("flushed_lsn"));
  }

  /** Returns the timeline on which the server accepts writes, or 0 for a standby. */
  public long getWritableTimeline() {
    return isStandby ? 0 : timeline;
  }

  /** Returns whether the server can have writes that a primary on {@code primaryTimeline} lacks. */
  boolean isPromotedFrom(long primaryTimeline) {
    return timeline > primaryTimeline || (timeline == primaryTimeline && !isStandby);
  }

  boolean hasFlushed(WalPosition position) {
    return isStandby && timeline == position.timeline() && flushedLsn >= position.lsn();
  }

  ServerStatus withWritableTimeline(long newTimeline) {
    return new ServerStatus(false, newTimeline, startTime, systemId, flushedLsn);
  }

  boolean isSuccessorOf(ServerStatus primary) {
    return !primary.isStandby
        && systemId == primary.systemId
        && !startTime.equals(primary.startTime)
        && isPromotedFrom(primary.timeline);
  }
}
