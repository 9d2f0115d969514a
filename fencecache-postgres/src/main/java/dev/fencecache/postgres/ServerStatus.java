package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * What one PostgreSQL server says about its role.
 *
 * @param timeline the timeline on which it accepts writes, or 0 for a standby; each promotion
 *     starts a higher one
 * @param isDirect whether the URL is the server's own address, with no proxy or address translation
 */
record ServerStatus(long timeline, boolean isDirect) {
  // A standby refuses SERIALIZABLE, which can be the role's default.
  private static final String QUERY =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SELECT CASE WHEN pg_is_in_recovery() THEN '0'
                  ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline,
             host(inet_server_addr()) AS address, inet_server_port() AS port;
      COMMIT
      """;

  static ServerStatus fetch(Connection connection, JdbcUrl url) throws SQLException {
    Row row = Sql.queryRow(connection, QUERY);
    return new ServerStatus(
        Long.parseLong(row.getString("timeline"), 16),
        !row.isNull("address")
            && row.getLong("port") == url.getPort()
            && resolvesTo(url.getHost(), row.getString("address")));
  }

  boolean isStandby() {
    return timeline == 0;
  }

  private static boolean resolvesTo(String host, String address) {
    try {
      return List.of(InetAddress.getAllByName(host)).contains(InetAddress.getAllByName(address)[0]);
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
