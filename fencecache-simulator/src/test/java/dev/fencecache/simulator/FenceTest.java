package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A session observes SQL commits, and no invalidation reaches the cache nodes. */
class FenceTest {
  private static final Key OTHER_KEY = Key.of("other");
  private static final Duration FEW_ROUND_TRIPS = Duration.ofMillis(10);

  @ParameterizedTest
  @EnumSource
  void readsUnwrittenKeyFromCacheNodeWithoutWaiting(DatabaseKind database) {
    Scenario scenario =
        startScenario(ClusterPlan.createDefault(database, 4, 30_000).withoutNearCache());
    long databaseReadCount = scenario.getDatabaseReadCount();

    for (int index = 0; index < 20; index++) {
      commitAndObserve(scenario, OTHER_KEY, "v" + index, List.of());
      assertThat(measureRead(scenario, "first")).isLessThan(FEW_ROUND_TRIPS);
    }

    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
  }

  @ParameterizedTest
  @EnumSource
  void readsWrittenKeyWithoutWaiting(DatabaseKind database) {
    Scenario scenario = startScenario(ClusterPlan.createDefault(database, 4, 30_000));

    for (int index = 0; index < 20; index++) {
      commitAndObserve(scenario, KEY, "v" + index, index % 2 == 0 ? List.of() : List.of(KEY));
      assertThat(measureRead(scenario, "v" + index)).isLessThan(FEW_ROUND_TRIPS);
    }
  }

  @Test
  void keepsUnwrittenKeyOfProbeALocalHit() {
    Scenario scenario = startScenario(ClusterPlan.createDefault(DatabaseKind.BATCHED, 4, 30_000));

    for (int index = 0; index < 20; index++) {
      commitAndObserve(scenario, OTHER_KEY, "v" + index, List.of(KEY));
      scenario.cluster.getNodeIds(Role.CACHE).forEach(scenario.cluster::killProcess);
      assertThat(measureRead(scenario, "first")).isLessThan(Duration.ofNanos(50_000));
    }
  }

  @Test
  void raisesFloorOfKeyThatProbeDoesNotName() {
    Scenario scenario = startScenario(ClusterPlan.createDefault(DatabaseKind.BATCHED, 4, 30_000));

    commitAndObserve(scenario, KEY, "second", List.of(OTHER_KEY));

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
  }

  @Test
  void probesAndReadsWithoutFencesIfTheirRepliesAreLost() {
    Scenario scenario = startScenario(ClusterPlan.createDefault(DatabaseKind.BATCHED, 4, 30_000));
    scenario
        .cluster
        .getLinks()
        .addInterceptor((_, _, message) -> !(message instanceof OriginMessage.FenceReply));

    commitAndObserve(scenario, KEY, "second", List.of(KEY));

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
  }

  private static Scenario startScenario(ClusterPlan plan) {
    var scenario = new Scenario(plan);
    scenario.commitValue("first");
    scenario.readRepeatedly(scenario.reader, 3);
    scenario.faults.throttleOutbox(0, /* allPaths= */ true);
    return scenario;
  }

  private static void commitAndObserve(
      Scenario scenario, Key key, String value, List<Key> namedKeys) {
    scenario.commitWithoutClient(key, value);
    scenario.runMillis(20);
    scenario.reader.observeCommits(namedKeys, () -> {});
    assertThat(
            scenario.cluster.getNetwork().runUntil(scenario.reader::isIdle, Duration.ofSeconds(1)))
        .isTrue();
  }

  private static Duration measureRead(Scenario scenario, String expectedValue) {
    long startNanos = scenario.cluster.getNetwork().getNowNanos();
    assertThat(scenario.readValue(scenario.reader)).isEqualTo(expectedValue);
    return Duration.ofNanos(scenario.cluster.getNetwork().getNowNanos() - startNanos);
  }
}
