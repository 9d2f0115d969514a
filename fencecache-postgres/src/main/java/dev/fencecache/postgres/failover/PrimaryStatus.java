package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a writable server with the current schema says about itself.
 *
 * @param startTime see {@link ServerStatus}
 * @param confirmationTime that of the last {@code confirm_primary()} since the server started, or
 *     empty
 * @param lineageId changes at each {@code confirm_primary()} and reinstallation. A restart keeps
 *     it, and physical copies inherit it.
 * @param mode null if nobody has chosen
 * @param hasSynchronousStandbys whether {@code synchronous_standby_names} is set
 * @param flushedLsn follows every commit that was visible before the query, unless that was
 *     asynchronous and no round has followed it
 * @param senderIds see {@link WalStreams}; not read, and empty, if {@code hasSynchronousStandbys}
 * @param isReadOnly whether {@code default_transaction_read_only} is on in the session
 */
public record PrimaryStatus(
    String startTime,
    long systemId,
    long timeline,
    String confirmationTime,
    String lineageId,
    @Nullable FailoverMode mode,
    boolean hasSynchronousStandbys,
    long flushedLsn,
    Set<String> senderIds,
    boolean isReadOnly) {
  private static final String QUERY_TEMPLATE =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             %s AS system_identifier, left(pg_walfile_name(lsn), 8) AS timeline,
             CASE WHEN confirmed_server_started_at = pg_postmaster_start_time()
                  THEN extract(epoch FROM confirmed_at)::text ELSE '' END AS confirmation_time,
             concat(history.tableoid, '/', extract(epoch FROM confirmed_at)) AS lineage_id,
             failover_mode, current_setting('synchronous_standby_names') <> '' AS has_synchronous_standbys,
             pg_wal_lsn_diff(lsn, '0/0') AS lsn,
             CASE WHEN current_setting('synchronous_standby_names') = ''
                  THEN (SELECT sender_ids FROM (%s) senders) ELSE '{}' END AS sender_ids,
             current_setting('transaction_read_only')::boolean AS is_read_only
        FROM %s, pg_current_wal_flush_lsn() lsn
      """;

  /** Yields the row for {@link #decodeRow}. */
  public static final String QUERY =
      QUERY_TEMPLATE.formatted(
          "fencecache.get_system_id()", WalStreams.SENDER_QUERY, "fencecache.history");

  private static final String QUERY_WITHOUT_SCHEMA =
      QUERY_TEMPLATE.formatted(
          "(pg_control_system()).system_identifier",
          WalStreams.SENDER_QUERY,
          """
          (SELECT NULL::timestamptz AS confirmed_server_started_at, NULL::timestamptz AS confirmed_at,
                  NULL::text AS failover_mode, NULL::oid AS tableoid) history""");

  /** Returns the status of a writable server, without a confirmation and a mode. */
  public static PrimaryStatus fetchWithoutSchema(Connection connection) throws SQLException {
    return decodeRow(Sql.queryInTransaction(connection, QUERY_WITHOUT_SCHEMA).getFirst());
  }

  public static PrimaryStatus decodeRow(Row row) {
    return new PrimaryStatus(
        row.getString("start_time"),
        row.getLong("system_identifier"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getString("confirmation_time"),
        row.getString("lineage_id"),
        FailoverMode.decodeMode(row.findString("failover_mode")),
        row.isTrue("has_synchronous_standbys"),
        row.getLong("lsn"),
        Set.copyOf(row.getStrings("sender_ids")),
        row.isTrue("is_read_only"));
  }

  /** Returns an id that changes when the server restarts or an operator confirms it. */
  String getTermId() {
    return startTime + "/" + confirmationTime;
  }

  /** An id that a restart keeps and a promotion changes. */
  record TimelineId(long systemId, long timeline) {}

  TimelineId getTimelineId() {
    return new TimelineId(systemId, timeline);
  }

  /** Distinguishes a timeline from one that reuses its number after a confirmation. */
  record BranchId(TimelineId timelineId, String lineageId) {}

  BranchId getBranchId() {
    return new BranchId(getTimelineId(), lineageId);
  }
}
