package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of three zones has two cache nodes, and clients that miss 3,000 new keys a second. */
class ZonedMissTest {
  private static final int READS_PER_SECOND = 3000;

  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(DatabaseKind.EXACT, 6, 30_000)
              .withShape(new ClusterPlan.Shape(3, 3, 6, 3, 2, 3))
              .withoutNearCache());
  private final AtomicInteger keyIndex = new AtomicInteger();

  @BeforeEach
  void startMisses() {
    // The nodes' warm-up ends.
    scenario.runMillis(95_000);
    readNewKeys(3);
  }

  @Test
  void readsTheDatabaseOnceForABurstOnAKeyWithoutARecentWrite() {
    List<Long> readCounts =
        IntStream.range(0, 5)
            .mapToObj(id -> countDatabaseReadsOfBurst(Key.of("new:" + id)))
            .toList();

    assertThat(readCounts).containsOnly(1L);
  }

  @Test
  void readsTheDatabaseOnceForABurstAfterAWrite() {
    scenario.commitWithoutClient(KEY, "value");
    readNewKeys(1);

    assertThat(countDatabaseReadsOfBurst(KEY)).isEqualTo(1);
  }

  private void readNewKeys(int seconds) {
    assertThat(
            scenario.generateReads(
                READS_PER_SECOND, seconds, () -> Key.of("item:" + keyIndex.incrementAndGet())))
        .isEqualTo(1);
  }

  private long countDatabaseReadsOfBurst(Key key) {
    long initialReadCount = scenario.getDatabaseReadCount();
    var answerCount = new AtomicInteger();
    for (CheckedSession session : List.of(scenario.writer, scenario.reader, scenario.loader)) {
      session.readKeys(
          List.of(key),
          ReadRequirement.DEFAULT,
          outcomes -> answerCount.addAndGet(outcomes.getFirst().answer() == null ? 0 : 1));
    }
    scenario.runMillis(20);
    assertThat(answerCount).hasValue(3);
    return scenario.getDatabaseReadCount() - initialReadCount;
  }
}
