package dev.fencecache.client.engine.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage.CacheStatus;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final int KEY_COUNT = 1000;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final WarmUp warmUp = new WarmUp(network.startProcess("client-1"));

  @Test
  void raisesTheWarmShareWithoutAFurtherStatus() {
    warmUp.recordStatus(new CacheStatus(0, 0, null));
    assertThat(warmUp.mayLackDeletes()).isTrue();
    assertThat(countWarmKeys()).isBetween(10L, 60L);

    network.runFor(Duration.ofSeconds(45));
    assertThat(countWarmKeys()).isBetween(450L, 550L);
    assertThat(warmUp.mayLackDeletes()).isFalse();

    network.runFor(Duration.ofSeconds(60));
    assertThat(countWarmKeys()).isEqualTo(KEY_COUNT);
    assertThat(warmUp.computeShare()).isEqualTo(1);
  }

  @Test
  void startsAgainWhenAWarmNodeCopiesSlots() {
    warmUp.recordStatus(new CacheStatus(0, 100_000, null));
    assertThat(warmUp.mayLackDeletes()).isFalse();
    assertThat(countWarmKeys()).isEqualTo(KEY_COUNT);

    warmUp.recordStatus(new CacheStatus(0, 100_000, SlotSet.of()));
    network.runFor(Duration.ofSeconds(100));

    assertThat(warmUp.mayLackDeletes()).isTrue();
    assertThat(countWarmKeys()).isBetween(10L, 60L);
  }

  private long countWarmKeys() {
    return IntStream.range(0, KEY_COUNT)
        .filter(index -> warmUp.isWarmFor(Key.of("product:" + index)))
        .count();
  }
}
