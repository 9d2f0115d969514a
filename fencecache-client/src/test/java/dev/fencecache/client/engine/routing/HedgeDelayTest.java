package dev.fencecache.client.engine.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgeDelayTest {
  @ParameterizedTest
  @ValueSource(ints = {200, 20_000, 500_000})
  void treatsRecurringBurstsAsNormalAtAnyCallRate(int callsPerSecond) {
    var estimator = new HedgeDelay(Duration.ofMillis(3));
    int slowCount = 0;

    for (long index = 0; index < 10L * callsPerSecond; index++) {
      long nowNanos = index * 1_000_000_000 / callsPerSecond;
      long latencyNanos = nowNanos % 100_000_000 < 20_000_000 ? 15_000_000 : 3_000_000;
      slowCount += latencyNanos > estimator.getDelayNanos() ? 1 : 0;
      estimator.recordLatency(latencyNanos, nowNanos);
    }

    assertThat(slowCount / (10.0 * callsPerSecond)).isLessThan(0.05);
  }
}
