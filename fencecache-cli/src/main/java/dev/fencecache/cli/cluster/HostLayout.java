package dev.fencecache.cli.cluster;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spreads a new cluster's nodes over hosts and zones.
 *
 * @param sharedHosts the hosts of the roles that {@code hostsByRole} lacks
 * @param zones empty for none. The hosts of each list take them in turn
 */
record HostLayout(
    List<String> sharedHosts, Map<Role, List<String>> hostsByRole, List<String> zones) {

  /** Creates the members, with each host's ports numbered from {@code firstPort}. */
  List<MemberConfig> createMembers(Topology topology, int firstPort, boolean postgres) {
    var portsByHost = new HashMap<String, Iterator<Integer>>();
    List<MemberConfig> members =
        topology.createMembers(
            role -> hostsByRole.getOrDefault(role, listSharedHosts(role, postgres)),
            host ->
                portsByHost.computeIfAbsent(
                    host, _ -> IntStream.iterate(firstPort, port -> port + 1).iterator()));
    members.forEach(MemberConfig::checkNewHost);
    return assignZones(members);
  }

  /** The first zone has the PostgreSQL primary, so the standbys begin in the second. */
  private List<String> listSharedHosts(Role role, boolean postgres) {
    var hosts = new ArrayList<>(sharedHosts);
    if (postgres && role == Role.REPLICA && !zones.isEmpty()) {
      Collections.rotate(hosts, -1);
    }
    return hosts;
  }

  /**
   * Gives each member its host's zone. On a single loopback host, each role's nodes take the zones
   * in turn.
   */
  private List<MemberConfig> assignZones(List<MemberConfig> members) {
    if (zones.isEmpty()) {
      return members;
    }
    zones.forEach(Location::ofZone);
    if (Set.copyOf(zones).size() < zones.size()) {
      throw new IllegalArgumentException(
          "--zones="
              + String.join(",", zones)
              + " names a zone twice; list each once, and order the hosts so that they take the zones in turn");
    }
    var zonesByHost = new HashMap<String, String>();
    for (List<String> hosts :
        Stream.concat(Stream.of(sharedHosts), hostsByRole.values().stream()).toList()) {
      for (int index = 0; index < hosts.size(); index++) {
        zonesByHost.putIfAbsent(hosts.get(index), zones.get(index % zones.size()));
      }
    }
    var counts = new EnumMap<Role, Integer>(Role.class);
    var result = new ArrayList<MemberConfig>();
    for (MemberConfig member : members) {
      int index = counts.merge(member.role(), 1, Integer::sum) - 1;
      result.add(
          member.withZone(
              member.isLoopbackOnly() && sharedHosts.size() == 1
                  ? zones.get(index % zones.size())
                  : zonesByHost.get(member.host())));
    }
    return result;
  }
}
