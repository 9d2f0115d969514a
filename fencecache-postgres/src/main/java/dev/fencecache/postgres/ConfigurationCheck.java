package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.postgres.failover.ReplicaList;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Detects that a configuration file predates the addition or removal of a replica. A removed
 * replica's server can since have been promoted for other use.
 *
 * @param publishedVersion the file's {@code published_version}
 * @param clusterHash that of the signing secret
 * @param clusterId the file's {@code cluster_id}
 * @param rowKey that of this cluster's member list
 * @param primaryGroupIds the origins that are no replica. A member list gives a drained replica
 *     their role.
 */
public record ConfigurationCheck(
    long publishedVersion,
    long clusterHash,
    int clusterId,
    Key rowKey,
    Set<String> primaryGroupIds) {
  private static final String QUERY =
      Sql.wrapInTransaction(
          "SELECT encode(value, 'hex') AS member_list FROM fencecache.reserved_row WHERE ?::text || name = ?",
          "lock_timeout=100ms");

  /** Creates the check of a cluster in the default region, with the conventional ids. */
  public ConfigurationCheck(long publishedVersion, long clusterHash, int clusterId) {
    this(
        publishedVersion,
        clusterHash,
        clusterId,
        Membership.ROW_KEY,
        Set.of("primary-1", "primary-2"));
  }

  /** Returns the replicas of {@code membership}, unless the file is at least as new. */
  Optional<ReplicaList> findLaterReplicas(Membership membership) {
    if (membership.version() <= publishedVersion || membership.members().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new ReplicaList(
            membership.version(),
            membership.members().stream()
                .filter(
                    member ->
                        member.role() == Role.REPLICA
                            || (member.role() == Role.PRIMARY_GROUP
                                && !primaryGroupIds.contains(member.id())))
                .map(Member::id)
                .collect(Collectors.toUnmodifiableSet())));
  }

  /** Like {@link #findLaterReplicas}, for the list of this cluster that the server holds. */
  Optional<ReplicaList> loadLaterReplicas(Connection connection) throws SQLException {
    List<Row> rows =
        Sql.queryRows(connection, QUERY, Membership.RESERVED_PREFIX, rowKey.toString());
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    byte[] value = HexFormat.of().parseHex(rows.getFirst().getString("member_list"));
    try {
      MembershipRow row = MembershipCodec.decodeRow(value);
      return row.clusterId() == clusterId && !row.isForeign(clusterHash)
          ? findLaterReplicas(row.membership())
          : Optional.empty();
    } catch (MalformedMessageException | IllegalArgumentException e) {
      // The origins ignore a malformed row, and only a serving origin can replace it.
      return Optional.empty();
    }
  }
}
