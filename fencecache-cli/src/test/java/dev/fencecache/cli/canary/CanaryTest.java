package dev.fencecache.cli.canary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.metrics.Metrics;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CanaryTest {
  private final Metrics metrics = new Metrics();

  /** A cluster that shows a write after a fixed delay. Reads are 100 ms apart. */
  private static final class DelayedTarget implements Canary.Target {
    private final long visibleAtNanos;
    private long nowNanos;

    DelayedTarget(Duration delay) {
      visibleAtNanos = delay.toNanos();
    }

    @Override
    public long commitRow() {
      return 2;
    }

    @Override
    public long readVersion() {
      return nowNanos >= visibleAtNanos ? 2 : 1;
    }

    @Override
    public long readNanos() {
      return nowNanos;
    }

    @Override
    public void waitBeforeNextRead() {
      nowNanos += Duration.ofMillis(100).toNanos();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "350, 300, false", "5050, 5000, false", "60000, 5100, true"})
  void measuresUntilTheLastReadThatMissedTheWrite(
      long delayMillis, long expectedMillis, boolean expectedViolation) {
    var canary = new Canary(new DelayedTarget(Duration.ofMillis(delayMillis)), metrics);

    assertThat(canary.measureStaleness().staleness()).hasMillis(expectedMillis);
    assertThat(canary.hasFailed()).isEqualTo(expectedViolation);
    assertThat(metrics.getCounter("canary_violations_total").getCount())
        .isEqualTo(expectedViolation ? 1 : 0);
  }
}
