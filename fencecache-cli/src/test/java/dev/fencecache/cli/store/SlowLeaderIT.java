package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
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
      var leaderId = new AtomicReference<String>();
      Polling.waitUntil(
          TIMEOUT, () -> leaderId.updateAndGet(_ -> nodes.findLeader().orElse(null)) != null);

      assertThat(Polling.waitUntil(TIMEOUT, () -> isReplacedAfterPauses(nodes, leaderId.get())))
          .isTrue();
    }
  }

  private static boolean isReplacedAfterPauses(LocalCluster nodes, String leaderId) {
    for (int count = 0; count < 60; count++) {
      nodes.pauseNode(leaderId);
      Polling.sleep(PAUSE_DURATION);
      nodes.resumeNode(leaderId);
      Polling.sleep(PAUSE_DURATION.dividedBy(6));
    }
    return nodes.findLeader().filter(id -> !id.equals(leaderId)).isPresent();
  }
}
