package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The end of the WAL that a primary has flushed.
 *
 * @param startTime the primary's {@link ServerStatus#startTime}
 */
public record WalPosition(String startTime, long timeline, long lsn) {
  public static final WalPosition NONE = new WalPosition("", 0, 0);

  /** Yields the row for {@link #decodeRow}. */
  public static final String QUERY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text AS start_time,
             left(pg_walfile_name(lsn), 8) AS timeline, lsn - '0/0' AS lsn
        FROM pg_current_wal_flush_lsn() lsn
      """;

  static WalPosition fetch(Connection connection) throws SQLException {
    return decodeRow(Sql.queryRow(connection, QUERY));
  }

  public static WalPosition decodeRow(Row row) {
    return new WalPosition(
        row.getString("start_time"),
        Long.parseLong(row.getString("timeline"), 16),
        row.getLong("lsn"));
  }
}
