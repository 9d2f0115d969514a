package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.DatabaseBackend;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and restores of the database while the other processes run. */
class HistoryChangeTest {
  @Test
  void restartOfWholeGroupKeepsCachesReplicasSessionsAndTokens() {
    var scenario = new Scenario(DatabaseKind.STORE);
    scenario.commitValue("kept");
    scenario.runMillis(200);
    CheckedSession tokenSession = scenario.writer.resumeOn(scenario.loader.getClient());
    long copyCount = scenario.getCount("replica replica_snapshot_copies_total");

    scenario.faults.crashProcesses(scenario.cluster.getNodeIds(Role.PRIMARY_GROUP)).run();
    scenario.runMillis(6000);

    assertThat(scenario.getCount("cache history_changes_total")).isPositive();
    assertThat(List.of(scenario.writer, scenario.reader, tokenSession))
        .map(scenario::readValue)
        .containsOnly("kept");
    assertThat(scenario.getCount("client reads_total result miss")).isZero();
    assertThat(scenario.getCount("replica replica_snapshot_copies_total")).isEqualTo(copyCount);
  }

  /**
   * A client and a cache node in different histories send every read to the database. The backoff
   * of reconnections causes some skew, so this bounds its mean.
   */
  @Test
  void cacheNodesAdoptNewHistoryTogetherWithClients() {
    double meanSkewMillis =
        LongStream.of(1000, 1130, 1260, 1390, 2000)
            .map(HistoryChangeTest::measureAdoptionSkew)
            .average()
            .orElseThrow();

    assertThat(meanSkewMillis).isLessThan(150);
  }

  @Test
  void failoverWithinRunningGroupKeepsHistory() {
    var scenario = new Scenario(DatabaseKind.STORE);
    LogPosition before = scenario.cluster.getBackend().getHead();

    scenario.cluster.getBackend().setPrimaryId("primary-2");
    scenario.commitValue("new");

    assertThat(scenario.cluster.getBackend().getHead().historyId()).isEqualTo(before.historyId());
  }

  @ParameterizedTest
  @EnumSource(DatabaseKind.class)
  void restoreFailsOnlySessionsAndTokensThatSawLostWrite(DatabaseKind database) {
    var scenario = new Scenario(database);
    scenario.commitValue("kept");
    scenario.runMillis(1000);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("kept");
    DatabaseBackend.Backup backup = scenario.cluster.getBackend().createBackup();
    scenario.commitValue("lost");
    CheckedSession tokenSession = scenario.writer.resumeOn(scenario.loader.getClient());

    restoreDatabase(scenario, backup);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("kept");
    assertThat(scenario.readValue(scenario.writer)).isEqualTo(Scenario.REFUSED);
    scenario.commitValue("new");
    assertThat(scenario.readValue(scenario.writer)).isEqualTo("new");
    assertThat(scenario.readValue(tokenSession)).isEqualTo(Scenario.REFUSED);
  }

  @Test
  void lossOfLaterWritesKeepsEntriesFromBeforeFork() {
    var scenario = new Scenario(DatabaseKind.EXACT);
    scenario.commitValue("kept");
    DatabaseBackend.Backup backup = scenario.cluster.getBackend().createBackup();
    for (int index = 0; index < 5; index++) {
      scenario.commitWithoutClient(Key.of("other"), "lost");
    }
    scenario.runMillis(500);

    restoreDatabase(scenario, backup);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("kept");
    assertThat(scenario.getCount("client reads_total result miss")).isZero();

    // This write reuses a position that the cache node's stream had passed.
    scenario.commitWithoutClient(Scenario.KEY, "new");
    scenario.runMillis(1000);
    assertThat(scenario.readValue(scenario.loader)).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -86_400_000})
  void twoRestoresOfOneCopyShareNoVersion(long clockOffsetMillis) {
    var scenario = new Scenario(DatabaseKind.STORE);
    DatabaseBackend backend = scenario.cluster.getBackend();
    DatabaseBackend.Backup backup = backend.createBackup();
    scenario.faults.stepClocks(scenario.cluster.getNodeIds(Role.PRIMARY_GROUP), clockOffsetMillis);
    var versions = new ArrayList<Long>();

    for (int index = 0; index < 3; index++) {
      scenario.commitWithoutClient(Scenario.KEY, "value " + index);
      versions.add(backend.getHead().position());
      restoreDatabase(scenario, backup);
    }

    assertThat(versions).doesNotHaveDuplicates();
  }

  private static void restoreDatabase(Scenario scenario, DatabaseBackend.Backup backup) {
    scenario.faults.crashProcesses(backup.restoreDatabase()).run();
    scenario.runMillis(2000);
  }

  /** Returns the milliseconds between the first and the last adoption after a restart. */
  private static long measureAdoptionSkew(long outageMillis) {
    var scenario = new Scenario(DatabaseKind.STORE);
    Runnable restartAction =
        scenario.faults.crashProcesses(scenario.cluster.getNodeIds(Role.PRIMARY_GROUP));
    scenario.runMillis(outageMillis);
    restartAction.run();
    var adoptionCounts = new ArrayList<Long>();
    for (int millis = 0; millis < 5000; millis++) {
      scenario.runMillis(1);
      adoptionCounts.add(
          scenario.getCount("cache history_changes_total")
              + scenario.getCount("client history_changes_total"));
    }
    long finalCount = adoptionCounts.getLast();
    assertThat(finalCount).isGreaterThan(scenario.cluster.getNodeIds(Role.CACHE).size());
    return adoptionCounts.stream().filter(count -> count > 0 && count < finalCount).count();
  }
}
