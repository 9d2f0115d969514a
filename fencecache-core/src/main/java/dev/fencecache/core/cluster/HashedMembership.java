package dev.fencecache.core.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.codec.MembershipCodec;

/**
 * A membership with the hash that names it in probes. Its version cannot, since a restore lowers
 * that and every configuration file has version 0.
 */
public record HashedMembership(long hash, Membership membership) {
  /** The hash in a message whose sender does not follow the primary's membership. */
  public static final long NO_HASH = 0;

  public static final HashedMembership EMPTY = of(Membership.EMPTY);

  public static HashedMembership of(Membership membership) {
    long hash = Hashing.komihash5_0().hashBytesToLong(MembershipCodec.encodeMembership(membership));
    return new HashedMembership(hash | 1, membership);
  }
}
