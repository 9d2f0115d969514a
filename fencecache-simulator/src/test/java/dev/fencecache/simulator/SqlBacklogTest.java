package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A sale whose writers send no deletes, and write at five sixths of the primary's read capacity.
 */
class SqlBacklogTest {
  private static final int WRITES_PER_SECOND = 500;
  private static final int ROW_COUNT = 120 * WRITES_PER_SECOND;
  private static final int READS_PER_WRITE = 16;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(DatabaseKind.STORE, 8, WRITES_PER_SECOND * 1.2)
              .withCache(CacheSettings.of(200L * ROW_COUNT).withAllocator(MemoryAllocator.HEAP))
              .withoutNearCache());
  private List<CheckedSession> sessions = List.of(scenario.reader);
  private double observedWriteShare;
  private int answerCount;

  @BeforeEach
  void fillCachesAndThrottleRelays() {
    var nextId = new AtomicInteger();
    scenario.generateReads(2 * WRITES_PER_SECOND, 60, () -> createKey(nextId.getAndIncrement()));
    runSale(2);
    scenario.faults.throttleOutbox(WRITES_PER_SECOND / 5.0);
  }

  @Test
  void readsEachRecordOnceAndKeepsEveryReadFresh() {
    double answeredShare = runSale(10);
    scenario.commitWithoutClient(Scenario.KEY, "last");
    scenario.runMillis(1000);

    assertThat(answeredShare).isEqualTo(1);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("last");
    assertThat(scenario.getCount("cache gap_repairs_total outcome read"))
        .isLessThan(10L * WRITES_PER_SECOND);
  }

  @Test
  void answersNearlyAllReadsWhileReplicasLagToo() {
    scenario.faults.delayReplicas(8000);

    double answeredShare = runSale(20);

    assertThat(answeredShare).isGreaterThan(0.99);
  }

  @Test
  void repairsGapsWhileReadsWithSessionFloorsOverloadThePrimary() {
    sessions = Stream.generate(scenario.reader.getClient()::openSession).limit(100).toList();
    observedWriteShare = 0.1;
    scenario.faults.delayReplicas(8000);

    double answeredShare = runSale(20);

    assertThat(answeredShare).isGreaterThan(0.9);
  }

  /** Returns the share of reads that were answered. */
  private double runSale(int seconds) {
    int readCount = seconds * WRITES_PER_SECOND * READS_PER_WRITE;
    answerCount = 0;
    for (int index = 0; index < readCount; index++) {
      CheckedSession session = sessions.get(index % sessions.size());
      if (index % READS_PER_WRITE == 0) {
        scenario.commitWithoutClient(
            random.nextBoolean() ? drawPopularKey() : createKey(random.nextInt(ROW_COUNT)),
            "v" + index);
        if (observedWriteShare > 0 && random.nextDouble() < observedWriteShare) {
          sessions.get(random.nextInt(sessions.size())).observeCommits();
        }
      }
      session.readKeys(
          List.of(drawPopularKey()),
          ReadRequirement.DEFAULT,
          outcomes -> answerCount += outcomes.getFirst().error() == null ? 1 : 0);
      scenario.cluster.getNetwork().runFor(Duration.ofSeconds(seconds).dividedBy(readCount));
    }
    scenario.runMillis(200);
    return (double) answerCount / readCount;
  }

  /** Approximates a Zipf distribution with exponent 1. */
  private Key drawPopularKey() {
    return createKey((int) Math.pow(ROW_COUNT, random.nextDouble()));
  }

  private static Key createKey(int id) {
    return Key.of("product:" + id);
  }
}
