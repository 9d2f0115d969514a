package dev.fencecache.workload.process;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.workload.format.Selector;
import dev.fencecache.workload.format.TargetRole;
import dev.fencecache.workload.format.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Resolves selectors to process ids. Every machine of a run arrives at the same ids.
 *
 * @param usesOrigins false if no node runs, in which case the first group member is the primary
 */
public record TargetResolver(
    Workload workload, ClusterConfig config, AdminClient adminClient, boolean usesOrigins) {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(200);
  private static final Duration SLOW_STATUS_TIMEOUT = Duration.ofSeconds(1);

  public static String formatClientId(int clientIndex) {
    return ManagedProcess.CLIENT_ROLE + "-" + (clientIndex + 1);
  }

  public static String formatGatewayId(int hostIndex) {
    return "host-" + (hostIndex + 1) + "-gateway";
  }

  /** Returns the zone of every process, by its id. */
  public Map<String, Integer> mapZones() {
    var zonesById = new HashMap<String, Integer>();
    for (TargetRole role : EnumSet.complementOf(EnumSet.of(TargetRole.PRIMARY))) {
      List<String> ids = listIds(role);
      for (int index = 0; index < ids.size(); index++) {
        zonesById.put(ids.get(index), workload.topology().findZone(role, index));
      }
    }
    for (int index = 0; index < workload.topology().clientCount(); index++) {
      zonesById.put(
          formatGatewayId(workload.topology().findHost(index)),
          workload.topology().findZone(TargetRole.CLIENT, index));
    }
    return zonesById;
  }

  /** Returns the selected ids; none if they depend on the primary while there is no primary. */
  List<String> resolveSelector(Selector selector) {
    Map<String, Integer> zonesById = mapZones();
    int primaryZone = 0;
    if (selector.dependsOnPrimary()) {
      List<String> primaryIds = listIds(TargetRole.PRIMARY);
      if (primaryIds.isEmpty() || selector.role() == TargetRole.PRIMARY) {
        return primaryIds;
      }
      primaryZone = Objects.requireNonNull(zonesById.get(primaryIds.getFirst()));
    }
    int zone = selector.resolveZone(primaryZone, workload.topology().zoneCount());
    var selectedIds = new ArrayList<String>();
    for (TargetRole role : selector.listRoles()) {
      List<String> ids =
          listIds(role).stream()
              .filter(id -> zone == Selector.ANY_ZONE || Objects.equals(zonesById.get(id), zone))
              .toList();
      selectedIds.addAll(selector.selectProcesses(ids, workload.seed()));
    }
    return selectedIds;
  }

  private List<String> listIds(TargetRole role) {
    return switch (role) {
      case PRIMARY -> usesOrigins ? findPrimary() : listMemberIds(Role.PRIMARY_GROUP).subList(0, 1);
      case PRIMARY_GROUP -> listMemberIds(Role.PRIMARY_GROUP);
      case REPLICA -> listMemberIds(Role.REPLICA);
      case INVALIDATOR -> listMemberIds(Role.RELAY);
      case CACHE -> listCacheIds();
      case CLIENT ->
          IntStream.range(0, workload.topology().clientCount())
              .mapToObj(TargetResolver::formatClientId)
              .toList();
    };
  }

  /** Starts to connect to the origins: a first TLS handshake outlasts {@link #STATUS_TIMEOUT}. */
  void openConnections() {
    for (MemberConfig origin : listOrigins()) {
      var _ = adminClient.fetchStatus(origin);
    }
  }

  List<MemberConfig> listOrigins() {
    return Stream.of(Role.PRIMARY_GROUP, Role.REPLICA)
        .flatMap(role -> config.getMembers(role).stream())
        .toList();
  }

  /** The cache servers of a peer system are not members, and have the conventional ids. */
  private List<String> listCacheIds() {
    return config.getMembers(Role.CACHE).isEmpty()
        ? IntStream.rangeClosed(1, workload.topology().cacheCount())
            .mapToObj(number -> MemberConfig.formatId(Role.CACHE, number))
            .toList()
        : listMemberIds(Role.CACHE);
  }

  private List<String> listMemberIds(Role role) {
    return config.getMembers(role).stream().map(MemberConfig::id).toList();
  }

  /** A paused origin uses up the whole timeout, so the longer one is only for a busy primary. */
  private List<String> findPrimary() {
    List<String> ids = fetchPrimaryId(STATUS_TIMEOUT);
    return ids.isEmpty() ? fetchPrimaryId(SLOW_STATUS_TIMEOUT) : ids;
  }

  private List<String> fetchPrimaryId(Duration timeout) {
    return adminClient.fetchStatuses(listOrigins(), timeout).values().stream()
        .filter(status -> status.getMetric("is_primary") == 1)
        .max(Comparator.comparingDouble(status -> status.getMetric("applied_position")))
        .map(NodeStatus::id)
        .stream()
        .toList();
  }
}
