package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this origin's configuration file predates the removal of a replica, whose server can
 * since have been promoted for other use.
 *
 * @param publishedVersion the file's {@code published_version}
 * @param clusterHash that of the signing secret
 * @param clusterId the file's {@code cluster_id}
 * @param rowKey that of this cluster's member list
 */
public record ConfigurationCheck(
    long publishedVersion, long clusterHash, int clusterId, Key rowKey) {
  private static final String QUERY =
      Sql.wrapInTransaction(
          "SELECT encode(value, 'hex') AS member_list FROM fencecache.reserved_row WHERE ?::text || name = ?",
          "lock_timeout=1s");

  /** Creates the check of a cluster in the default region. */
  public ConfigurationCheck(long publishedVersion, long clusterHash, int clusterId) {
    this(publishedVersion, clusterHash, clusterId, Membership.ROW_KEY);
  }

  /** Throws if a later member list of this cluster lacks the replica {@code nodeId}. */
  void requireMember(Connection connection, String nodeId) throws SQLException {
    Membership membership = decodeLaterMembership(loadMemberList(connection));
    if (!membership.members().isEmpty() && membership.findMember(nodeId).isEmpty()) {
      throw new SQLException(
          ("node_id=%s was removed after this origin's configuration file with published_version=%d;"
                  + " update the origins' files and restart them")
              .formatted(nodeId, publishedVersion));
    }
  }

  private @Nullable String loadMemberList(Connection connection) throws SQLException {
    List<Row> rows =
        Sql.queryRows(connection, QUERY, Membership.RESERVED_PREFIX, rowKey.toString());
    return rows.isEmpty() ? null : rows.getFirst().getString("member_list");
  }

  /** Returns an empty membership unless this cluster published {@code hexValue} after the file. */
  private Membership decodeLaterMembership(@Nullable String hexValue) {
    if (hexValue == null) {
      return Membership.EMPTY;
    }
    byte[] value = HexFormat.of().parseHex(hexValue);
    try {
      MembershipRow row = MembershipCodec.decodeRow(value);
      return row.membership().version() > publishedVersion
              && row.clusterId() == clusterId
              && !row.isForeign(clusterHash)
          ? row.membership()
          : Membership.EMPTY;
    } catch (MalformedMessageException | IllegalArgumentException e) {
      // The origins ignore a malformed row, and only a serving origin can replace it.
      return Membership.EMPTY;
    }
  }
}
