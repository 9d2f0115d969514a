package dev.fencecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.simulator.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A simulated cluster under a script. Every answer is checked against all invariants. */
final class Scenario {
  static final Key KEY = Key.of("product:1");
  static final String ABSENT = "absent";
  static final String REFUSED = "refused";

  final SimulatedCluster cluster;
  final ProcessFaults faults;
  final CheckedSession writer;
  final CheckedSession reader;
  final CheckedSession loader;

  Scenario(DatabaseKind database) {
    this(ClusterPlan.createDefault(database, 1, 30_000));
  }

  Scenario(ClusterPlan plan) {
    cluster = new SimulatedCluster(plan, new SplittableRandom(1));
    faults = new ProcessFaults(cluster);
    runMillis(1000);
    writer = cluster.getClients().get(0).openSession();
    reader = cluster.getClients().get(1).openSession();
    loader = cluster.getClients().get(2).openSession();
  }

  static List<Write> createWrites(Key key, String value) {
    byte[] bytes = value.equals(ABSENT) ? null : value.getBytes(StandardCharsets.UTF_8);
    return List.of(new Write(key, bytes, Write.ANY_VERSION));
  }

  void runMillis(long millis) {
    cluster.getNetwork().runFor(Duration.ofMillis(millis));
  }

  /** Commits directly to the database, so that no cache node receives a delete or a fill. */
  void commitWithoutClient(Key key, String value) {
    cluster.getBackend().commitWrites(createWrites(key, value));
  }

  void commitValue(String value) {
    writer.commitWrites(createWrites(KEY, value), error -> assertThat(error).isEmpty());
    waitUntil(writer::isIdle);
    runMillis(2);
  }

  /** Returns the value, {@link #ABSENT} or {@link #REFUSED}. */
  String readValue(CheckedSession session) {
    var outcomes = new ArrayList<ReadOutcome>();
    session.readKeys(List.of(KEY), ReadRequirement.DEFAULT, outcomes::addAll);
    waitUntil(session::isIdle);
    Answer answer = outcomes.getFirst().answer();
    if (answer == null) {
      return REFUSED;
    }
    return answer.value() == null ? ABSENT : new String(answer.value(), StandardCharsets.UTF_8);
  }

  /** Reads ten times a second. */
  List<String> readRepeatedly(CheckedSession session, int seconds) {
    var values = new ArrayList<String>();
    for (int index = 0; index < seconds * 10; index++) {
      values.add(readValue(session));
      runMillis(100);
    }
    return values;
  }

  /** Reads open-loop from all clients, and returns the share of reads that were answered. */
  double generateReads(int readsPerSecond, int seconds, Supplier<Key> keySupplier) {
    List<CheckedSession> sessions = List.of(writer, reader, loader);
    var answerCount = new AtomicInteger();
    int readCount = readsPerSecond * seconds;
    for (int index = 0; index < readCount; index++) {
      sessions
          .get(index % sessions.size())
          .readKeys(
              List.of(keySupplier.get()),
              ReadRequirement.DEFAULT,
              outcomes -> answerCount.addAndGet(outcomes.getFirst().answer() == null ? 0 : 1));
      cluster.getNetwork().runFor(Duration.ofSeconds(1).dividedBy(readsPerSecond));
    }
    runMillis(20);
    return (double) answerCount.get() / readCount;
  }

  /** Pauses the loader once the database has answered its miss, and returns the resume action. */
  Runnable pauseFill() {
    SimulatedProcess process = loader.getClient().getProcess();
    Runnable removeInterceptor =
        cluster
            .getLinks()
            .addInterceptor(
                (_, receiverId, message) -> {
                  if (message instanceof OriginMessage.ReadReply
                      && receiverId.equals(process.getNodeId())) {
                    process.pause();
                  }
                  return true;
                });
    loader.readKeys(List.of(KEY), ReadRequirement.DEFAULT, _ -> {});
    waitUntil(process::isPaused);
    removeInterceptor.run();
    return () -> {
      process.resume();
      runMillis(50);
    };
  }

  /** Loses the deletes and fills of the writer's client. */
  void dropWriterUpdates() {
    String writerId = writer.getClient().getProcess().getNodeId();
    cluster
        .getLinks()
        .addInterceptor(
            (senderId, _, message) ->
                !(senderId.equals(writerId)
                    && message instanceof CacheMessage
                    && message.callId() == 0));
  }

  long getCount(String name) {
    return cluster.collectCounts().getOrDefault(name, 0L);
  }

  long getDatabaseReadCount() {
    return getCount("primary database_reads_total") + getCount("replica database_reads_total");
  }

  long getStreamPosition() {
    Metrics metrics = cluster.findProcess("cache-1").orElseThrow().getMetrics();
    return (long) metrics.getGauges().get(new MetricId("stream_position", List.of())).getAsDouble();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getNetwork().runUntil(condition, Duration.ofSeconds(10))).isTrue();
  }
}
