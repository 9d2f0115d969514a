package dev.fencecache.simulator;

import static dev.fencecache.simulator.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One key with 5,000 reads/s and 100 edits/s, fills slower than the edits, and no near cache. */
class HotKeyTest {
  private static final int READ_COUNT = 20_000;
  private static final int READS_PER_EDIT = 50;
  private static final Duration READ_INTERVAL = Duration.ofNanos(200_000);

  /** What the cache nodes receive from the writer. */
  enum WriterMessage {
    VALUE,
    DELETE,
    NONE
  }

  @ParameterizedTest
  @CsvSource({"VALUE,50", "DELETE,15", "DELETE,50", "DELETE,150", "NONE,15", "NONE,50", "NONE,150"})
  void answersEveryReaderWithAtMostOneDatabaseReadPerEditAndCopy(
      WriterMessage writerMessage, int fillMillis) {
    Scenario scenario = startScenario(writerMessage, fillMillis);
    SimulatedNetwork network = scenario.cluster.getNetwork();
    List<CheckedSession> sessions = List.of(scenario.writer, scenario.reader, scenario.loader);
    var latencyMillis = new LongSummaryStatistics();

    for (int index = 0; index < READ_COUNT; index++) {
      if (index % READS_PER_EDIT == 0) {
        scenario.writer.commitWrites(
            Scenario.createWrites(KEY, "v" + index), error -> assertThat(error).isEmpty());
      }
      long startNanos = network.getNowNanos();
      sessions
          .get(index % sessions.size())
          .readKeys(
              List.of(KEY),
              ReadRequirement.DEFAULT,
              outcomes -> {
                assertThat(outcomes.getFirst().error()).isNull();
                latencyMillis.accept((network.getNowNanos() - startNanos) / 1_000_000);
              });
      network.runFor(READ_INTERVAL);
    }
    scenario.runMillis(2000);

    assertThat(latencyMillis.getCount()).isEqualTo(READ_COUNT);
    assertThat(latencyMillis.getMax()).isLessThan(3L * fillMillis);
    assertThat(scenario.getDatabaseReadCount())
        .isLessThanOrEqualTo(
            (long) READ_COUNT / READS_PER_EDIT * scenario.cluster.getMembership().copyCount());
  }

  private static Scenario startScenario(WriterMessage writerMessage, int fillMillis) {
    // A writer whose receipt is inexact may not offer its value.
    ClusterPlan plan =
        ClusterPlan.createDefault(
            writerMessage == WriterMessage.DELETE ? DatabaseKind.UPPER_BOUND : DatabaseKind.EXACT,
            8,
            30_000);
    var scenario = new Scenario(plan.withoutNearCache());
    if (writerMessage == WriterMessage.NONE) {
      scenario
          .cluster
          .getLinks()
          .addInterceptor(
              (_, _, message) ->
                  !(message instanceof CacheMessage.Replace
                      || message instanceof CacheMessage.Delete));
    }
    var delay = new InjectedFaults(Set.of(), fillMillis, 0, 0, InjectedFaults.UNTHROTTLED);
    for (Role role : List.of(Role.PRIMARY_GROUP, Role.REPLICA)) {
      for (String id : scenario.cluster.getNodeIds(role)) {
        scenario.cluster.findProcess(id).orElseThrow().setFaults(delay);
      }
    }
    return scenario;
  }
}
