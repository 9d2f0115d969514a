package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four cache nodes have room for about 3,200 entries in all. Clients have no near cache. */
class SmallMemoryTest {
  private static final String VALUE = "v".repeat(1000);

  private final Scenario scenario =
      new Scenario(ClusterPlan.createDefault(DatabaseKind.EXACT, 4, 30_000).withoutNearCache());

  @Test
  void holdsRowsThatFitOnlyWithoutSecondCopies() {
    List<Key> keys = createRows("product:", 2800);
    countDatabaseReads(keys);

    assertThat(countDatabaseReads(keys)).isZero();
  }

  @Test
  void keepsSecondCopiesThatFit() {
    List<Key> keys = createRows("product:", 1400);
    countDatabaseReads(keys);

    scenario.faults.crashProcesses(List.of("cache-1"));

    assertThat(countDatabaseReads(keys)).isZero();
  }

  @Test
  void replacesWrittenValuesThatNobodyReads() {
    for (int id = 0; id < 4000; id++) {
      scenario.writer.commitWrites(
          Scenario.createWrites(Key.of("unread:" + id), VALUE),
          error -> assertThat(error).isEmpty());
      scenario.runMillis(1);
    }
    List<Key> keys = createRows("product:", 2800);
    countDatabaseReads(keys);

    assertThat(countDatabaseReads(keys)).isZero();
  }

  @Test
  void sendsOneFillPerMissOfFullNodeInThePacketOfALaterRead() {
    countDatabaseReads(createRows("scanned:", 4000));
    List<Key> keys = createRows("product:", 1000);
    var meter = new TrafficMeter(scenario.cluster);

    assertThat(countDatabaseReads(keys)).isEqualTo(1000);
    assertThat(meter.countMessages(sent -> sent.type() == CacheMessage.Fill.class)).isEqualTo(1000);
    assertThat(meter.countPackets(sent -> sent.isFromClient() && sent.isToCacheNode()))
        .isLessThan(1050);
  }

  @Test
  void servesBurstOfReadersOnFullNodeWithTwoDatabaseReads() {
    countDatabaseReads(createRows("scanned:", 4000));
    long readCount = scenario.getDatabaseReadCount();
    var outcomes = new ArrayList<ReadOutcome>();

    for (int index = 0; index < 30; index++) {
      for (CheckedSession session : List.of(scenario.writer, scenario.reader, scenario.loader)) {
        session.readKeys(List.of(Scenario.KEY), ReadRequirement.DEFAULT, outcomes::addAll);
      }
    }
    scenario.runMillis(5);

    assertThat(outcomes).hasSize(90).allMatch(outcome -> outcome.answer() != null);
    assertThat(scenario.getDatabaseReadCount() - readCount).isLessThanOrEqualTo(2);
  }

  @Test
  void readsDatabaseOnceForHedgedMiss() {
    countDatabaseReads(createRows("scanned:", 4000));
    long readCount = scenario.getDatabaseReadCount();
    var meter = new TrafficMeter(scenario.cluster);
    Runnable resume =
        scenario.faults.updateProcesses(
            scenario.cluster.getNodeIds(Role.CACHE),
            SimulatedProcess::pause,
            SimulatedProcess::resume);
    scenario.cluster.getNetwork().schedule(4_000_000, resume);

    assertThat(scenario.readValue(scenario.reader)).isEqualTo(Scenario.ABSENT);
    scenario.runMillis(100);

    assertThat(meter.countMessages(sent -> sent.type() == CacheMessage.LeaseGrant.class))
        .isEqualTo(2);
    assertThat(scenario.getDatabaseReadCount() - readCount).isOne();
  }

  /** Commits the rows, and then enough others that the nodes forget the rows' fences. */
  private List<Key> createRows(String prefix, int rowCount) {
    List<Key> keys = IntStream.range(0, rowCount).mapToObj(id -> Key.of(prefix + id)).toList();
    keys.forEach(key -> scenario.commitWithoutClient(key, VALUE));
    IntStream.range(0, 1000)
        .forEach(id -> scenario.commitWithoutClient(Key.of("other:" + id), "v"));
    scenario.runMillis(500);
    return keys;
  }

  /** Reads each key once. */
  private long countDatabaseReads(List<Key> keys) {
    long readCount = scenario.getDatabaseReadCount();
    assertThat(scenario.generateReads(keys.size(), 1, keys.iterator()::next)).isEqualTo(1);
    scenario.runMillis(600);
    return scenario.getDatabaseReadCount() - readCount;
  }
}
