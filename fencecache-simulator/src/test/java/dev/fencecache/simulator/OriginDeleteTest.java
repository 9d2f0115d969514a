package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SQL writers on a database whose origin has a copy of the outbox. */
class OriginDeleteTest {
  private static final int WRITES_PER_SECOND = 500;

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(DatabaseKind.BATCHED, 8, 100).withoutNearCache());
  private int writeCount;

  @BeforeEach
  void cacheRow() {
    scenario.commitValue("first");
    scenario.readRepeatedly(scenario.reader, 3);
  }

  @Test
  void sendsNoDeleteWhileRelaysKeepUp() {
    writeOtherRows(2000);

    assertThat(scenario.getCount("primary direct_records_total")).isZero();
  }

  @Test
  void showsWriteInABacklogWithoutRepairs() {
    scenario.faults.throttleOutbox(0);
    writeOtherRows(6000);
    long databaseReadCount = scenario.getDatabaseReadCount();

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("first");
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
    scenario.commitWithoutClient(KEY, "second");
    writeOtherRows(150);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
    assertThat(scenario.getCount("cache gap_repairs_total outcome read")).isZero();
  }

  @Test
  void repairsLostDeletesWithoutDatabaseReads() {
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, _, message) ->
                !(senderId.startsWith("primary") && message instanceof CacheMessage.SharedRecords));
    long databaseReadCount = scenario.getDatabaseReadCount();
    scenario.faults.throttleOutbox(0);

    scenario.commitWithoutClient(KEY, "second");
    writeOtherRows(1000);

    assertThat(scenario.getCount("cache gap_repairs_total outcome read")).isPositive();
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(databaseReadCount);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
  }

  @Test
  void bypassesCacheNodesIfAllPathsAreThrottled() {
    scenario.faults.throttleOutbox(0, /* allPaths= */ true);

    scenario.commitWithoutClient(KEY, "second");
    writeOtherRows(1000);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("first");
    writeOtherRows(4000);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
    assertThat(scenario.getCount("primary direct_records_total")).isZero();
  }

  private void writeOtherRows(int millis) {
    for (int index = 0; index < millis * WRITES_PER_SECOND / 1000; index++) {
      scenario.commitWithoutClient(Key.of("other:" + writeCount++ % 100), "v" + writeCount);
      scenario.runMillis(1000 / WRITES_PER_SECOND);
    }
  }
}
