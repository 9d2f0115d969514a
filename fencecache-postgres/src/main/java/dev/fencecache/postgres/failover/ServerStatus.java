package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * What one PostgreSQL server says about its role. The query needs no schema and takes no lock.
 *
 * @param timeline the timeline that it writes, receives or replays; each promotion starts a higher
 *     one
 * @param startTime differs after each restart
 * @param systemId is the same for all physical copies, whose timelines alone are comparable
 * @param isInstalled whether the database has the schema {@code fencecache}
 */
public record ServerStatus(
    boolean isStandby,
    long timeline,
    String startTime,
    long systemId,
    boolean isInstalled,
    WalStreams streams) {
  // A standby's control file shows a new timeline only after a page has been written.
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
                          WHERE nspname = 'fencecache' AND relname = 'history') AS is_installed
            FROM pg_is_in_recovery() is_standby LEFT JOIN pg_stat_wal_receiver receiver ON is_standby;
          """
              + WalStreams.SENDER_QUERY
              + ";"
              + WalStreams.RECEIVER_QUERY);

  public static ServerStatus fetch(Connection connection) throws SQLException {
    List<List<Row>> results = Sql.runStatements(connection, QUERY).reversed();
    Row row = results.get(2).getFirst();
    return new ServerStatus(
        row.isTrue("is_standby"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getString("start_time"),
        row.getLong("system_identifier"),
        row.isTrue("is_installed"),
        WalStreams.decodeRows(results.get(1).getFirst(), results.get(0).getFirst()));
  }

  /** Returns whether it is a standby that receives WAL. */
  public boolean isStreaming() {
    return streams.receiver() != null;
  }

  /** Returns how many standbys stream directly from it. */
  public int getStandbyCount() {
    return streams.senderIds().size();
  }

  /** Returns whether a promotion has happened after the one that began {@code primary}. */
  boolean hasLaterTimeline(PrimaryStatus primary) {
    return systemId == primary.systemId() && timeline > primary.timeline();
  }
}
