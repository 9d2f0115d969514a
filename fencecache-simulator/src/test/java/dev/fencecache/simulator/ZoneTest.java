package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of three zones has a client, a replica, a relay and two cache nodes. */
class ZoneTest {
  private static final int KEY_COUNT = 300;
  private static final long DEADLINE_NANOS = Duration.ofMillis(10).toNanos();
  private static final int WARM_UP_MILLIS = 95_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {10, 100_000})
  void readsAWriteFromTheDatabaseOnceAndThenWithinEachZone(int valueBytes) {
    Scenario scenario = startScenario(3);
    String value = "v".repeat(valueBytes);
    scenario.commitWithoutClient(KEY, value);
    scenario.runMillis(500);
    long initialReadCount = scenario.getDatabaseReadCount();
    List<String> remoteDatabaseReads =
        recordCrossZoneMessages(scenario, OriginMessage.ReadRequest.class::isInstance);

    for (CheckedSession session : listSessions(scenario)) {
      assertThat(scenario.readValue(session)).isEqualTo(value);
      scenario.runMillis(50);
    }
    List<String> remoteCacheMessages =
        recordCrossZoneMessages(scenario, CacheMessage.class::isInstance);
    for (CheckedSession session : listSessions(scenario)) {
      assertThat(scenario.readValue(session)).isEqualTo(value);
    }

    assertThat(scenario.getDatabaseReadCount() - initialReadCount).isEqualTo(1);
    assertThat(remoteDatabaseReads).isEmpty();
    assertThat(remoteCacheMessages).isEmpty();
  }

  @Test
  void asksOnlyTheOwnerForAKeyThatTheZoneLacksAndThenOnlyTheZone() {
    Scenario scenario = startScenario(3);
    var index = new AtomicInteger();
    scenario.generateReads(300, 6, () -> Key.of("item:" + index.incrementAndGet()));
    List<Key> keys = IntStream.range(0, KEY_COUNT).mapToObj(id -> Key.of("new:" + id)).toList();
    readEachKey(scenario, scenario.writer, keys);
    var firstMeter = new TrafficMeter(scenario.cluster);

    readEachKey(scenario, scenario.reader, keys);
    long requestCount =
        firstMeter.countMessages(
            sent ->
                sent.type() == CacheMessage.Get.class
                    || sent.type() == CacheMessage.SignedGet.class);
    scenario.generateReads(300, 3, () -> Key.of("item:" + index.incrementAndGet()));
    List<String> remoteMessages = recordCrossZoneMessages(scenario, CacheMessage.class::isInstance);
    readEachKey(scenario, scenario.reader, keys);

    // Without filters, two thirds of the keys would take a second request.
    assertThat(requestCount).isBetween((long) KEY_COUNT, KEY_COUNT * 6L / 5);
    assertThat(remoteMessages).isEmpty();
  }

  @Test
  void keepsABurstOfReadsInItsZone() {
    Scenario scenario = startScenario(3);
    List<Key> keys = IntStream.range(0, KEY_COUNT).mapToObj(id -> Key.of("item:" + id)).toList();
    readEachKey(scenario, scenario.reader, keys);
    scenario.runMillis(10_000);
    List<String> remoteMessages = recordCrossZoneMessages(scenario, CacheMessage.class::isInstance);

    scenario.reader.readKeys(keys, ReadRequirement.DEFAULT, _ -> {});
    scenario.runMillis(100);

    assertThat(scenario.reader.isIdle()).isTrue();
    assertThat(remoteMessages).isEmpty();
  }

  @Test
  void fillsNoValueFromAnOwnerThatHasMissedTheWrite() {
    Scenario scenario = startScenario(3);
    scenario.commitWithoutClient(KEY, "old");
    scenario.runMillis(500);
    listSessions(scenario).forEach(scenario::readValue);
    String ownerId = Placement.of(scenario.cluster.getMembership()).getOwner(KEY.getSlot()).id();
    CheckedSession remoteSession =
        listSessions(scenario).stream()
            .filter(
                session ->
                    !scenario
                        .cluster
                        .listZoneProcessIds(ownerId)
                        .contains(session.getClient().getProcess().getNodeId()))
            .findFirst()
            .orElseThrow();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, _) ->
                !receiverId.equals(ownerId) || senderId.startsWith("client"));

    scenario.commitWithoutClient(KEY, "new");
    scenario.runMillis(500);

    assertThat(scenario.readValue(remoteSession)).isEqualTo("new");
  }

  @Test
  void keepsTheFencesOfALostZoneSoThatLaggingReplicasServeItsKeys() {
    Scenario scenario = startScenario(3);
    scenario.faults.delayReplicas(8000);
    scenario.commitWithoutClient(KEY, "new");
    scenario.runMillis(500);
    Runnable restartZone =
        scenario.faults.loseHosts(scenario.cluster.listZoneProcessIds("cache-3"));
    long initialReadCount = scenario.getCount("primary database_reads_total");
    List<CheckedSession> survivors = List.of(scenario.writer, scenario.reader);

    assertThat(measureOnTimeShare(scenario, survivors, 5)).isGreaterThan(0.995);
    assertThat(scenario.getCount("primary database_reads_total") - initialReadCount)
        .isLessThan(KEY_COUNT / 20);
    assertThat(scenario.readValue(scenario.reader)).isEqualTo("new");

    restartZone.run();
    assertThat(measureOnTimeShare(scenario, survivors, 5)).isGreaterThan(0.999);
  }

  @Test
  void fillsFromTheThirdZoneWhileTheOwnerIsOut() {
    Scenario scenario = startScenario(3);
    scenario.commitWithoutClient(KEY, "value");
    scenario.runMillis(500);
    Placement placement = Placement.of(scenario.cluster.getMembership());
    scenario.readRepeatedly(findSession(scenario, placement.getNode(KEY.getSlot(), 2).id()), 1);
    scenario.faults.crashProcesses(List.of(placement.getOwner(KEY.getSlot()).id()));
    scenario.runMillis(500);
    long initialReadCount = scenario.getDatabaseReadCount();

    CheckedSession session = findSession(scenario, placement.getNode(KEY.getSlot(), 1).id());

    assertThat(scenario.readValue(session)).isEqualTo("value");
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(initialReadCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refillsAnOwnerFromEachOtherZone(int readerRank) {
    Scenario scenario = startScenario(3);
    scenario.commitWithoutClient(KEY, "value");
    scenario.runMillis(500);
    Placement placement = Placement.of(scenario.cluster.getMembership());
    String ownerId = placement.getOwner(KEY.getSlot()).id();
    scenario.readRepeatedly(
        findSession(scenario, placement.getNode(KEY.getSlot(), readerRank).id()), 1);
    long initialReadCount = scenario.getDatabaseReadCount();

    scenario.faults.crashProcesses(List.of(ownerId)).run();
    scenario.runMillis(WARM_UP_MILLIS);

    assertThat(scenario.readValue(findSession(scenario, ownerId))).isEqualTo("value");
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(initialReadCount);
  }

  @Test
  void refusesReadsOnlyInAZoneThatIsCutOff() {
    Scenario scenario = startScenario(3);
    scenario.commitValue("old");
    scenario.runMillis(500);
    assertThat(scenario.readValue(scenario.loader)).isEqualTo("old");

    Runnable heal =
        scenario.faults.isolateProcesses(scenario.cluster.listZoneProcessIds("client-3"));
    scenario.commitValue("new");

    assertThat(measureOnTimeShare(scenario, List.of(scenario.writer, scenario.reader), 5))
        .isGreaterThan(0.995);
    assertThat(scenario.readValue(scenario.loader)).isEqualTo(Scenario.REFUSED);
    heal.run();
    scenario.runMillis(2000);
    assertThat(scenario.readValue(scenario.loader)).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void passesOverSlowNodesThatWouldGetOverATenthOfTheCalls(int zoneCount) {
    Scenario scenario = startScenario(zoneCount);
    measureOnTimeShare(scenario, listSessions(scenario), 1);
    List<String> slowIds = List.of("cache-3", "cache-6", "replica-3");

    // The delay rises slowly, so that the estimate of the normal latency could follow it.
    for (int delayMillis = 2; delayMillis < 30; delayMillis += 2) {
      Runnable undo = scenario.faults.delayProcesses(slowIds, delayMillis);
      measureOnTimeShare(scenario, listSessions(scenario), 1);
      undo.run();
    }
    Runnable undo = scenario.faults.delayProcesses(slowIds, 30);

    assertThat(measureOnTimeShare(scenario, listSessions(scenario), 5)).isGreaterThan(0.995);

    undo.run();
    measureOnTimeShare(scenario, listSessions(scenario), 2);
    var readCount = new AtomicInteger();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, receiverId, message) -> {
              readCount.addAndGet(
                  message instanceof CacheMessage.Get && slowIds.contains(receiverId) ? 1 : 0);
              return true;
            });
    measureOnTimeShare(scenario, listSessions(scenario), 1);
    assertThat(readCount.get()).isGreaterThan(500);
  }

  @Test
  void returnsStreamsAndProbesToTheZonesRelayAfterItsRestart() {
    Scenario scenario = startScenario(3);
    Runnable restart = scenario.faults.crashProcesses(List.of("relay-2"));
    scenario.runMillis(3000);
    restart.run();
    scenario.runMillis(5000);

    List<String> remoteMessages =
        recordCrossZoneMessages(
            scenario,
            message ->
                message instanceof ControlMessage.ProbeReply
                    || (message instanceof StreamMessage.StreamBatch reply
                        && !reply.batch().records().isEmpty()));
    for (int index = 0; index < KEY_COUNT; index++) {
      scenario.commitWithoutClient(Key.of("product:" + index), "new");
    }
    scenario.runMillis(2000);

    assertThat(remoteMessages).isNotEmpty().noneMatch(route -> route.startsWith("relay"));
  }

  private static Scenario startScenario(int zoneCount) {
    var scenario =
        new Scenario(
            ClusterPlan.createDefault(DatabaseKind.EXACT, 6, 30_000)
                .withShape(new ClusterPlan.Shape(3, 3, 6, 3, 2, zoneCount))
                .withoutNearCache());
    scenario.runMillis(WARM_UP_MILLIS);
    return scenario;
  }

  private static List<CheckedSession> listSessions(Scenario scenario) {
    return List.of(scenario.writer, scenario.reader, scenario.loader);
  }

  private static void readEachKey(Scenario scenario, CheckedSession session, List<Key> keys) {
    for (Key key : keys) {
      session.readKeys(List.of(key), ReadRequirement.DEFAULT, _ -> {});
      scenario.runMillis(5);
    }
    // A fill can wait this long for another message.
    scenario.runMillis(600);
  }

  /** Returns the session in the zone of {@code nodeId}. */
  private static CheckedSession findSession(Scenario scenario, String nodeId) {
    List<String> zoneIds = scenario.cluster.listZoneProcessIds(nodeId);
    return listSessions(scenario).stream()
        .filter(session -> zoneIds.contains(session.getClient().getProcess().getNodeId()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a list that receives the sender and receiver of each such message between zones. */
  private static List<String> recordCrossZoneMessages(
      Scenario scenario, Predicate<Message> condition) {
    var routes = new ArrayList<String>();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, message) -> {
              if (condition.test(message)
                  && !scenario.cluster.listZoneProcessIds(senderId).contains(receiverId)) {
                routes.add(senderId + " to " + receiverId);
              }
              return true;
            });
    return routes;
  }

  /** Reads 2,000 random keys a second, none of which may fail. */
  private double measureOnTimeShare(Scenario scenario, List<CheckedSession> sessions, int seconds) {
    SimulatedNetwork network = scenario.cluster.getNetwork();
    var onTimeCount = new AtomicInteger();
    int readCount = 2000 * seconds;
    for (int index = 0; index < readCount; index++) {
      long startNanos = network.getNowNanos();
      sessions
          .get(index % sessions.size())
          .readKeys(
              List.of(Key.of("item:" + random.nextInt(KEY_COUNT))),
              ReadRequirement.DEFAULT,
              outcomes -> {
                assertThat(outcomes.getFirst().error()).isNull();
                onTimeCount.addAndGet(network.getNowNanos() - startNanos <= DEADLINE_NANOS ? 1 : 0);
              });
      network.runFor(Duration.ofNanos(500_000));
    }
    scenario.runMillis(20);
    return (double) onTimeCount.get() / readCount;
  }
}
