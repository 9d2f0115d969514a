package dev.fencecache.launcher.config;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The number of nodes in each role, and of the zones over which they are spread: 0 for none. */
public record Topology(
    int primaryCount,
    int replicaCount,
    int relayCount,
    int cacheCount,
    int gatewayCount,
    int zoneCount) {
  /** The size of the built-in store's primary group. */
  public static final int PRIMARY_GROUP_SIZE = 3;

  private static final int MAX_COUNT = 2000;

  public Topology {
    Limits.checkRange("primary_count", primaryCount, 1, PRIMARY_GROUP_SIZE);
    Limits.checkRange("replica_count", replicaCount, 0, MAX_COUNT);
    Limits.checkRange("relay_count", relayCount, 0, MAX_COUNT);
    Limits.checkRange("cache_count", cacheCount, 0, MAX_COUNT);
    Limits.checkRange("gateway_count", gatewayCount, 0, MAX_COUNT);
    Limits.checkRange("zone_count", zoneCount, 0, MAX_COUNT);
  }

  /** Creates a topology without zones. */
  public Topology(
      int primaryCount, int replicaCount, int relayCount, int cacheCount, int gatewayCount) {
    this(primaryCount, replicaCount, relayCount, cacheCount, gatewayCount, 0);
  }

  public static Topology of(ClusterConfig config) {
    return fromCounts(role -> config.getMembers(role).size())
        .withZoneCount(config.listZones().size());
  }

  public static Topology fromCounts(Function<Role, Integer> counts) {
    return new Topology(
        counts.apply(Role.PRIMARY_GROUP),
        counts.apply(Role.REPLICA),
        counts.apply(Role.RELAY),
        counts.apply(Role.CACHE),
        counts.apply(Role.GATEWAY));
  }

  /** Returns the conventional name of the zone with {@code index}, which starts at 0. */
  public static String formatZone(int index) {
    return "zone-" + (index + 1);
  }

  public Topology withZoneCount(int value) {
    return new Topology(primaryCount, replicaCount, relayCount, cacheCount, gatewayCount, value);
  }

  public int getCount(Role role) {
    return switch (role) {
      case PRIMARY_GROUP -> primaryCount;
      case REPLICA -> replicaCount;
      case RELAY -> relayCount;
      case CACHE -> cacheCount;
      case GATEWAY -> gatewayCount;
    };
  }

  public int countPorts() {
    return Arrays.stream(Role.values())
        .mapToInt(role -> getCount(role) * MemberConfig.countPorts(role))
        .sum();
  }

  /** Creates members on the loopback address, with conventional ids and the given ports. */
  public List<MemberConfig> createLoopbackMembers(Iterator<Integer> ports) {
    return createMembers(role -> List.of(MemberConfig.LOOPBACK_HOST), host -> ports);
  }

  /**
   * Creates members with conventional ids, assigning each role's nodes to its hosts and to the
   * zones in turn.
   */
  public List<MemberConfig> createMembers(
      Function<Role, List<String>> hostsOfRole, Function<String, Iterator<Integer>> portsOfHost) {
    var members = new ArrayList<MemberConfig>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= getCount(role); number++) {
        List<String> hosts = hostsOfRole.apply(role);
        String host = hosts.get((number - 1) % hosts.size());
        members.add(
            MemberConfig.create(
                    MemberConfig.formatId(role, number), role, host, portsOfHost.apply(host))
                .withZone(zoneCount == 0 ? null : formatZone((number - 1) % zoneCount)));
      }
    }
    return members;
  }
}
