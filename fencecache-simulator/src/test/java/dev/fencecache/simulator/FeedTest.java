package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three clients read 200 keys from nine cache nodes. */
class FeedTest {
  private static final int KEY_COUNT = 200;
  private static final int READS_PER_SECOND = 1500;
  private static final String NEAR_HITS = "client reads_total result near_hit";
  private static final String STREAM_STARTS = "client near_cache_stream_starts_total";

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(DatabaseKind.STORE, 9, 30_000));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, String> serverIds = new TreeMap<>();
  private int frameCount;

  @BeforeEach
  void warmUp() {
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, message) -> {
              if (message instanceof FeedMessage.Frame) {
                frameCount++;
                serverIds.put(receiverId, senderId);
              }
              return true;
            });
    measureLocalShare(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushesNewValueOfHotKeyWithin250Milliseconds(boolean inBacklog) {
    if (inBacklog) {
      scenario.faults.throttleOutbox(0);
    }
    for (int second = 0; second < 7; second++) {
      scenario.commitValue("edit " + second);
      scenario.runMillis(240);
      long hitCount = scenario.getCount(NEAR_HITS);

      assertThat(scenario.readValue(scenario.reader)).isEqualTo("edit " + second);
      assertThat(scenario.getCount(NEAR_HITS)).isEqualTo(hitCount + 1);
      assertThat(measureLocalShare(1)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryEntryWhenAFeedServerFailsAndReturns(boolean silently) {
    long startCount = scenario.getCount(STREAM_STARTS);
    List<String> ids = List.of(serverIds.get("client-1"));
    writeContinuously();

    Runnable undo =
        silently
            ? scenario.faults.updateProcesses(
                ids, SimulatedProcess::pause, SimulatedProcess::resume)
            : scenario.faults.crashProcesses(ids);
    assertThat(measureLocalShare(6)).isGreaterThan(0.99);
    undo.run();

    assertThat(measureLocalShare(35)).isGreaterThan(0.99);
    assertThat(scenario.getCount(STREAM_STARTS)).isEqualTo(startCount);
  }

  @Test
  void loadsTheHotSetIntoARestartedClient() {
    scenario.faults.crashProcesses(List.of("client-3")).run();
    CheckedSession session = scenario.cluster.getClients().get(2).openSession();
    for (int index = 0; index < 1500; index++) {
      session.readKeys(List.of(Key.of("other")), ReadRequirement.DEFAULT, _ -> {});
      scenario.runMillis(2);
    }
    long hitCount = scenario.getCount(NEAR_HITS);

    session.readKeys(
        IntStream.range(0, KEY_COUNT).mapToObj(FeedTest::createKey).toList(),
        ReadRequirement.DEFAULT,
        _ -> {});

    assertThat(scenario.getCount(NEAR_HITS)).isEqualTo(hitCount + KEY_COUNT);
  }

  @Test
  void pausedSubscriberDelaysNoOther() {
    scenario.loader.getClient().getProcess().pause();
    scenario.runMillis(1000);

    scenario.commitValue("new");
    scenario.runMillis(240);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("new");
  }

  @Test
  void replacesAFeedServerThatIsSlowButNotSilent() {
    long startCount = scenario.getCount(STREAM_STARTS);
    String slowId = serverIds.get("client-1");
    writeContinuously();

    scenario
        .cluster
        .findProcess(slowId)
        .orElseThrow()
        .setFaults(new InjectedFaults(Set.of(), 300, 0, 0, InjectedFaults.UNTHROTTLED));

    assertThat(measureLocalShare(3)).isGreaterThan(0.99);
    var receiverIds = new HashSet<String>();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (senderId, receiverId, message) -> {
              if (message instanceof FeedMessage.Frame && senderId.equals(slowId)) {
                receiverIds.add(receiverId);
              }
              return true;
            });
    assertThat(measureLocalShare(1)).isEqualTo(1);
    // The other collector has no other source for its own segments.
    assertThat(receiverIds).containsExactly(slowId.equals("cache-1") ? "cache-2" : "cache-1");
    assertThat(scenario.getCount(STREAM_STARTS)).isEqualTo(startCount);
  }

  @Test
  void keepsEveryEntryAndStreamThroughARollingRestart() {
    long startCount = scenario.getCount(STREAM_STARTS);
    long readCount = scenario.getDatabaseReadCount();

    for (String id : scenario.cluster.getNodeIds(Role.CACHE)) {
      Runnable restart = scenario.faults.crashProcesses(List.of(id));
      scenario.commitValue("edit without " + id);
      assertThat(measureLocalShare(1)).isGreaterThan(0.99);
      assertThat(scenario.readValue(scenario.reader)).isEqualTo("edit without " + id);
      restart.run();
      assertThat(measureLocalShare(3)).isGreaterThan(0.99);
    }

    assertThat(scenario.getCount(STREAM_STARTS)).isEqualTo(startCount);
    scenario.faults.crashProcesses(List.of("client-3")).run();
    var outcomes = new ArrayList<ReadOutcome>();
    scenario
        .cluster
        .getClients()
        .get(2)
        .openSession()
        .readKeys(
            IntStream.range(0, KEY_COUNT).mapToObj(FeedTest::createKey).toList(),
            ReadRequirement.DEFAULT,
            outcomes::addAll);
    scenario.runMillis(500);
    assertThat(outcomes).hasSize(KEY_COUNT).allMatch(outcome -> outcome.answer() != null);
    assertThat(scenario.getDatabaseReadCount()).isEqualTo(readCount);
  }

  @Test
  void pushesValuesAgainSoonAfterBothCopiesRestart() {
    var placement = Placement.of(scenario.cluster.getMembership());
    Runnable restart =
        scenario.faults.crashProcesses(
            placement.listTrackers(Scenario.KEY.getSlot()).stream()
                .limit(2)
                .map(Member::id)
                .toList());
    measureLocalShare(1);
    restart.run();
    measureLocalShare(4);
    scenario.commitValue("first");
    measureLocalShare(3);

    scenario.commitValue("second");
    scenario.runMillis(240);
    long hitCount = scenario.getCount(NEAR_HITS);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo("second");
    assertThat(scenario.getCount(NEAR_HITS)).isEqualTo(hitCount + 1);
  }

  @Test
  void stopsWhileNoKeyIsReadTwiceAndResumesWithPopularKeys() {
    scenario.generateReads(READS_PER_SECOND, 22, () -> createKey(random.nextInt()));
    frameCount = 0;
    scenario.generateReads(2 * READS_PER_SECOND + 300, 2, () -> createKey(random.nextInt()));
    assertThat(frameCount).isZero();

    measureLocalShare(5);

    assertThat(measureLocalShare(1)).isGreaterThan(0.99);
  }

  @Test
  void stopsAfterTheLastClientHasLeft() {
    assertThat(frameCount).isPositive();
    scenario.runMillis(25_000);
    frameCount = 0;

    scenario.runMillis(5000);

    assertThat(frameCount).isZero();
  }

  private void writeContinuously() {
    scenario.commitWithoutClient(Key.of("unread:" + random.nextInt(1000)), "value");
    scenario.cluster.getNetwork().schedule(20_000_000, this::writeContinuously);
  }

  private double measureLocalShare(int seconds) {
    long hitCount = scenario.getCount(NEAR_HITS);
    scenario.generateReads(READS_PER_SECOND, seconds, () -> createKey(random.nextInt(KEY_COUNT)));
    return (double) (scenario.getCount(NEAR_HITS) - hitCount) / READS_PER_SECOND / seconds;
  }

  private static Key createKey(int id) {
    return Key.of("product:" + id);
  }
}
