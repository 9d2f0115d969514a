package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
    try {
      return Files.readString(files.getLogFile(leaderId))
          .contains("Gave up leadership because this member's process or disk stays slow");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
