package dev.fencecache.core.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.codec.MembershipCodec;

/**
 * The primary's membership and read policy, with the hash that names both in probes. The
 * membership's version cannot name them, since a restore lowers it and every configuration file has
 * version 0.
 *
 * @param jsonValues whether the database makes every row's value a JSON text
 */
public record SharedSettings(
    long hash, Membership membership, ReadPolicy readPolicy, boolean jsonValues) {
  /** The hash in a message whose sender does not follow the primary's settings. */
  public static final long NO_HASH = 0;

  public static final SharedSettings EMPTY = of(Membership.EMPTY, ReadPolicy.CACHE_ALL);

  public static SharedSettings of(Membership membership, ReadPolicy readPolicy) {
    return of(membership, readPolicy, /* jsonValues= */ false);
  }

  public static SharedSettings of(
      Membership membership, ReadPolicy readPolicy, boolean jsonValues) {
    byte[] bytes = MembershipCodec.encodeRow(new MembershipRow(membership, readPolicy));
    return new SharedSettings(
        Hashing.komihash5_0(jsonValues ? 1 : 0).hashBytesToLong(bytes) | 1,
        membership,
        readPolicy,
        jsonValues);
  }
}
