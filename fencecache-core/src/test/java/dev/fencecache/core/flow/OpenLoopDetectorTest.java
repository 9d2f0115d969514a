package dev.fencecache.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpenLoopDetectorTest {
  private static final long DURATION_NANOS = 60_000_000_000L;
  private static final long DELAY_NANOS = 1_500_000;

  private final OpenLoopDetector detector = new OpenLoopDetector(2000, 0);

  @ParameterizedTest
  @CsvSource({"1000, 0, 0", "4000, 0.85, 1", "100000, 0.85, 1"})
  void delaysIndependentArrivalsAboveTheMinimumRate(
      int arrivalsPerSecond, double minShare, double maxShare) {
    var random = new SplittableRandom(1);
    long count = 0;
    long delayedCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; count++) {
      nowNanos += (long) (random.nextExponential() * 1e9 / arrivalsPerSecond);
      detector.recordArrivals(1, nowNanos);
      delayedCount += detector.isDelayAllowed() ? 1 : 0;
    }

    assertThat((double) delayedCount / (double) count).isBetween(minShare, maxShare);
  }

  /** A machine that is short of CPU needs the delay most, and it stalls the callers too. */
  @ParameterizedTest
  @CsvSource({"5, 20", "10, 50", "30, 200"})
  void delaysIndependentArrivalsWhoseThreadStalls(int meanStallMillis, int meanRunMillis) {
    var random = new SplittableRandom(1);
    long count = 0;
    long delayedCount = 0;
    long stallStartNanos = 0;
    long stallEndNanos = 0;
    for (long dueNanos = 0; dueNanos < DURATION_NANOS; count++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / 20_000);
      if (dueNanos > stallEndNanos) {
        stallStartNanos = dueNanos + (long) (random.nextExponential() * meanRunMillis * 1e6);
        stallEndNanos = stallStartNanos + (long) (random.nextExponential() * meanStallMillis * 1e6);
      }
      detector.recordArrivals(1, dueNanos < stallStartNanos ? dueNanos : stallEndNanos);
      delayedCount += detector.isDelayAllowed() ? 1 : 0;
    }

    assertThat((double) delayedCount / (double) count).isGreaterThan(0.7);
  }

  @ParameterizedTest
  @CsvSource({"1, 100000", "16, 300000", "128, 1000000", "64, 3000000"})
  void costsCallersThatAwaitEachReplyAtMostTwoPercent(int callerCount, long roundTripNanos) {
    long roundCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; roundCount++) {
      nowNanos += roundTripNanos + (detector.isDelayAllowed() ? DELAY_NANOS : 0);
      detector.recordArrivals(callerCount, nowNanos);
    }

    assertThat((double) roundCount * (double) roundTripNanos / DURATION_NANOS).isGreaterThan(0.98);
  }

  /** A measurement that includes a pause is below even the rate of the delayed callers. */
  @ParameterizedTest
  @ValueSource(longs = {20_000_000, 100_000_000, 200_000_000})
  void costsCallersThatAwaitEachReplyLittleAfterAPause(long pauseNanos) {
    long roundTripNanos = 500_000;
    long busyNanos = 1_000_000_000;
    long roundCount = 0;
    for (long nowNanos = pauseNanos; nowNanos < pauseNanos + busyNanos; roundCount++) {
      nowNanos += roundTripNanos + (detector.isDelayAllowed() ? DELAY_NANOS : 0);
      detector.recordArrivals(128, nowNanos);
    }

    assertThat((double) (roundCount * roundTripNanos) / (double) busyNanos).isGreaterThan(0.95);
  }

  @Test
  void endsTheDelaySoonAfterTheLastArrival() {
    long nowNanos = 0;
    while (!detector.isDelayAllowed()) {
      nowNanos += 100_000;
      detector.recordArrivals(1, nowNanos);
    }

    detector.recordArrivals(0, nowNanos + 20_000_000);

    assertThat(detector.isDelayAllowed()).isFalse();
  }
}
