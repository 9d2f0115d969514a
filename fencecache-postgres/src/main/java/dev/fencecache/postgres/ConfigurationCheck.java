package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.postgres.failover.Exclusion;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this origin's configuration file predates the addition or removal of a replica. An
 * added candidate's origin confirms its promotion, so an origin that does not watch it must not
 * serve. A removed replica's server can be promoted for other use.
 *
 * @param publishedVersion the file's {@code published_version}
 * @param clusterHash that of the signing secret
 * @param clusterId the file's {@code cluster_id}
 * @param isFallbackOrigin whether this origin has no instance of its own
 */
public record ConfigurationCheck(
    long publishedVersion, long clusterHash, int clusterId, boolean isFallbackOrigin) {
  private static final String QUERY =
      Sql.wrapInTransaction(
          """
          SELECT promotable_ids, encode(value, 'hex') AS member_list
            FROM fencecache.history LEFT JOIN fencecache.reserved_row ON ?::text || name = ?
          """,
          "lock_timeout=1s");

  public ConfigurationCheck(long publishedVersion, long clusterHash, int clusterId) {
    this(publishedVersion, clusterHash, clusterId, false);
  }

  ConfigurationCheck withFallbackOrigin() {
    return new ConfigurationCheck(publishedVersion, clusterHash, clusterId, true);
  }

  /**
   * Returns the stored ids of the promotable instances, which this origin may replace with its own.
   *
   * @throws SQLException if a later member list of this cluster has one that {@code instances}
   *     lacks
   */
  List<String> loadReplaceableIds(Connection connection, List<Instance> instances)
      throws SQLException {
    Row row = loadRow(connection);
    List<String> storedIds = row.getStrings("promotable_ids");
    Membership membership = decodeLaterMembership(row.findString("member_list"));
    Set<String> missingIds = new TreeSet<>(storedIds);
    missingIds.removeIf(nodeId -> membership.findMember(nodeId).isEmpty());
    instances.forEach(instance -> missingIds.remove(instance.nodeId()));
    if (!missingIds.isEmpty()) {
      throw new SQLException(
          ("this origin's configuration file with published_version=%d lacks the failover candidates=%s;"
                  + " update its files and restart it")
              .formatted(publishedVersion, missingIds));
    }
    if (isFallbackOrigin) {
      requirePromotable(connection, storedIds, instances);
    }
    return storedIds;
  }

  /**
   * No version shows which file has the later {@code unpromotable_replicas}. The fallback origin
   * takes over when a candidate is cut off, so it leaves that change to the primary's own origin.
   */
  private static void requirePromotable(
      Connection connection, List<String> storedIds, List<Instance> instances) throws SQLException {
    List<Exclusion> exclusions = Exclusion.loadAll(connection);
    for (Instance instance : instances) {
      String nodeId = instance.nodeId();
      if (instance.kind() == Instance.Kind.UNPROMOTABLE
          && storedIds.contains(nodeId)
          && exclusions.stream().noneMatch(exclusion -> exclusion.nodeId().equals(nodeId))) {
        throw new SQLException(
            ("the failover candidate node_id=%1$s is unpromotable in the fallback origin's file; restart"
                    + " the origin with the older file, or if %1$s is not the primary run"
                    + " \"fencecache postgres exclude %1$s\"")
                .formatted(nodeId));
      }
    }
  }

  /** Throws if a later member list of this cluster lacks the replica {@code nodeId}. */
  void requireMember(Connection connection, String nodeId) throws SQLException {
    Membership membership = decodeLaterMembership(loadRow(connection).findString("member_list"));
    if (!membership.members().isEmpty() && membership.findMember(nodeId).isEmpty()) {
      throw new SQLException(
          ("node_id=%s was removed after this origin's configuration file with published_version=%d;"
                  + " update the origins' files and restart them")
              .formatted(nodeId, publishedVersion));
    }
  }

  private static Row loadRow(Connection connection) throws SQLException {
    return Sql.queryRow(
        connection, QUERY, Membership.RESERVED_PREFIX, Membership.ROW_KEY.toString());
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
