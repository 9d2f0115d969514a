package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cache nodes read the rows that SQL writers change. */
class RefreshTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.createDefault(DatabaseKind.BATCHED, 4, 30_000).withoutNearCache();

  private final Scenario scenario = new Scenario(PLAN.withCache(PLAN.cache().withRefreshes(true)));

  @BeforeEach
  void cacheRow() {
    scenario.commitWithoutClient(KEY, "first");
    scenario.runMillis(3000);
    scenario.readValue(scenario.reader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesEachNewValueWithoutAMiss(boolean replicasLag) {
    if (replicasLag) {
      scenario.faults.delayReplicas(8000);
    }

    for (int index = 0; index < 5; index++) {
      writeRow("v" + index);
      long databaseReadCount = scenario.getDatabaseReadCount();
      assertThat(scenario.readValue(scenario.reader)).isEqualTo("v" + index);
      assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
    }

    assertThat(scenario.getCount("cache refreshes_total outcome read")).isEqualTo(5);
  }

  @Test
  void stopsRefreshingRowWithoutReaders() {
    for (int index = 0; index < 40; index++) {
      writeRow("v" + index);
    }
    writeRow("last");

    assertThat(scenario.getCount("cache refreshes_total outcome read"))
        .as("refreshes without a reader")
        .isEqualTo(4);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("last");
  }

  @Test
  void refreshesUnreadRowsFourTimes() {
    List<Key> keys = IntStream.range(0, 200).mapToObj(index -> Key.of("row:" + index)).toList();
    scenario.generateReads(keys.size(), 1, keys.iterator()::next);

    writeRows(keys, 40);
    long refreshCount = scenario.getCount("cache refreshes_total outcome read");
    writeRows(keys, 5);

    assertThat(refreshCount).isEqualTo(4L * keys.size());
    assertThat(scenario.getCount("cache refreshes_total outcome read")).isEqualTo(refreshCount);
  }

  @Test
  void keepsRefreshingRowThatIsReadAfterEveryFourthWrite() {
    long missCount = scenario.getCount("cache reads_total result miss");

    for (int index = 0; index < 10; index++) {
      writeRows(List.of(KEY), 4);
      scenario.readValue(scenario.reader);
    }

    assertThat(scenario.getCount("cache reads_total result miss")).isEqualTo(missCount);
  }

  @Test
  void refreshesAtTheNextRankWhileTheOwnerIsOut() {
    var withFeed =
        new Scenario(
            ClusterPlan.createDefault(DatabaseKind.BATCHED, 4, 30_000)
                .withCache(PLAN.cache().withRefreshes(true)));
    withFeed.runMillis(3000);
    withFeed.cluster.killProcess(
        Placement.of(withFeed.cluster.getMembership()).getOwner(KEY.getSlot()).id());
    withFeed.generateReads(3000, 3, () -> Key.of("hot"));
    withFeed.readValue(withFeed.reader);

    withFeed.commitWithoutClient(KEY, "new");
    withFeed.generateReads(3000, 1, () -> Key.of("hot"));

    long databaseReadCount = withFeed.getDatabaseReadCount();
    assertThat(withFeed.readValue(withFeed.loader)).isEqualTo("new");
    assertThat(withFeed.getDatabaseReadCount()).isEqualTo(databaseReadCount);
  }

  @Test
  void fillsTheSecondCopy() {
    writeRow("second");
    writeRow("third");
    scenario.readValue(scenario.reader);
    writeRow("fourth");
    long databaseReadCount = scenario.getDatabaseReadCount();

    scenario.cluster.killProcess(
        Placement.of(scenario.cluster.getMembership()).getOwner(KEY.getSlot()).id());

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("fourth");
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
  }

  @Test
  void rejectsRefreshThatArrivesAfterTheNextWrite() {
    var delayed = new AtomicBoolean();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, _, message) -> {
              if (message instanceof OriginMessage.ReadRequest
                  && senderId.startsWith("cache")
                  && !delayed.getAndSet(true)) {
                scenario
                    .cluster
                    .getNodeIds(Role.REPLICA)
                    .forEach(
                        id ->
                            scenario
                                .cluster
                                .findProcess(id)
                                .orElseThrow()
                                .setFaults(
                                    new InjectedFaults(
                                        Set.of(), 1500, 0, 0, InjectedFaults.UNTHROTTLED)));
              }
              return true;
            });

    writeRow("second");
    writeRow("third");
    scenario.runMillis(1000);

    assertThat(scenario.getCount("cache fills_total outcome rejected")).isPositive();
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("third");
  }

  private void writeRows(List<Key> keys, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      keys.forEach(key -> scenario.commitWithoutClient(key, "value"));
      scenario.runMillis(700);
    }
  }

  private void writeRow(String value) {
    scenario.commitWithoutClient(KEY, value);
    scenario.runMillis(700);
  }
}
