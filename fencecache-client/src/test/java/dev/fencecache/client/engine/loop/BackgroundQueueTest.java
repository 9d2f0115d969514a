package dev.fencecache.client.engine.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final NodeContext context = network.startProcess("client");
  private final BackgroundQueue queue = new BackgroundQueue(context);

  @Test
  void runsBurstInOrderOverManyIterations() {
    List<Integer> expected = IntStream.range(0, 25_000).boxed().toList();
    var applied = new ArrayList<Integer>();

    expected.forEach(element -> queue.addTask(1, () -> applied.add(element)));
    network.runUntil(() -> !applied.isEmpty(), Duration.ofSeconds(1));

    assertThat(applied).hasSizeBetween(256, 1000);
    network.runFor(Duration.ofSeconds(1));
    assertThat(applied).isEqualTo(expected);
  }
}
