package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.SimulatedClient;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each of three zones has three cache nodes and ten clients, which is more than one node serves.
 */
class FeedZoneTest {
  private static final int CLIENT_COUNT = 30;
  private static final int KEYS_PER_READ = 8;
  private static final String STREAM_STARTS = "client near_cache_stream_starts_total";

  private final Scenario scenario =
      new Scenario(
          Plans.createWithSmallClients(9, CLIENT_COUNT)
              .withShape(new ClusterPlan.Shape(3, 3, 9, CLIENT_COUNT, 2, 3)));
  private final List<CheckedSession> sessions =
      scenario.cluster.getClients().stream().map(SimulatedClient::openSession).toList();

  @BeforeEach
  void warmUp() {
    measureLocalShare(5);
  }

  @Test
  void sendsEachSegmentToEachOtherZoneOnce() {
    assertThat(countCrossZoneFramesPerTick()).isEqualTo(9 * 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryStreamWhenAZonesCollectorFailsAndThenReturnsToTheZone(boolean silently) {
    long startCount = scenario.getCount(STREAM_STARTS);
    List<String> ids = List.of("cache-1");

    Runnable undo =
        silently
            ? scenario.faults.updateProcesses(
                ids, SimulatedProcess::pause, SimulatedProcess::resume)
            : scenario.faults.crashProcesses(ids);

    assertThat(measureLocalShare(3)).isGreaterThan(0.99);
    undo.run();
    assertThat(measureLocalShare(33)).isGreaterThan(0.99);
    assertThat(scenario.getCount(STREAM_STARTS)).isEqualTo(startCount);
    assertThat(countCrossZoneFramesPerTick()).isEqualTo(9 * 2);
  }

  @Test
  void collectsOnOtherNodesWhenEveryRootHasFailed() {
    scenario.faults.crashProcesses(List.of("cache-1", "cache-2", "cache-3"));
    measureLocalShare(4);
    scenario.commitValue("new");
    measureLocalShare(1);

    assertThat(measureLocalShare(2)).isEqualTo(1);
    assertThat(sessions).allMatch(session -> scenario.readValue(session).equals("new"));
  }

  private long countCrossZoneFramesPerTick() {
    var meter = new TrafficMeter(scenario.cluster);
    measureLocalShare(1);
    long frameCount =
        meter.countMessages(
            sent ->
                sent.type() == FeedMessage.Frame.class
                    && !scenario
                        .cluster
                        .listZoneProcessIds(sent.senderId())
                        .contains(sent.receiverId()));
    return Math.ceilDiv(frameCount * FeedMessage.TICK.toMillis(), 1000);
  }

  /** Reads one key on every client 400 times a second, beside writes of other keys. */
  private double measureLocalShare(int seconds) {
    long hitCount = scenario.getCount("client reads_total result near_hit");
    List<Key> keys = Collections.nCopies(KEYS_PER_READ, Scenario.KEY);
    int roundCount = 50 * seconds;
    for (int round = 0; round < roundCount; round++) {
      scenario.commitWithoutClient(Key.of("unread:" + round), "value");
      sessions.forEach(session -> session.readKeys(keys, ReadRequirement.DEFAULT, _ -> {}));
      scenario.runMillis(20);
    }
    return (double) (scenario.getCount("client reads_total result near_hit") - hitCount)
        / (roundCount * KEYS_PER_READ * CLIENT_COUNT);
  }
}
