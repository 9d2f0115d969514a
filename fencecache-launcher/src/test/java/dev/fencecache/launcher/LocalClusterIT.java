package dev.fencecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final InjectedFaults CUT_OFF =
      new InjectedFaults(
          Set.of("primary-1", "primary-2", "primary-3"), 0, 0, 0, InjectedFaults.UNTHROTTLED);

  @Test
  void appliesFaultsThatWereSetWhileANodeWasDownOrPaused(@TempDir Path directory) {
    List<ProcessHandle> processes;
    try (LocalCluster cluster =
        LocalCluster.create(
            directory,
            new Topology(3, 0, 2, 0, 0),
            ClusterConfig.builder().faultInjection(true),
            Lifetime.OWNED)) {
      cluster.setFaults("relay-1", CUT_OFF);
      cluster.startNodes(cluster.getNodeIds());
      cluster.waitUntilListening(List.of("relay-1"), TIMEOUT);
      cluster.waitUntilServing(List.of("relay-2"), TIMEOUT);

      assertThatThrownBy(() -> cluster.waitUntilServing(List.of("relay-1"), Duration.ofSeconds(2)))
          .hasMessageContaining("node_id=relay-1 is not serving");

      cluster.pauseNode("relay-1");
      cluster.setFaults("relay-1", InjectedFaults.NONE);
      cluster.resumeNode("relay-1");
      cluster.waitUntilServing(List.of("relay-1"), TIMEOUT);
      processes =
          cluster.getNodeIds().stream()
              .map(nodeId -> cluster.findProcess(nodeId).orElseThrow())
              .toList();
    }

    assertThat(processes).noneMatch(ProcessHandle::isAlive);
  }
}
