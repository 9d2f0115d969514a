package dev.fencecache.core.cluster;

/**
 * The value of {@link Membership#ROW_KEY}. In a backup it has no members.
 *
 * @param clusterHash identifies the signing secret of the cluster that published the row
 * @param clusterId that cluster's {@code cluster_id}
 */
public record MembershipRow(
    Membership membership, ReadPolicy readPolicy, long clusterHash, int clusterId) {
  /** The hash of an unknown cluster. It matches every other. */
  public static final long ANY_CLUSTER = 0;

  /** Stands for an absent row. */
  public static final MembershipRow EMPTY =
      new MembershipRow(Membership.EMPTY, ReadPolicy.CACHE_ALL);

  /** Creates a row whose publisher is unknown. */
  public MembershipRow(Membership membership, ReadPolicy readPolicy) {
    this(membership, readPolicy, ANY_CLUSTER, 0);
  }

  /** Returns whether a cluster without {@code ownClusterHash} published the row. */
  public boolean isForeign(long ownClusterHash) {
    return clusterHash != ownClusterHash
        && clusterHash != ANY_CLUSTER
        && ownClusterHash != ANY_CLUSTER;
  }
}
