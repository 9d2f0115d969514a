package dev.fencecache.client.engine.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbeWindowTest {
  @Test
  void probeThatWaitedForElectionMakesNoSourceAppearToLag() {
    long receivedAtNanos = Duration.ofMillis(800).toNanos();
    ProbeWindow window = ProbeWindow.EMPTY.addSample(0, 0, /* position= */ 2, receivedAtNanos);

    long lagNanos = window.estimateLagNanos(/* position= */ 1, receivedAtNanos);

    assertThat(lagNanos).isBetween(1L, Duration.ofMillis(10).toNanos());
  }
}
