package dev.fencecache.launcher.status;

import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.server.admin.KeyStatistics;
import dev.fencecache.server.admin.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a whole cluster, as {@code status} and the status page show it.
 *
 * @param warnings the conditions that need attention; empty for a healthy cluster
 */
public record ClusterStatus(
    @Nullable String primaryId,
    List<String> warnings,
    List<NodeSummary> nodes,
    KeyStatistics keys) {
  private static final double FRESHNESS_WARNING_SECONDS = 2.5;
  private static final double LOAD_WARNING_SHARE = 0.9;

  /** Summarizes the statuses by node id in {@code current}, with rates since {@code previous}. */
  static ClusterStatus of(
      List<MemberConfig> members,
      Map<String, NodeStatus> current,
      Map<String, NodeStatus> previous,
      KeyStatistics keys) {
    NodeStatus primary = NodeStatus.findPrimary(current.values()).orElse(null);
    var nodes = new ArrayList<NodeSummary>();
    for (MemberConfig member : members) {
      NodeStatus status = current.get(member.id());
      nodes.add(
          status == null
              ? NodeSummary.ofUnreachable(member)
              : NodeSummary.of(member, status, previous.get(member.id()), primary));
    }
    nodes.sort(Comparator.comparing(NodeSummary::role));
    var warnings = new ArrayList<String>();
    if (primary == null) {
      warnings.add("No primary: commits fail, and reads fail once freshness cannot be proven");
    } else {
      for (String name : primary.listLabelValues("postgres_table_unrecorded", "table")) {
        warnings.add(
            "Table or view not served, because its writes are not recorded: "
                + name
                + ". Run \"postgres check\"");
      }
      for (String name : primary.listLabelValues("postgres_listing_behind", "table")) {
        warnings.add(
            "Listing not cached until it has caught up with its tables: "
                + name
                + ". If this lasts, run \"postgres check\"");
      }
    }
    for (Problem problem : Problem.values()) {
      List<String> ids =
          nodes.stream()
              .map(NodeSummary::id)
              .filter(id -> hasProblem(current.get(id), problem))
              .toList();
      if (!ids.isEmpty()) {
        warnings.add("On " + String.join(", ", ids) + ", " + problem.getDescription());
      }
    }
    addWarning(warnings, "Not serving", nodes, node -> !node.state().equals(NodeSummary.SERVING));
    addWarning(
        warnings,
        "More than " + FRESHNESS_WARNING_SECONDS + " s behind",
        nodes,
        node -> exceedsLimit(node.freshnessAgeS(), FRESHNESS_WARNING_SECONDS));
    addWarning(
        warnings,
        "Near read capacity",
        nodes,
        node ->
            node.readCapacity() != null
                && exceedsLimit(node.readsPerS(), LOAD_WARNING_SHARE * node.readCapacity()));
    addWarning(
        warnings,
        "The store is full and refuses writes that add data; delete rows or raise store_heap",
        nodes,
        node -> isStoreFull(current.get(node.id())));
    addWarning(
        warnings,
        "No disk space for a snapshot, so the log grows; delete rows or add disk space",
        nodes,
        node -> isSnapshotBlocked(current.get(node.id())));
    addWarning(
        warnings,
        "Waiting to rejoin the primary group",
        nodes,
        node -> node.state().equals(NodeSummary.SERVING) && isRejoining(current.get(node.id())));
    List<String> disconnectedIds = NodeStatus.listDisconnectedPeers(current.values());
    addWarning(
        warnings,
        "Not reachable from another primary group member",
        nodes,
        node -> node.state().equals(NodeSummary.SERVING) && disconnectedIds.contains(node.id()));
    return new ClusterStatus(primary == null ? null : primary.id(), warnings, nodes, keys);
  }

  ClusterStatus withWarnings(List<String> furtherWarnings) {
    return new ClusterStatus(
        primaryId,
        Stream.concat(warnings.stream(), furtherWarnings.stream()).toList(),
        nodes,
        keys);
  }

  private static boolean hasProblem(@Nullable NodeStatus status, Problem problem) {
    return status != null && status.getMetric(Problem.METRIC_NAME, "cause", problem.getLabel()) > 0;
  }

  private static boolean isStoreFull(@Nullable NodeStatus status) {
    return status != null
        && status.getMetric("store_row_limit_bytes") > 0
        && status.getMetric("store_row_bytes") >= status.getMetric("store_row_limit_bytes");
  }

  private static boolean isSnapshotBlocked(@Nullable NodeStatus status) {
    return status != null && status.getMetric("raft_snapshot_blocked") > 0;
  }

  private static boolean isRejoining(@Nullable NodeStatus status) {
    return status != null && status.metrics().getOrDefault("raft_startup_gate_open", 1.0) == 0;
  }

  private static boolean exceedsLimit(@Nullable Double value, double limit) {
    return value != null && value > limit;
  }

  private static void addWarning(
      List<String> warnings,
      String condition,
      List<NodeSummary> nodes,
      Predicate<NodeSummary> predicate) {
    List<String> ids =
        nodes.stream()
            .filter(node -> !node.state().equals(NodeSummary.DRAINED))
            .filter(predicate)
            .map(NodeSummary::id)
            .toList();
    if (!ids.isEmpty()) {
      warnings.add(condition + ": " + String.join(", ", ids));
    }
  }
}
