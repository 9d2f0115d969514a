package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts when 20 of 30 cache nodes have been down for 20 s. */
class ReconnectionTest {
  private static final int CLIENT_COUNT = 3;

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(DatabaseKind.EXACT, 30, 30_000).withoutNearCache());
  private final List<String> nodeIds = scenario.cluster.getNodeIds(Role.CACHE).subList(0, 20);
  private final Set<List<String>> informedPairs = new HashSet<>();
  private Runnable restartNodes;

  @BeforeEach
  void crashNodes() {
    restartNodes = scenario.faults.crashProcesses(nodeIds);
    scenario.runMillis(20_000);
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, message) -> {
              if (message instanceof ControlMessage.CacheStatus && nodeIds.contains(senderId)) {
                informedPairs.add(List.of(senderId, receiverId));
              }
              return true;
            });
  }

  @Test
  void retriesRarelyButReconnectsAsSoonAsNodesStart() {
    long failureCount = scenario.getCount("client cache_connection_failures_total");
    scenario.runMillis(10_000);
    assertThat(scenario.getCount("client cache_connection_failures_total") - failureCount)
        .isBetween(1L, 40L * CLIENT_COUNT);

    restartNodes.run();
    scenario.runMillis(100);

    assertThat(informedPairs).hasSize(nodeIds.size() * CLIENT_COUNT);
  }

  @Test
  void reconnectsWhenAnnouncementsAreLost() {
    scenario
        .cluster
        .getLinks()
        .addInterceptor((_, _, message) -> !(message instanceof ControlMessage.NodeStarted));

    restartNodes.run();
    scenario.runMillis(3000);

    assertThat(informedPairs).hasSize(nodeIds.size() * CLIENT_COUNT);
  }

  @Test
  void publishesTheEndOfARefillWithoutBeingAsked() {
    restartNodes.run();
    scenario.runMillis(3000);
    var informedClientIds = new HashSet<String>();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, receiverId, message) -> {
              if (message instanceof ControlMessage.CacheStatus status
                  && status.callId() == 0
                  && status.copiedSlots() == null) {
                informedClientIds.add(receiverId);
              }
              return true;
            });

    scenario.faults.crashProcesses(nodeIds.subList(0, 1)).run();
    scenario.runMillis(3000);

    assertThat(informedClientIds).hasSize(CLIENT_COUNT);
  }
}
