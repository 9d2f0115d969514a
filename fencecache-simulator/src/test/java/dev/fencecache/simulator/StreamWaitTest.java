package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the default settings, the key's fence ends a wait before the stream does. */
class StreamWaitTest {
  private final Scenario scenario = new Scenario(createPlan());

  ClusterPlan createPlan() {
    return ClusterPlan.createDefault(DatabaseKind.EXACT, 4, 30_000);
  }

  boolean servesFences() {
    return true;
  }

  @BeforeEach
  void cacheRow() {
    scenario.commitValue("v1");
    scenario.runMillis(3000);
    scenario.readValue(scenario.reader);
  }

  @Test
  void readsUnwrittenKeyFromTheCacheAfterObservingCommits() {
    long databaseReadCount = scenario.getDatabaseReadCount();

    for (int index = 0; index < 20; index++) {
      commitAndObserve(Key.of("other"), "v" + index);
      assertThat(scenario.readValue(scenario.reader)).isEqualTo("v1");
    }

    assertThat(scenario.getCount("cache stream_waits_total outcome reached") > 0)
        .isEqualTo(!servesFences());
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
    assertThat(scenario.getCount("client hedges_total outcome sent")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsSqlWriteAfterObservingCommits(boolean relaysAreDown) {
    if (relaysAreDown) {
      scenario.cluster.getNodeIds(Role.RELAY).forEach(scenario.cluster::killProcess);
    }

    for (int index = 2; index < 10; index++) {
      commitAndObserve(KEY, "v" + index);
      assertThat(scenario.readValue(scenario.reader)).isEqualTo("v" + index);
    }

    assertThat(scenario.getCount("cache stream_waits_total outcome timed_out") > 0)
        .isEqualTo(relaysAreDown && !servesFences());
  }

  @Test
  void doesNotWaitForTheBatchIntervals() {
    for (int index = 2; index < 20; index++) {
      assertThat(measureReadAfterWrite("v" + index)).isLessThan(Duration.ofMillis(5));
    }
  }

  @Test
  void readsAReplicaInABacklogAndTheCacheAfterIt() {
    Runnable endThrottle = scenario.faults.throttleOutbox(0.1);
    for (int index = 2; index < 20; index++) {
      measureReadAfterWrite("v" + index);
    }

    assertThat(measureReadAfterWrite("last")).isLessThan(Duration.ofMillis(5));

    endThrottle.run();
    scenario.runMillis(1000);
    readAfterWritesToOtherKey();
    long databaseReadCount = scenario.getDatabaseReadCount();
    readAfterWritesToOtherKey();
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
  }

  private void readAfterWritesToOtherKey() {
    for (int index = 0; index < 20; index++) {
      commitAndObserve(Key.of("other"), "v" + index);
      scenario.readValue(scenario.reader);
    }
  }

  private Duration measureReadAfterWrite(String value) {
    commitAndObserve(KEY, value);
    long startNanos = scenario.cluster.getNetwork().getNowNanos();
    assertThat(scenario.readValue(scenario.reader)).isEqualTo(value);
    return Duration.ofNanos(scenario.cluster.getNetwork().getNowNanos() - startNanos);
  }

  private void commitAndObserve(Key key, String value) {
    scenario.commitWithoutClient(key, value);
    scenario.runMillis(2);
    scenario.reader.observeCommits();
    scenario.cluster.getNetwork().runUntil(scenario.reader::isIdle, Duration.ofSeconds(1));
  }
}
