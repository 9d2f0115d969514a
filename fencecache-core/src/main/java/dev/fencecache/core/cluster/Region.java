package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;

/**
 * Names one of the clusters that run on a PostgreSQL database. Each has its own member list and its
 * own roster of gateways, so that none waits for another.
 *
 * @param name empty for {@link #DEFAULT}
 */
public record Region(String name) {
  public static final Region DEFAULT = new Region("");

  public Region {
    if (!name.matches("[a-z0-9-]{0,63}")) {
      throw new IllegalArgumentException(
          "region=" + name + " must have at most 63 lower-case letters, digits and hyphens");
    }
  }

  public Key getMembershipKey() {
    return qualifyKey(Membership.ROW_KEY);
  }

  public Key getRosterKey() {
    return qualifyKey(GatewayRosterRow.KEY);
  }

  private Key qualifyKey(Key key) {
    return name.isEmpty() ? key : Key.of(key + "/" + name);
  }
}
