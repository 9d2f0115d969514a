package dev.fencecache.client.engine.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Lineage;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbeWindowTest {
  @Test
  void probeThatWaitedForElectionMakesNoSourceAppearToLag() {
    long receivedAtNanos = Duration.ofMillis(800).toNanos();
    ProbeWindow window =
        ProbeWindow.EMPTY.addSample(
            new Prober.Ticket(0, 0, 0, 0), /* position= */ 2, receivedAtNanos);

    long lagNanos = window.estimateLagNanos(/* position= */ 1, receivedAtNanos);

    assertThat(lagNanos).isBetween(1L, Duration.ofMillis(10).toNanos());
  }

  @Test
  void listsOnlyPositionsThatExistedBeforeProbe() {
    ProbeWindow window =
        ProbeWindow.EMPTY
            .adoptHistory(Lineage.of(7), 10)
            .addSample(new Prober.Ticket(0, 0, 0, /* knownPosition= */ 10), /* position= */ 20, 0)
            .addSample(new Prober.Ticket(1, 1, 0, /* knownPosition= */ 20), /* position= */ 30, 1);

    assertThat(LongStream.of(19, 20, 29, 30))
        .map(validThrough -> window.findListedPosition(new Answer(7, null, 0, 1, validThrough)))
        .containsExactly(0L, 10L, 10L, 20L);
    assertThat(window.findListedPosition(new Answer(8, null, 0, 1, 30))).isZero();
  }
}
