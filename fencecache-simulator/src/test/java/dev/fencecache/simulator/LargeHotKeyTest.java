package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.simulator.TrafficMeter.Transmission;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty clients with near caches of 3 MB read one value of 1 MiB. */
class LargeHotKeyTest {
  private static final int CLIENT_COUNT = 20;

  private final Scenario scenario =
      new Scenario(
          Plans.createWithSmallClients(4, CLIENT_COUNT)
              .withCache(CacheSettings.of(4 << 20).withAllocator(MemoryAllocator.HEAP)));
  private final List<CheckedSession> sessions =
      scenario.cluster.getClients().stream().map(SimulatedClient::openSession).toList();
  private int editCount;

  @Test
  void sharesOneTransferAmongConcurrentReads() {
    scenario.commitValue(createValue());
    scenario.runMillis(100);
    var meter = new TrafficMeter(scenario.cluster);

    for (int index = 0; index < 50; index++) {
      startRead(scenario.reader);
    }
    scenario.runMillis(10);

    assertThat(scenario.reader.isIdle()).isTrue();
    assertThat(meter.countMessages(sent -> sent.type() == CacheMessage.Hit.class)).isOne();
  }

  /** One read a millisecond with a round trip of 50 ms would otherwise have 50 transfers queued. */
  @Test
  void sharesTransfersOfAValueOfTensOfKibibytesWithoutANearCache() {
    var uncached =
        new Scenario(
            Plans.createWithSmallClients(4, 3)
                .withCache(CacheSettings.of(4 << 20).withAllocator(MemoryAllocator.HEAP))
                .withoutNearCache());
    uncached.commitValue("v".repeat(30 * 1024));
    uncached.runMillis(100);
    for (String id : uncached.cluster.getNodeIds(Role.CACHE)) {
      uncached
          .cluster
          .findProcess(id)
          .orElseThrow()
          .setFaults(new InjectedFaults(Set.of(), 50, 0, 0, InjectedFaults.UNTHROTTLED));
    }
    uncached.generateReads(1000, 1, () -> Scenario.KEY);
    var meter = new TrafficMeter(uncached.cluster);

    for (int index = 0; index < 1000; index++) {
      startRead(uncached.reader);
      uncached.runMillis(1);
    }
    uncached.runMillis(200);

    assertThat(uncached.reader.isIdle()).isTrue();
    assertThat(meter.countMessages(sent -> sent.type() == CacheMessage.Hit.class))
        .isBetween(10L, 60L);
  }

  @Test
  void answersFollowerWhoseLeaderTimesOut() {
    String value = createValue();
    scenario.commitValue(value);
    Runnable deliverValues =
        scenario
            .cluster
            .getLinks()
            .addInterceptor(
                (_, _, message) ->
                    !(message instanceof CacheMessage.Hit
                        || message instanceof OriginMessage.ReadReply));
    var outcomes = new ArrayList<ReadOutcome>();
    sessions
        .get(1)
        .readKeys(
            List.of(Scenario.KEY),
            ReadRequirement.DEFAULT,
            result -> {
              outcomes.addAll(result);
              deliverValues.run();
            });
    scenario.runMillis(2000);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo(value);
    assertThat(outcomes).singleElement().matches(outcome -> outcome.error() != null);
  }

  /** Sending each edit to each client would take 105 MB/s, and each read 1,050 MB/s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTrafficOfEditedKey(boolean withoutClient) {
    generateLoad(8, withoutClient);
    var meter = new TrafficMeter(scenario.cluster);

    generateLoad(10, withoutClient);

    assertThat(meter.countBytes(Transmission::isFromCacheNode)).isLessThan(2 * 48_000_000L);
    String value = createValue();
    scenario.commitValue(value);
    assertThat(scenario.readValue(scenario.writer.resumeOn(scenario.loader.getClient())))
        .isEqualTo(value);
    readFor(800);
    assertThat(sessions).allMatch(session -> scenario.readValue(session).equals(value));
  }

  private void generateLoad(int count, boolean withoutClient) {
    for (int index = 0; index < count; index++) {
      if (withoutClient) {
        scenario.commitWithoutClient(Scenario.KEY, createValue());
      } else {
        scenario.commitValue(createValue());
      }
      readFor(200);
    }
  }

  private void readFor(int millis) {
    for (int index = 0; index < millis; index++) {
      startRead(sessions.get(index % CLIENT_COUNT));
      scenario.runMillis(1);
    }
  }

  private static void startRead(CheckedSession session) {
    session.readKeys(
        List.of(Scenario.KEY),
        ReadRequirement.DEFAULT,
        outcomes -> assertThat(outcomes.getFirst().error()).isNull());
  }

  private String createValue() {
    return String.valueOf((char) ('A' + editCount++)).repeat(Limits.MAX_VALUE_BYTES);
  }
}
