package dev.fencecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipAdminIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void runningMemberThatIsCutOffCountsForNoMajority(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new Topology(3, 0, 0, 0, 0),
            ClusterConfig.builder().faultInjection(true),
            Lifetime.OWNED)) {
      cluster.getNodeIds().forEach(cluster::startNode);
      cluster.waitUntilServing(cluster.getNodeIds(), TIMEOUT);

      cluster.setFaults(
          "primary-3",
          new InjectedFaults(
              Set.of("primary-1", "primary-2"), 0, 0, 0, InjectedFaults.UNTHROTTLED));

      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  () ->
                      cluster
                          .fetchStatuses(TIMEOUT)
                          .get("primary-1")
                          .listLabelValues("raft_peer_disconnected", "peer")
                          .contains("primary-3")))
          .isTrue();
      assertThatThrownBy(
              () -> MembershipAdmin.checkQuorumWithout(cluster.getDeployment(), "primary-2"))
          .hasMessageContainingAll("primary-3", "no majority without primary-2");
      MembershipAdmin.checkQuorumWithout(cluster.getDeployment(), "primary-3");
    }
  }
}
