package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;

/**
 * The row in which running gateways list themselves: the only reserved row that a node may write.
 */
public final class GatewayRosterRow {
  public static final Key KEY = Key.of(Membership.RESERVED_PREFIX + "gateways");

  private GatewayRosterRow() {}
}
