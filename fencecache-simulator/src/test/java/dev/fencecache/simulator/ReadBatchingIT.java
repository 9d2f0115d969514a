package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A send delay stands for a node's queue. The scenario checks every answer. */
class ReadBatchingIT {
  private static final int CACHE_COUNT = 16;

  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(DatabaseKind.EXACT, CACHE_COUNT, 30_000).withoutNearCache());
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "16, 2400, false, false",
    "16, 4500, true, true",
    "16, 9000, true, false",
    "4, 9000, false, false"
  })
  void batchesOnlyWhenMostNodesAreQueuedAndPacketsWouldFill(
      int queuedNodeCount, int readsPerSecond, boolean batched, boolean forwarded) {
    readKeys(readsPerSecond, 1);
    delayNodes(queuedNodeCount, 12);

    readKeys(readsPerSecond, 2);

    assertThat(scenario.getCount("client batched_reads_total") > 0).isEqualTo(batched);
    assertThat(scenario.getCount("cache forwarded_reads_total result hit") > 0)
        .isEqualTo(forwarded);
  }

  @Test
  void answersEveryReadWhenForwardersFailAndStopsAfterTheCongestion() {
    readKeys(4500, 2);
    delayNodes(CACHE_COUNT, 12);
    readKeys(4500, 2);

    assertThat(scenario.getCount("cache forwarded_reads_total result hit")).isGreaterThan(1000);

    scenario.cluster.getLinks().setDuplicateShare(0.05);
    scenario.faults.crashProcesses(List.of("cache-1", "cache-6", "cache-11", "cache-16"));
    scenario.cluster.findProcess("cache-2").orElseThrow().pause();
    readKeys(4500, 1);
    delayNodes(CACHE_COUNT, 0);
    readKeys(4500, 2);

    long batchedCount = scenario.getCount("client batched_reads_total");
    readKeys(4500, 1);
    assertThat(scenario.getCount("client batched_reads_total")).isEqualTo(batchedCount);
    assertThat(scenario.getCount("client reads_total result error")).isZero();
    assertThat(scenario.cluster.getClients()).allMatch(client -> client.getPendingCallCount() == 0);
  }

  @Test
  void answersQueuedForwardedReadsWhenTheRateEndsForwarding() {
    readKeys(4500, 1);
    delayNodes(CACHE_COUNT, 12);
    readKeys(4500, 2);

    readKeys(9000, 1);
    scenario.runMillis(1000);

    assertThat(scenario.getCount("client reads_total result error")).isZero();
    assertThat(scenario.cluster.getClients()).allMatch(client -> client.getPendingCallCount() == 0);
  }

  private void delayNodes(int nodeCount, int delayMillis) {
    var faults = new InjectedFaults(Set.of(), delayMillis, 0, 0, InjectedFaults.UNTHROTTLED);
    for (String nodeId : scenario.cluster.getNodeIds(Role.CACHE).subList(0, nodeCount)) {
      scenario.cluster.findProcess(nodeId).ifPresent(process -> process.setFaults(faults));
    }
  }

  private void readKeys(int readsPerSecond, int seconds) {
    scenario.generateReads(
        readsPerSecond,
        seconds,
        () -> {
          Key key = Key.of("product:" + random.nextInt(300));
          if (random.nextInt(30) == 0) {
            scenario.commitWithoutClient(key, "v" + random.nextLong());
          }
          return key;
        });
  }
}
