package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SlowLeaderIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Below the failure timeout, so that the followers keep the leader. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(120);

  @Test
  void leaderThatIsPausedRepeatedlyHandsOver(@TempDir Path directory) {
    try (TestCluster cluster =
            TestCluster.start(
                directory, "--caches=1", "--relays=1", "--replicas=0", "--gateways=0");
        LocalCluster nodes = LocalCluster.open(cluster.directory(), Lifetime.DETACHED)) {
      var files = new ClusterDirectory(cluster.directory());

      assertThat(Polling.waitUntil(TIMEOUT, () -> hasResignedAfterPauses(nodes, files))).isTrue();
    }
  }

  @Test
  void leaderWithSlowNetworkHandsOver(@TempDir Path directory) throws IOException {
    Path settings =
        Files.writeString(directory.resolve("settings.json"), "{\"fault_injection\": true}");
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                "--config=" + settings,
                "--caches=1",
                "--relays=1",
                "--replicas=0",
                "--gateways=0");
        LocalCluster nodes = LocalCluster.open(cluster.directory(), Lifetime.DETACHED)) {
      var files = new ClusterDirectory(cluster.directory());

      assertThat(Polling.waitUntil(TIMEOUT, () -> hasResignedAfterDelay(nodes, files))).isTrue();
    }
  }

  /** On a loaded machine a pause can also cause an election, which does not count. */
  private static boolean hasResignedAfterPauses(LocalCluster nodes, ClusterDirectory files) {
    String leaderId = nodes.findLeader().orElse(null);
    if (leaderId == null) {
      return false;
    }
    for (int count = 0; count < 70; count++) {
      nodes.pauseNode(leaderId);
      Polling.sleep(PAUSE_DURATION);
      nodes.resumeNode(leaderId);
      Polling.sleep(PAUSE_DURATION.dividedBy(6));
    }
    return hasResigned(files, leaderId);
  }

  private static boolean hasResignedAfterDelay(LocalCluster nodes, ClusterDirectory files) {
    String leaderId = nodes.findLeader().orElse(null);
    if (leaderId == null) {
      return false;
    }
    nodes.setFaults(leaderId, new InjectedFaults(Set.of(), 60, 0, 0, InjectedFaults.UNTHROTTLED));
    boolean hasResigned =
        Polling.waitUntil(TIMEOUT.dividedBy(8), () -> hasResigned(files, leaderId));
    nodes.setFaults(leaderId, InjectedFaults.NONE);
    return hasResigned;
  }

  private static boolean hasResigned(ClusterDirectory files, String nodeId) {
    try {
      return Files.readString(files.getLogFile(nodeId))
          .contains("Gave up leadership because this member's process, disk or network stays slow");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
