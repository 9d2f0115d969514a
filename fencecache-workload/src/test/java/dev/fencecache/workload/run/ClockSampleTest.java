package dev.fencecache.workload.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockSampleTest {
  private static final long START_UPTIME_MILLIS = 70_000;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 60000000",
    "9000, 100, 60000999",
    "100, 9000, 60000000",
    "0, 400000, 60000999"
  })
  void startsAfterTheReferenceAndWithinTheError(
      long requestMicros, long replyMicros, long uptimeMicros) {
    long referenceBootNanos = -123_456_789_000L;
    long readAtNanos = referenceBootNanos + uptimeMicros * 1000;
    var sample =
        new ClockSample(
            readAtNanos - requestMicros * 1000,
            readAtNanos + replyMicros * 1000,
            uptimeMicros / 1000);

    long lagNanos =
        sample.createClock(START_UPTIME_MILLIS).startNanos()
            - (referenceBootNanos + START_UPTIME_MILLIS * 1_000_000);

    assertThat(lagNanos).isBetween(0L, sample.computeErrorMicros(Duration.ZERO) * 1000);
  }

  @Test
  void allowsForDriftUntilTheEndOfTheRun() {
    var sample = new ClockSample(0, 2_000_000, 60_000);

    assertThat(sample.computeErrorMicros(Duration.ofMinutes(5))).isEqualTo(63_000);
  }
}
