package dev.fencecache.launcher.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.server.admin.BuildInfo;
import dev.fencecache.server.admin.KeyStatistics;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final List<MemberConfig> MEMBERS =
      new Topology(1, 0, 1, 1, 0).createLoopbackMembers(IntStream.range(1, 10).iterator());

  @Test
  void warnsOfStoppedLaggingAndLoadedNodes() {
    NodeStatus earlier = createStatus(1, 1000, Map.of("database_reads_total", 100.0));
    NodeStatus primary =
        createStatus(
            1,
            3000,
            Map.of(
                "database_reads_total",
                2000.0,
                "read_capacity",
                1000.0,
                "is_primary",
                1.0,
                "applied_position",
                50.0));
    NodeStatus cache =
        createStatus(2, 3000, Map.of("freshness_age_seconds", 3.0, "applied_position", 20.0));

    ClusterStatus status =
        ClusterStatus.of(
            MEMBERS,
            Map.of("primary-1", primary, "cache-1", cache),
            Map.of("primary-1", earlier),
            KeyStatistics.EMPTY);

    assertThat(status.warnings())
        .containsExactly(
            "Not serving: relay-1",
            "More than 2.5 s behind: cache-1",
            "Near read capacity: primary-1");
    assertThat(status.nodes().getFirst().readsPerS()).isEqualTo(950);
    assertThat(status.nodes().getLast().positionLag()).isEqualTo(30);
  }

  @Test
  void computesNoRateAcrossARestart() {
    NodeStatus earlier = createStatus(1, 1000, Map.of("database_reads_total", 100.0));
    NodeStatus restarted = createStatus(2, 2000, Map.of("database_reads_total", 5.0));

    ClusterStatus status =
        ClusterStatus.of(
            MEMBERS,
            Map.of("primary-1", restarted),
            Map.of("primary-1", earlier),
            KeyStatistics.EMPTY);

    assertThat(status.nodes().getFirst().readsPerS()).isNull();
    assertThat(status.warnings().getFirst()).startsWith("No primary");
  }

  @Test
  void warnsOfFullStoreAndOfMemberOutsideGroup() {
    Map<String, NodeStatus> statuses =
        Map.of(
            "primary-1",
            createStatus(
                1,
                1000,
                Map.of(
                    "store_row_bytes",
                    1000.0,
                    "store_row_limit_bytes",
                    1000.0,
                    "raft_startup_gate_open",
                    0.0)));

    ClusterStatus status = ClusterStatus.of(MEMBERS, statuses, statuses, KeyStatistics.EMPTY);

    assertThat(status.warnings())
        .contains("Waiting to rejoin the primary group: primary-1")
        .anyMatch(warning -> warning.matches("The store is full.*: primary-1"));
  }

  @Test
  void warnsOfMemberWithoutSpaceForSnapshot() {
    Map<String, NodeStatus> statuses =
        Map.of("primary-1", createStatus(1, 1000, Map.of("raft_snapshot_blocked", 1.0)));

    ClusterStatus status = ClusterStatus.of(MEMBERS, statuses, statuses, KeyStatistics.EMPTY);

    assertThat(status.warnings())
        .anyMatch(warning -> warning.matches("No disk space for a snapshot.*: primary-1"));
  }

  @Test
  void warnsOfServingNodeThatMemberCannotReach() {
    Map<String, NodeStatus> statuses =
        Map.of(
            "primary-1",
            createStatus(1, 1000, Map.of()),
            "primary-2",
            createStatus(2, 1000, Map.of("raft_peer_disconnected{peer=primary-1}", 1.0)));

    ClusterStatus status = ClusterStatus.of(MEMBERS, statuses, statuses, KeyStatistics.EMPTY);

    assertThat(status.warnings())
        .contains("Not reachable from another primary group member: primary-1");
  }

  @Test
  void namesCauseAndRemedyOfPostgresProblemWithoutPrimary() {
    String key = "postgres_problem{cause=unconfirmed}";
    var statuses = new HashMap<String, NodeStatus>();
    statuses.put("primary-1", createStatus(2, 1000, Map.of(key, 0.0)));
    assertThat(ClusterStatus.of(MEMBERS, statuses, statuses, KeyStatistics.EMPTY).warnings())
        .noneMatch(warning -> warning.contains("PostgreSQL"));

    statuses.put("primary-1", createStatus(2, 1000, Map.of(key, 1.0)));

    assertThat(ClusterStatus.of(MEMBERS, statuses, statuses, KeyStatistics.EMPTY).warnings())
        .anyMatch(
            warning ->
                warning.startsWith("On primary-1, ") && warning.contains("confirm_primary()"));
  }

  private static NodeStatus createStatus(long pid, long uptimeMillis, Map<String, Double> metrics) {
    return new NodeStatus(
        "primary-1",
        Role.PRIMARY_GROUP,
        NodeState.SERVING,
        BuildInfo.VERSION,
        pid,
        uptimeMillis,
        0,
        0,
        metrics);
  }
}
