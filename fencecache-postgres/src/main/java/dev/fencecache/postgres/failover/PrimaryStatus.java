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
 * @param term null if the schema could not be read
 * @param storedSuccessor the one that an origin has stored in the server, even if its term is lower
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
    @Nullable Term term,
    Successor storedSuccessor,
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
             %s AS database_identity, term_base, known_term, term_start_micros, successor_term, successor_id,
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
          "fencecache.get_system_id()",
          "fencecache.get_database_identity()",
          WalStreams.SENDER_QUERY,
          "fencecache.history");

  private static final String QUERY_WITHOUT_SCHEMA =
      QUERY_TEMPLATE.formatted(
          "(pg_control_system()).system_identifier",
          "NULL::text",
          WalStreams.SENDER_QUERY,
          """
          (SELECT NULL::timestamptz AS confirmed_server_started_at, NULL::timestamptz AS confirmed_at,
                  NULL::text AS failover_mode, 0::bigint AS term_base, 0::bigint AS successor_term,
                  0::bigint AS known_term, 0::bigint AS term_start_micros, ''::text AS successor_id) history""");

  /** Returns the status of a writable server, without a confirmation, a term and a mode. */
  public static PrimaryStatus fetchWithoutSchema(Connection connection) throws SQLException {
    return decodeRow(Sql.queryInTransaction(connection, QUERY_WITHOUT_SCHEMA).getFirst());
  }

  public static PrimaryStatus decodeRow(Row row) {
    long timeline = Long.parseLong(row.getString("timeline"), 16);
    String databaseIdentity = row.findString("database_identity");
    return new PrimaryStatus(
        row.getString("start_time"),
        row.getLong("system_identifier"),
        timeline,
        row.getString("confirmation_time"),
        databaseIdentity == null
            ? null
            : new Term(
                databaseIdentity,
                row.getLong("term_base") + timeline,
                row.getLong("known_term"),
                row.getLong("term_start_micros")),
        new Successor(row.getString("successor_id"), row.getLong("successor_term")),
        FailoverMode.decodeMode(row.findString("failover_mode")),
        row.isTrue("has_synchronous_standbys"),
        row.getLong("lsn"),
        Set.copyOf(row.getStrings("sender_ids")),
        row.isTrue("is_read_only"));
  }
}
