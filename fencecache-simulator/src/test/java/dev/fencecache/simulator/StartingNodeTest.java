package dev.fencecache.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.WriterMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.simulator.cluster.CheckedSession;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartingNodeTest {
  private static final String NODE_ID = "cache-1";
  private static final List<Key> KEYS =
      IntStream.range(0, 2000).mapToObj(id -> Key.of("product:" + id)).toList();

  private final ClusterPlan plan = ClusterPlan.createDefault(DatabaseKind.EXACT, 4, 30_000);
  private final Scenario scenario =
      new Scenario(plan.withCache(plan.cache().withFenceCapacity(16_000)).withoutNearCache());

  @Test
  void doesNotServeCopiedEntryWhoseDeleteItMissed() {
    commitAllKeys("v1");
    scenario.runMillis(1000);
    scenario.faults.throttleOutbox(0);
    scenario.faults.crashProcesses(List.of(NODE_ID)).run();
    var delay = new InjectedFaults(Set.of(), 1, 0, 0, InjectedFaults.UNTHROTTLED);
    scenario.cluster.findProcess(NODE_ID).orElseThrow().setFaults(delay);
    scenario.runMillis(200);
    var readCount = new AtomicInteger();
    scenario
        .cluster
        .getLinks()
        .addInterceptor(
            (_, receiverId, message) -> {
              if (receiverId.equals(NODE_ID) && message instanceof CacheMessage.Get) {
                readCount.incrementAndGet();
              }
              return !(receiverId.equals(NODE_ID) && message instanceof WriterMessage);
            });
    commitAllKeys("v2");

    var values = new HashSet<String>();
    for (int index = 0; index < 10 * KEYS.size(); index++) {
      CheckedSession session = scenario.reader.getClient().openSession();
      session.readKeys(
          List.of(KEYS.get(index % KEYS.size())),
          ReadRequirement.DEFAULT,
          outcomes -> values.add(new String(outcomes.getFirst().answer().value(), UTF_8)));
      scenario.cluster.getNetwork().runFor(Duration.ofNanos(2000));
    }
    scenario.runMillis(100);

    assertThat(readCount.get()).isPositive();
    assertThat(values).containsOnly("v2");
  }

  private void commitAllKeys(String value) {
    scenario.writer.commitWrites(
        KEYS.stream().flatMap(key -> Scenario.createWrites(key, value).stream()).toList(),
        error -> assertThat(error).isEmpty());
    scenario.runMillis(300);
  }
}
