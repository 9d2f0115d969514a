package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.ABSENT;
import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulatedruntime.database.SimulatedDatabase;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts of failures that have caused stale reads or outages in other caches. */
class FailureScenarioTest {
  enum FenceFate {
    RETAINED,
    FORGOTTEN,
    LOST_IN_RESTART
  }

  enum LinkFailure {
    CLOSED,
    SILENT,
    LONGER_THAN_RETENTION
  }

  @ParameterizedTest
  @CsvSource({
    "v2,RETAINED",
    "v2,FORGOTTEN",
    "v2,LOST_IN_RESTART",
    "absent,RETAINED",
    "absent,FORGOTTEN",
    "absent,LOST_IN_RESTART"
  })
  void rejectsFillThatArrivesAfterItsInvalidation(String newValue, FenceFate fate) {
    ClusterPlan plan = ClusterPlan.createDefault(DatabaseKind.STORE, 1, 30_000);
    var scenario = new Scenario(plan.withCache(plan.cache().withFenceCapacity(1)));
    scenario.commitWithoutClient(KEY, "v1");
    scenario.runMillis(200);
    var fills = new ArrayList<Message>();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, _, message) ->
                !(message instanceof CacheMessage.Fill && fills.isEmpty() && fills.add(message)));
    assertThat(scenario.readValue(scenario.loader)).isEqualTo("v1");

    scenario.commitWithoutClient(KEY, newValue);
    switch (fate) {
      case RETAINED -> {}
      case FORGOTTEN -> scenario.commitWithoutClient(Key.of("product:2"), "other");
      case LOST_IN_RESTART -> scenario.faults.crashProcesses(List.of("cache-1")).run();
    }
    scenario.runMillis(500);
    scenario
        .loader
        .getClient()
        .getProcess()
        .connect(SimulatedCluster.createMember(Role.CACHE, 1), (_, _) -> {})
        .send(fills.getFirst());
    scenario.runMillis(10);

    assertThat(scenario.getCount("cache fills_total outcome rejected")).isEqualTo(1);
    assertThat(scenario.readRepeatedly(scenario.reader, 6)).containsOnly(newValue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerDoesNotShareLoadThatPrecededItsWrite(boolean deleteDropped) {
    var scenario = new Scenario(DatabaseKind.STORE);
    scenario.commitWithoutClient(KEY, "v1");
    scenario.runMillis(200);
    scenario.faults.throttleOutbox(0);
    Runnable resumeFill = scenario.pauseFill();
    if (deleteDropped) {
      scenario.dropWriterUpdates();
    }

    scenario.commitValue("v2");
    scenario
        .cluster
        .getNetwork()
        .schedule(500_000, scenario.loader.getClient().getProcess()::resume);

    assertThat(scenario.readValue(scenario.writer)).isEqualTo("v2");
    resumeFill.run();
    assertThat(scenario.readRepeatedly(scenario.writer, 2)).containsOnly("v2");
  }

  @ParameterizedTest
  @CsvSource({"STORE,false", "STORE,true", "UPPER_BOUND,false", "UPPER_BOUND,true"})
  void laggingReplicaDoesNotRestoreOldRow(DatabaseKind database, boolean nodeRestarted) {
    Scenario scenario = startWithCachedValue(database);
    scenario.faults.delayReplicas(8000);

    scenario.commitValue("v2");
    if (nodeRestarted) {
      scenario.faults.crashProcesses(List.of("cache-1")).run();
    }
    for (int second = 0; second < 15; second++) {
      assertThat(scenario.readRepeatedly(scenario.reader, 1)).isSubsetOf("v1", "v2");
      assertThat(scenario.readValue(scenario.writer)).isEqualTo("v2");
    }

    assertServedFromCache(scenario, "v2");
  }

  @ParameterizedTest
  @EnumSource(LinkFailure.class)
  void lostInvalidationLinkLeavesNoStaleEntry(LinkFailure failure) {
    Scenario scenario = startWithCachedValue(DatabaseKind.STORE);
    List<String> relayIds = scenario.cluster.getNodeIds(Role.RELAY);
    Runnable restoreLink =
        failure == LinkFailure.SILENT
            ? scenario
                .cluster
                .getLinks()
                .addInterceptor(
                    (senderId, receiverId, _) ->
                        !(relayIds.contains(senderId) && receiverId.equals("cache-1")))
            : scenario.faults.crashProcesses(relayIds);

    scenario.commitWithoutClient(KEY, "v2");
    assertThat(scenario.readRepeatedly(scenario.reader, 2)).isSubsetOf("v1", "v2");
    if (failure == LinkFailure.LONGER_THAN_RETENTION) {
      scenario.cluster.getBackend().truncateLog();
      scenario.runMillis(10);
    }
    restoreLink.run();

    assertThat(scenario.readRepeatedly(scenario.reader, 6)).isSubsetOf("v1", "v2").endsWith("v2");
    assertThat(scenario.getCount("cache stream_truncations_total") > 0)
        .isEqualTo(failure == LinkFailure.LONGER_THAN_RETENTION);
    assertServedFromCache(scenario, "v2");
  }

  @ParameterizedTest
  @EnumSource(DatabaseKind.class)
  void frozenFeedCausesNoStaleReadAndHitsReturnAfterwards(DatabaseKind database) {
    Scenario scenario = startWithCachedValue(database);
    Runnable resumeRelays =
        scenario.faults.updateProcesses(
            scenario.cluster.getNodeIds(Role.RELAY),
            SimulatedProcess::pause,
            SimulatedProcess::resume);

    for (int version = 2; version <= 6; version++) {
      scenario.commitWithoutClient(KEY, "v" + version);
      assertThat(scenario.readRepeatedly(scenario.reader, 6))
          .doesNotContain(Scenario.REFUSED)
          .endsWith("v" + version);
    }
    resumeRelays.run();
    scenario.runMillis(5000);

    assertServedFromCache(scenario, "v6");
  }

  @Test
  void entriesStayProvenByWritersDeletesWhileEveryRelayIsDown() {
    Scenario scenario = startWithCachedValue(DatabaseKind.STORE);
    Runnable restartRelays =
        scenario.faults.crashProcesses(scenario.cluster.getNodeIds(Role.RELAY));
    long readCount = scenario.getDatabaseReadCount();

    readWhileOtherKeyIsWritten(scenario, 12);
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(readCount);

    restartRelays.run();
    scenario.runMillis(2000);
    long pollCount = scenario.getCount("cache polled_heartbeats_total");
    assertServedFromCache(scenario, "v1");
    assertThat(scenario.getCount("cache polled_heartbeats_total")).isEqualTo(pollCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatRestartsWhileEveryRelayIsDownServesFromCache(boolean outboxTruncated) {
    Scenario scenario = startWithCachedValue(DatabaseKind.STORE);
    scenario.faults.crashProcesses(scenario.cluster.getNodeIds(Role.RELAY));
    if (outboxTruncated) {
      scenario.cluster.getBackend().truncateLog();
    }
    scenario.faults.crashProcesses(List.of("cache-1")).run();
    readWhileOtherKeyIsWritten(scenario, 12);

    long readCount = scenario.getDatabaseReadCount();
    readWhileOtherKeyIsWritten(scenario, 12);

    assertThat(scenario.getDatabaseReadCount()).isEqualTo(readCount);
  }

  @Test
  void heartbeatsDoNotOvertakeQueuedInvalidations() {
    Scenario scenario = startWithCachedValue(DatabaseKind.STORE);
    long startPosition = scenario.cluster.getBackend().getHead().position() - 1;
    scenario.faults.throttleOutbox(10);
    IntStream.range(0, 100)
        .forEach(id -> scenario.commitWithoutClient(Key.of("other:" + id), "v1"));
    scenario.commitWithoutClient(KEY, "v2");

    assertThat(scenario.readRepeatedly(scenario.reader, 8)).endsWith("v2");

    assertThat(scenario.getStreamPosition() - startPosition).isBetween(60L, 90L);
  }

  @ParameterizedTest
  @EnumSource(DatabaseKind.class)
  void newSubscriberCatchesUpWhileNothingIsWritten(DatabaseKind database) {
    Scenario scenario = startWithCachedValue(database);
    long head = scenario.cluster.getBackend().getHead().position();

    scenario.faults.crashProcesses(List.of("cache-1")).run();
    scenario.runMillis(100);

    assertThat(scenario.getStreamPosition()).isGreaterThanOrEqualTo(head);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hitRateRecoversAtFullLoadAfterLosingQuarterOfNodes(boolean onlyUnlisted) {
    var scenario = new Scenario(ClusterPlan.createDefault(DatabaseKind.STORE, 8, 60));
    var random = new SplittableRandom(1);
    Supplier<Key> keys = () -> Key.of("product:" + random.nextInt(600));
    scenario.generateReads(2000, 8, keys);
    List<Member> members = scenario.cluster.getMembership().members();
    List<Member> lostNodes = scenario.cluster.getMembership().getMembers(Role.CACHE).subList(0, 2);

    Runnable restoreNodes = () -> scenario.cluster.publishMembership(members);
    if (onlyUnlisted) {
      lostNodes.forEach(scenario.cluster::removeMember);
    } else {
      restoreNodes = scenario.faults.crashProcesses(lostNodes.stream().map(Member::id).toList());
    }
    scenario.generateReads(2000, 2, keys);
    restoreNodes.run();
    for (int second = 0; second < 8; second++) {
      scenario.generateReads(2000, 1, keys);
      scenario.commitValue("v" + second);
    }

    long readCount = scenario.getDatabaseReadCount();
    assertThat(scenario.generateReads(2000, 2, keys)).isEqualTo(1.0);
    assertThat(scenario.getDatabaseReadCount() - readCount).isLessThan(40);
    scenario.cluster.checkReadCapacity();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void databaseErrorsOnHotKeyCauseNoStampedeAndEvictNothing(boolean hasSessionFloor) {
    ClusterPlan plan = ClusterPlan.createDefault(DatabaseKind.EXACT, 1, 30_000);
    // A near cache would answer for as long as the session floor matters.
    Scenario scenario =
        cacheFirstValue(new Scenario(hasSessionFloor ? plan.withoutNearCache() : plan));
    Key otherKey = Key.of("product:2");
    scenario.generateReads(10, 1, () -> otherKey);
    if (hasSessionFloor) {
      scenario.commitValue("edited");
      scenario.generateReads(10, 1, () -> KEY);
    }
    scenario.commitWithoutClient(KEY, "v2");
    setFailingReads(scenario, true);
    long readCount = scenario.getDatabaseReadCount();

    scenario.generateReads(5000, 10, () -> KEY);

    assertThat(scenario.getDatabaseReadCount() - readCount).isLessThan(5000);
    assertThat(scenario.generateReads(10, 1, () -> otherKey)).isEqualTo(1.0);
    setFailingReads(scenario, false);
    scenario.generateReads(5000, 1, () -> KEY);
    assertServedFromCache(scenario, "v2");
  }

  @ParameterizedTest
  @EnumSource(DatabaseKind.class)
  void absenceObeysTheBoundAndVersionsDoNotRestart(DatabaseKind database) {
    var scenario = new Scenario(database);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo(ABSENT);
    scenario.faults.delayReplicas(8000);
    var versions = new ArrayList<Long>();

    for (String value : List.of("v1", ABSENT, "v2")) {
      scenario.commitWithoutClient(KEY, value);
      assertThat(scenario.readRepeatedly(scenario.reader, 6)).endsWith(value);
      scenario.cluster.getBackend().truncateLog();
      scenario.reader.readKeys(
          List.of(KEY),
          ReadRequirement.DEFAULT,
          outcomes -> versions.add(outcomes.getFirst().answer().version()));
      scenario.runMillis(10);
    }

    assertThat(versions.get(2)).isGreaterThan(versions.get(0));
  }

  private static Scenario startWithCachedValue(DatabaseKind database) {
    return cacheFirstValue(new Scenario(database));
  }

  private static Scenario cacheFirstValue(Scenario scenario) {
    scenario.commitValue("v1");
    scenario.runMillis(500);
    assertThat(scenario.readRepeatedly(scenario.reader, 1)).containsOnly("v1");
    return scenario;
  }

  /** Asserts that reads need no database for longer than an entry's own proof would last. */
  private static void assertServedFromCache(Scenario scenario, String expected) {
    scenario.readRepeatedly(scenario.reader, 1);
    scenario.commitWithoutClient(Key.of("unrelated"), "v1");
    scenario.runMillis(1000);
    long readCount = scenario.getDatabaseReadCount();
    assertThat(scenario.readRepeatedly(scenario.reader, 6)).containsOnly(expected);
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(readCount);
  }

  private static void readWhileOtherKeyIsWritten(Scenario scenario, int seconds) {
    for (int second = 0; second < seconds; second++) {
      scenario.writer.commitWrites(Scenario.createWrites(Key.of("other"), "v" + second), _ -> {});
      assertThat(scenario.readRepeatedly(scenario.reader, 1)).containsOnly("v1");
    }
  }

  private static void setFailingReads(Scenario scenario, boolean failing) {
    for (String id : List.of("primary-1", "replica-1", "replica-2")) {
      ((SimulatedDatabase) scenario.cluster.getDatabase(id)).setFailingReads(failing);
    }
  }
}
