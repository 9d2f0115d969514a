package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a writable server with the current schema says about itself.
 *
 * @param startTime see {@link ServerStatus}
 * @param confirmationTime that of the last {@code confirm_primary()} since the server started, or
 *     empty
 * @param mode null if nobody has chosen
 * @param hasSynchronousStandbys whether {@code synchronous_standby_names} is set
 * @param flushedLsn follows every commit that was visible before the query, unless that was
 *     asynchronous and no round has followed it
 * @param senderIds see {@link WalStreams}; not read, and empty, if {@code hasSynchronousStandbys}
 */
public record PrimaryStatus(
    String startTime,
    long systemId,
    long timeline,
    String confirmationTime,
    @Nullable FailoverMode mode,
    boolean hasSynchronousStandbys,
    long flushedLsn,
    Set<String> senderIds) {
  /** Yields the row for {@link #decodeRow}. */
  public static final String QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             fencecache.get_system_id() AS system_identifier, left(pg_walfile_name(lsn), 8) AS timeline,
             CASE WHEN confirmed_server_started_at = pg_postmaster_start_time()
                  THEN extract(epoch FROM confirmed_at)::text ELSE '' END AS confirmation_time,
             failover_mode, current_setting('synchronous_standby_names') <> '' AS has_synchronous_standbys,
             pg_wal_lsn_diff(lsn, '0/0') AS lsn,
             CASE WHEN current_setting('synchronous_standby_names') = ''
                  THEN (SELECT sender_ids FROM (%s) senders) ELSE '{}' END AS sender_ids
        FROM fencecache.history, pg_current_wal_flush_lsn() lsn
      """
          .formatted(WalStreams.SENDER_QUERY);

  public static PrimaryStatus decodeRow(Row row) {
    return new PrimaryStatus(
        row.getString("start_time"),
        row.getLong("system_identifier"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getString("confirmation_time"),
        FailoverMode.decodeMode(row.findString("failover_mode")),
        row.isTrue("has_synchronous_standbys"),
        row.getLong("lsn"),
        Set.copyOf(row.getStrings("sender_ids")));
  }

  /** Returns an id that changes when the server restarts or an operator confirms it. */
  String getTermId() {
    return startTime + "/" + confirmationTime;
  }
}
