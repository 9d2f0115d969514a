package dev.fencecache.launcher.status;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Finds the zones whose loss would stop a cluster. */
public final class ZoneCheck {
  private ZoneCheck() {}

  /** Returns a warning for each such zone. A cluster without zones has none. */
  public static List<String> listWarnings(ClusterConfig config) {
    var warnings = new ArrayList<String>();
    for (String zone : config.listZones()) {
      List<String> losses = listLosses(config, zone);
      if (!losses.isEmpty()) {
        warnings.add("The loss of zone=" + zone + " would leave " + String.join(" and ", losses));
      }
    }
    return warnings;
  }

  private static List<String> listLosses(ClusterConfig config, String zone) {
    List<MemberConfig> survivors =
        config.members().stream().filter(member -> !zone.equals(member.zone())).toList();
    var losses = new ArrayList<String>();
    if (config.postgres() == null) {
      if (2 * countActive(survivors, Role.PRIMARY_GROUP)
          <= countActive(config.members(), Role.PRIMARY_GROUP)) {
        losses.add("no majority of the primary group");
      }
    } else if (!config.postgres().writerEndpoint() && !hasPostgresCandidate(config, survivors)) {
      losses.add("no PostgreSQL server that can be the primary");
    } else if (config.postgres().writerEndpoint()
        && countActive(survivors, Role.PRIMARY_GROUP) == 0) {
      losses.add("no origin for the writer endpoint");
    }
    for (Role role : List.of(Role.RELAY, Role.CACHE, Role.GATEWAY)) {
      if (countActive(survivors, role) == 0 && countActive(config.members(), role) > 0) {
        losses.add("no node with role=" + MemberConfig.formatRole(role));
      }
    }
    return losses;
  }

  /** A server counts as being in its origin's zone. The fallback origin has no server. */
  private static boolean hasPostgresCandidate(ClusterConfig config, List<MemberConfig> members) {
    List<String> unpromotableIds = Objects.requireNonNull(config.postgres()).unpromotableReplicas();
    List<String> originIds = PostgresConfig.listOriginIds(config);
    return members.stream()
        .map(MemberConfig::id)
        .anyMatch(id -> originIds.contains(id) && !unpromotableIds.contains(id));
  }

  private static long countActive(List<MemberConfig> members, Role role) {
    return members.stream().filter(member -> member.role() == role && !member.drained()).count();
  }
}
