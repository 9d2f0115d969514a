package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** SQL writers edit the start of a long row. Each of three zones has one client. */
class DeltaTest {
  private static final String DESCRIPTION = "a description that no edit changes".repeat(600);
  private static final ClusterPlan PLAN =
      ClusterPlan.createDefault(DatabaseKind.BATCHED, 6, 30_000)
          .withShape(new ClusterPlan.Shape(3, 3, 6, 3, 2, 3));

  @Test
  void servesEachEditInEveryZoneWithoutAMissOrTheWholeValue() {
    Scenario scenario = startScenario(PLAN.withoutNearCache());
    readInEveryZone(scenario, 0);
    long missCount = scenario.getCount("cache reads_total result miss");
    var meter = new TrafficMeter(scenario.cluster);

    for (int index = 1; index <= 5; index++) {
      writeRow(scenario, index);
      readInEveryZone(scenario, index);
    }

    assertThat(scenario.getCount("cache reads_total result miss")).isEqualTo(missCount);
    assertThat(meter.countBytes(sent -> sent.type() == CacheMessage.Deltas.class))
        .isBetween(1L, 2000L);
  }

  @Test
  void stopsSendingTheEditsOfARowWithoutReaders() {
    Scenario scenario = startScenario(PLAN.withoutNearCache());
    readInEveryZone(scenario, 0);
    var meter = new TrafficMeter(scenario.cluster);

    for (int index = 1; index <= 5; index++) {
      writeRow(scenario, index);
    }

    assertThat(meter.countMessages(sent -> sent.type() == CacheMessage.Deltas.class)).isEqualTo(2);
    readInEveryZone(scenario, 5);
  }

  @Test
  void fillsFromTheOwnerAfterALostDelta() {
    Scenario scenario = startScenario(PLAN.withoutNearCache());
    readInEveryZone(scenario, 0);
    Runnable heal =
        scenario
            .cluster
            .getLinks()
            .addInterceptor((_, _, message) -> !(message instanceof CacheMessage.Deltas));
    writeRow(scenario, 1);
    heal.run();
    scenario.readRepeatedly(findOwnerSession(scenario), 1);

    writeRow(scenario, 2);

    readInEveryZone(scenario, 2);
    assertThat(scenario.getCount("cache deltas_total outcome no_base")).isEqualTo(2);
  }

  @Test
  void keepsNearCachesCurrentWithoutSendingTheWholeValue() {
    Scenario scenario = startScenario(PLAN);
    scenario.generateReads(1500, 5, () -> KEY);
    var meter = new TrafficMeter(scenario.cluster);

    for (int index = 1; index <= 5; index++) {
      scenario.commitWithoutClient(KEY, index + DESCRIPTION);
      scenario.generateReads(1500, 1, () -> KEY);
    }

    assertThat(listSessions(scenario))
        .allMatch(session -> scenario.readValue(session).equals(5 + DESCRIPTION));
    assertThat(scenario.getCount("client near_cache_pushed_entries_total"))
        .isGreaterThanOrEqualTo(15);
    assertThat(
            meter.countMessages(
                sent ->
                    sent.type() == FeedMessage.Frame.class
                        && sent.byteCount() > DESCRIPTION.length()))
        .isZero();
  }

  private static Scenario startScenario(ClusterPlan plan) {
    var scenario = new Scenario(plan.withCache(plan.cache().withRefreshes(true)));
    scenario.commitWithoutClient(KEY, 0 + DESCRIPTION);
    // Clients return to started nodes over 90 s.
    scenario.runMillis(95_000);
    return scenario;
  }

  private static void writeRow(Scenario scenario, int index) {
    scenario.commitWithoutClient(KEY, index + DESCRIPTION);
    scenario.runMillis(700);
  }

  private static List<CheckedSession> listSessions(Scenario scenario) {
    return List.of(scenario.writer, scenario.reader, scenario.loader);
  }

  private static void readInEveryZone(Scenario scenario, int index) {
    for (CheckedSession session : listSessions(scenario)) {
      assertThat(scenario.readRepeatedly(session, 1)).containsOnly(index + DESCRIPTION);
    }
  }

  /** Returns the session in the zone of the key's owner. */
  private static CheckedSession findOwnerSession(Scenario scenario) {
    List<String> ownerZoneIds =
        scenario.cluster.listZoneProcessIds(
            Placement.of(scenario.cluster.getMembership()).getOwner(KEY.getSlot()).id());
    return listSessions(scenario).stream()
        .filter(session -> ownerZoneIds.contains(session.getClient().getProcess().getNodeId()))
        .findFirst()
        .orElseThrow();
  }
}
