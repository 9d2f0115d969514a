package dev.fencecache.core.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.codec.ClusterViewCodec;

/**
 * A view with the hash that names it in probes. Its version cannot, since a restore lowers that and
 * every configuration file has version 0.
 */
public record HashedView(long hash, ClusterView view) {
  /** The hash in a message whose sender does not follow the primary's view. */
  public static final long NO_HASH = 0;

  public static final HashedView EMPTY = of(ClusterView.EMPTY);

  public static HashedView of(ClusterView view) {
    long hash = Hashing.komihash5_0().hashBytesToLong(ClusterViewCodec.encodeView(view));
    return new HashedView(hash | 1, view);
  }
}
