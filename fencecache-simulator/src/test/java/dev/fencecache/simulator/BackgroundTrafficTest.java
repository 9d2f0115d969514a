package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.simulator.TrafficMeter.Transmission;
import dev.fencecache.simulator.cluster.CheckedSession;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same limits per process hold at each size, so only reads grow with clients times nodes. */
class BackgroundTrafficTest {
  @ParameterizedTest
  @CsvSource({"9, 9", "36, 36"})
  void limitsPacketsOfIdleProcesses(int cacheCount, int clientCount) {
    var scenario = new Scenario(Plans.createWithSmallClients(cacheCount, clientCount));
    // Nodes that start together first ask each other for their slots.
    scenario.runMillis(3000);
    var meter = new TrafficMeter(scenario.cluster);

    scenario.runMillis(2000);

    assertThat(meter.countPackets(Transmission::isFromClient) / 2 / clientCount).isBetween(1L, 13L);
    assertThat(meter.countPackets(Transmission::isToCacheNode) / 2 / cacheCount).isBetween(1L, 22L);
  }

  @ParameterizedTest
  @CsvSource({"12, 12", "36, 36"})
  void limitsMessagesPerConnectionToRestartedNode(int cacheCount, int clientCount) {
    var scenario = new Scenario(Plans.createWithSmallClients(cacheCount, clientCount));
    List<String> nodeIds = scenario.cluster.getNodeIds(Role.CACHE).subList(0, cacheCount / 4);
    Runnable restart = scenario.faults.crashProcesses(nodeIds);
    scenario.runMillis(1000);
    // Each closed connection counts as one failure, and the rest are retries.
    assertThat(
            scenario.getCount("client cache_connection_failures_total") / clientCount
                - nodeIds.size())
        .isBetween(1L, 3L);
    var meter = new TrafficMeter(scenario.cluster);

    restart.run();
    scenario.runMillis(3000);

    assertThat(
            meter.countMessages(sent -> sent.isFromClient() && nodeIds.contains(sent.receiverId()))
                / nodeIds.size()
                / clientCount)
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 36})
  void sendsEachClientOneFramePerTickAndEachNodeOnePerCollector(int cacheCount) {
    var scenario = new Scenario(Plans.createWithSmallClients(cacheCount, 3));
    scenario.generateReads(900, 2, () -> Scenario.KEY);
    var meter = new TrafficMeter(scenario.cluster);

    scenario.runMillis(20 * FeedMessage.TICK.toMillis());

    assertThat(
            meter.countMessages(
                sent -> sent.type() == FeedMessage.Frame.class && sent.isToClient()))
        .isEqualTo(20 * 3);
    assertThat(
            meter.countMessages(
                sent -> sent.type() == FeedMessage.Frame.class && sent.isToCacheNode()))
        .isEqualTo(20L * cacheCount * 2);
  }

  @ParameterizedTest
  @CsvSource({"9, 3", "36, 3", "36, 40", "2, 40"})
  void sendsOneFramePerTickToEachClientAndAtMostTwoFromEachNode(int cacheCount, int clientCount) {
    var scenario = new Scenario(Plans.createWithSmallClients(cacheCount, clientCount));
    List<CheckedSession> sessions =
        scenario.cluster.getClients().stream().map(client -> client.openSession()).toList();
    for (int round = 0; round < 300; round++) {
      List<Key> keys = Collections.nCopies(4, Scenario.KEY);
      sessions.forEach(session -> session.readKeys(keys, ReadRequirement.DEFAULT, _ -> {}));
      scenario.runMillis(10);
    }

    var meter = new TrafficMeter(scenario.cluster);
    scenario.runMillis(20 * FeedMessage.TICK.toMillis());

    assertThat(
            meter.countMessages(
                sent -> sent.type() == FeedMessage.Frame.class && sent.isToClient()))
        .isEqualTo(20L * clientCount);
    assertThat(
            meter.countMessages(
                sent -> sent.type() == FeedMessage.Frame.class && sent.isToCacheNode()))
        // Each node reports to at most two collectors, and the tree has a node for about four
        // clients.
        .isBetween(20L * cacheCount, 20L * (2 * cacheCount + clientCount / 4));
  }
}
