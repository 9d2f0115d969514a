package dev.fencecache.client.engine.operation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue in steps of a millisecond, which starts after a second at half of its capacity. */
class ConcurrencyLimiterTest {
  private static final int CAPACITY_PER_MILLISECOND = 50;
  private static final int MAX_UNFINISHED_COUNT = 65_536;
  private static final long NANOS_PER_MILLISECOND = 1_000_000;
  private static final long DEADLINE_NANOS = 10 * NANOS_PER_MILLISECOND;

  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(0);
  private final ArrayDeque<Long> startTimes = new ArrayDeque<>();
  private long nowNanos;
  private long unlimitedAtNanos;
  private long minLatencyNanos = NANOS_PER_MILLISECOND;
  private long refusalCount;
  private boolean stalled;
  private int onTimeCount;

  @BeforeEach
  void runBelowCapacity() {
    runMillis(1000, () -> CAPACITY_PER_MILLISECOND / 2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.5, 3})
  void servesNearlyItsCapacityOnTimeInAnOverloadAndThenRecovers(double load) {
    IntSupplier arrivals = () -> (int) (load * CAPACITY_PER_MILLISECOND);
    runMillis(4000, arrivals);
    onTimeCount = 0;

    runMillis(5000, arrivals);
    assertThat(onTimeCount).isGreaterThan(5000 * CAPACITY_PER_MILLISECOND * 85 / 100);

    runMillis(300, () -> CAPACITY_PER_MILLISECOND / 2);
    long overloadRefusalCount = refusalCount;
    runMillis(3100, () -> CAPACITY_PER_MILLISECOND / 2);
    assertThat(refusalCount).isEqualTo(overloadRefusalCount);
    assertThat(limiter.getLimit()).isEqualTo(ConcurrencyLimiter.NO_LIMIT);
  }

  @Test
  void keepsServingOnTimeAfterMinutesOfOverload() {
    IntSupplier arrivals = () -> CAPACITY_PER_MILLISECOND * 3 / 2;
    runMillis(180_000, arrivals);
    onTimeCount = 0;

    runMillis(10_000, arrivals);

    assertThat(onTimeCount).isGreaterThan(10_000 * CAPACITY_PER_MILLISECOND * 85 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 5000, 60_000})
  void refusesNoCallerWithAFixedConcurrency(int concurrency) {
    runMillis(5000, () -> concurrency - startTimes.size());
    nowNanos += 1000 * NANOS_PER_MILLISECOND;
    runMillis(5000, () -> concurrency - startTimes.size());

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingAfterABurst() {
    runMillis(100, () -> 10 * CAPACITY_PER_MILLISECOND);
    runMillis(5000, () -> CAPACITY_PER_MILLISECOND / 2);

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingIfTheQueueDrainsBetweenStalls() {
    IntSupplier arrivals = () -> CAPACITY_PER_MILLISECOND / 10;
    for (int stallMillis = 100; stallMillis < 600; stallMillis += 50) {
      stalled = true;
      runMillis(stallMillis, arrivals);
      stalled = false;
      while (!startTimes.isEmpty()) {
        runMillis(1, arrivals);
      }
    }

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingOnASlowerNetwork() {
    minLatencyNanos = 300 * NANOS_PER_MILLISECOND;

    runMillis(5000, () -> CAPACITY_PER_MILLISECOND / 2);

    assertThat(refusalCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 150})
  void endsTheLimitIfTheNetworkBecomesSlowerDuringAnOverload(int latencyMillis) {
    var random = new SplittableRandom(1);
    IntSupplier arrivals = () -> random.nextInt(CAPACITY_PER_MILLISECOND);
    runMillis(3000, () -> 2 * CAPACITY_PER_MILLISECOND);
    minLatencyNanos = latencyMillis * NANOS_PER_MILLISECOND;
    runMillis(3500, arrivals);
    long overloadRefusalCount = refusalCount;

    runMillis(10_000, arrivals);

    assertThat(refusalCount).isEqualTo(overloadRefusalCount);
    assertThat(limiter.getLimit()).isEqualTo(ConcurrencyLimiter.NO_LIMIT);
  }

  /** The correct refusal count is 0. See "Overload" in docs/known-issues.md. */
  @Test
  void mistakesASteadilyRisingLatencyForAnOverloadUntilTheLimitExpires() {
    IntSupplier arrivals = () -> CAPACITY_PER_MILLISECOND / 2;
    for (int latencyMillis = 1; latencyMillis <= 300; latencyMillis++) {
      minLatencyNanos = latencyMillis * NANOS_PER_MILLISECOND;
      runMillis(3, arrivals);
    }
    runMillis(3000, arrivals);
    assertThat(refusalCount).isPositive();
    refusalCount = 0;

    runMillis(10_000, arrivals);

    assertThat(refusalCount).isZero();
  }

  private void runMillis(int millis, IntSupplier arrivals) {
    for (int step = 0; step < millis; step++) {
      if (limiter.getLimit() == ConcurrencyLimiter.NO_LIMIT) {
        unlimitedAtNanos = nowNanos;
      } else if (nowNanos - unlimitedAtNanos > ConcurrencyLimiter.LIMIT_DURATION_NANOS) {
        limiter.expireLimit(nowNanos);
        unlimitedAtNanos = nowNanos;
      }
      for (int count = arrivals.getAsInt(); count > 0; count--) {
        if (startTimes.size() < Math.min(MAX_UNFINISHED_COUNT, limiter.getLimit())) {
          startTimes.add(nowNanos);
        } else {
          refusalCount++;
        }
      }
      nowNanos += NANOS_PER_MILLISECOND;
      for (int count = 0; count < CAPACITY_PER_MILLISECOND && isOldestDue(); count++) {
        finishOldest();
      }
    }
  }

  private boolean isOldestDue() {
    return !stalled && !startTimes.isEmpty() && nowNanos - startTimes.element() >= minLatencyNanos;
  }

  private void finishOldest() {
    if (limiter.recordFinish(startTimes.size())) {
      limiter.recordLatency(startTimes.element(), nowNanos, refusalCount);
    }
    onTimeCount += nowNanos - startTimes.remove() <= DEADLINE_NANOS ? 1 : 0;
  }
}
