package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While every replica lags and the primary is busy, refreshes wait for a replica. */
class DeferredRefreshTest {
  private static final int LAG_MILLIS = 8000;
  private static final ClusterPlan BASE_PLAN =
      ClusterPlan.createDefault(DatabaseKind.BATCHED, 1, 30_000);
  private static final ClusterPlan PLAN =
      BASE_PLAN.withCache(BASE_PLAN.cache().withRefreshes(true));
  private static final List<Key> KEYS =
      IntStream.range(0, 2000).mapToObj(index -> Key.of("row:" + index)).toList();

  private final Scenario scenario = new Scenario(PLAN.withoutNearCache());

  @BeforeEach
  void cacheRows() {
    writeRows(KEYS);
    scenario.runMillis(3000);
    readRows(KEYS);
    scenario.readValue(scenario.reader);
  }

  @Test
  void readsRowsFromLaggingReplicaOnceItHasThem() {
    startLag(LAG_MILLIS);
    long primaryReadCount = getPrimaryReadCount();

    writeRows(KEYS);
    scenario.runMillis(2 * LAG_MILLIS);

    assertThat(getPrimaryReadCount()).as("reads of the primary").isEqualTo(primaryReadCount);
    assertThat(readRows(KEYS)).as("misses").isZero();
  }

  @Test
  void servesOtherRowsWhileTheOldestIsWrittenAgain() {
    startLag(LAG_MILLIS);
    scenario.commitWithoutClient(KEY, "first");
    scenario.runMillis(500);
    writeRows(KEYS.subList(0, 100));

    for (int index = 0; index < 12; index++) {
      scenario.commitWithoutClient(KEY, "v" + index);
      scenario.runMillis(1000);
    }

    assertThat(readRows(KEYS.subList(0, 100))).as("misses behind a rewritten row").isZero();
    scenario.runMillis(LAG_MILLIS);
    long databaseReadCount = scenario.getDatabaseReadCount();
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("v11");
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
  }

  @Test
  void usesPrimaryOnceOverAQuarterOfDeferredRowsAreMissed() {
    startLag(60_000);
    writeRows(KEYS.subList(0, 100));
    assertThat(readRows(KEYS.subList(0, 25))).isEqualTo(25);
    writeRows(KEYS.subList(100, 200));
    assertThat(readRows(KEYS.subList(100, 126))).isEqualTo(26);

    writeRows(KEYS.subList(200, 300));

    assertThat(readRows(KEYS.subList(200, 300))).as("misses after costly deferrals").isZero();
  }

  @Test
  void countsMissesSeparatelyForEachReadCount() {
    List<Key> popularKeys = KEYS.subList(0, 20);
    readRows(popularKeys);
    startLag(60_000);
    writeRows(KEYS.subList(0, 1000));
    readRows(popularKeys);
    readRows(popularKeys);
    long primaryReadCount = getPrimaryReadCount();

    writeRows(KEYS.subList(1000, 2000));
    writeRows(popularKeys);

    assertThat(getPrimaryReadCount() - primaryReadCount).isEqualTo(popularKeys.size());
    assertThat(readRows(popularKeys)).isZero();
  }

  @Test
  void defersRowsThatThePrimaryDoesNotServe() {
    startLag(LAG_MILLIS);
    writeRows(KEYS.subList(0, 10));
    readRows(KEYS.subList(0, 10));
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, receiverId, message) ->
                !(message instanceof OriginMessage.ReadRequest request
                    && request.priority() == OriginMessage.ReadPriority.BACKGROUND
                    && scenario.cluster.getNodeIds(Role.PRIMARY_GROUP).contains(receiverId)));

    writeRows(KEYS.subList(10, 100));
    scenario.runMillis(2 * LAG_MILLIS);

    assertThat(readRows(KEYS.subList(10, 100))).as("misses after a failed refresh").isZero();
  }

  @Test
  void defersAgainInTheNextLag() {
    Runnable endLag = startLag(60_000);
    writeRows(KEYS.subList(0, 100));
    readRows(KEYS.subList(0, 100));
    endLag.run();
    scenario.runMillis(6000);
    writeRows(KEYS.subList(100, 200));
    startLag(60_000);
    long primaryReadCount = getPrimaryReadCount();

    writeRows(KEYS.subList(200, 300));

    assertThat(getPrimaryReadCount()).isEqualTo(primaryReadCount);
  }

  @Test
  void spreadsBacklogOverTimeWhenLagEnds() {
    Runnable endLag = startLag(60_000);
    writeRows(KEYS);

    endLag.run();
    scenario.runMillis(1000);

    assertThat(scenario.getCount("cache refreshes_total outcome read")).isBetween(1L, 1300L);
    scenario.runMillis(10_000);
    assertThat(readRows(KEYS)).isZero();
  }

  @Test
  void usesPrimaryWhileNoReplicaAnswers() {
    startLag(60_000);
    writeRows(KEYS.subList(0, 100));

    scenario.cluster.getNodeIds(Role.REPLICA).forEach(scenario.cluster::killProcess);
    scenario.runMillis(5000);
    writeRows(KEYS.subList(100, 200));
    scenario.runMillis(5000);

    assertThat(scenario.getCount("cache refreshes_total outcome dropped")).isEqualTo(100);
    assertThat(readRows(KEYS.subList(100, 200))).isZero();
  }

  @Test
  void readsHotRowFromPrimaryAtOnce() {
    var withFeed = new Scenario(PLAN);
    withFeed.commitWithoutClient(KEY, "old");
    withFeed.generateReads(3000, 5, () -> KEY);
    withFeed.faults.delayReplicas(LAG_MILLIS);
    delayRefreshAtPrimary(withFeed);
    long refreshCount = withFeed.getCount("cache refreshes_total outcome read");

    withFeed.commitWithoutClient(KEY, "new");
    withFeed.runMillis(500);

    assertThat(withFeed.getCount("cache refreshes_total outcome read"))
        .as("refreshes of the hot row")
        .isEqualTo(refreshCount + 1);
  }

  @Test
  void usesPrimaryAgainOnceItKeepsUp() {
    startLag(60_000);
    scenario.runMillis(5000);

    writeRows(KEYS.subList(0, 100));

    assertThat(readRows(KEYS.subList(0, 100))).as("misses beside an idle primary").isZero();
  }

  /** Returns the action that ends the lag. */
  private Runnable startLag(long lagMillis) {
    Runnable endLag = scenario.faults.delayReplicas(lagMillis);
    delayRefreshAtPrimary(scenario);
    return endLag;
  }

  /** Makes the cache node regard the primary as busy. The replicas must lag. */
  private static void delayRefreshAtPrimary(Scenario target) {
    Key key = Key.of("delayed");
    target.generateReads(1, 1, () -> key);
    Runnable endDelay =
        target.faults.delayProcesses(target.cluster.getNodeIds(Role.PRIMARY_GROUP), 60);
    target.commitWithoutClient(key, "value");
    target.runMillis(700);
    endDelay.run();
  }

  private long getPrimaryReadCount() {
    return scenario.getCount("primary database_reads_total");
  }

  private void writeRows(List<Key> keys) {
    keys.forEach(key -> scenario.commitWithoutClient(key, "value"));
    scenario.runMillis(700);
  }

  /** Returns the number of misses. */
  private long readRows(List<Key> keys) {
    long missCount = scenario.getCount("cache reads_total result miss");
    assertThat(scenario.generateReads(keys.size(), 1, keys.iterator()::next)).isEqualTo(1);
    return scenario.getCount("cache reads_total result miss") - missCount;
  }
}
