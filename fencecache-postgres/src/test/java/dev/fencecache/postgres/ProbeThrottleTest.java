package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs in simulated time. */
class ProbeThrottleTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess process = network.startProcess("origin");
  private final ProbeThrottle throttle = new ProbeThrottle(process);
  private final Set<Long> startTimes = new HashSet<>();
  private final List<Duration> delays = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, 1000, 0", "4, 1000, 0", "12, 210, 5", "25, 126, 8", "1000, 126, 8"})
  void startsEveryProbeWithinIntervalOfWriteRate(
      int writesPerMillisecond, int maxStartCount, int maxDelayMillis) {
    runSecond(writesPerMillisecond, /* hasProbes= */ false);

    runSecond(writesPerMillisecond, /* hasProbes= */ true);
    network.runFor(Duration.ofMillis(10));

    assertThat(delays).hasSize(1000).allMatch(delay -> delay.toMillis() <= maxDelayMillis);
    assertThat(startTimes).hasSizeBetween(maxStartCount * 9 / 10, maxStartCount);
  }

  @Test
  void startsIsolatedProbeAtOnceAtHighWriteRate() {
    runSecond(25, /* hasProbes= */ false);

    startProbe();

    assertThat(delays).containsExactly(Duration.ZERO);
  }

  @Test
  void endsDelayAfterWritesStop() {
    runSecond(25, /* hasProbes= */ true);
    runSecond(0, /* hasProbes= */ true);
    delays.clear();

    runSecond(0, /* hasProbes= */ true);

    assertThat(delays).hasSize(1000).containsOnly(Duration.ZERO);
  }

  private void runSecond(int writesPerMillisecond, boolean hasProbes) {
    for (int index = 0; index < 1000; index++) {
      if (writesPerMillisecond > 0) {
        throttle.countWrites(writesPerMillisecond);
      }
      if (hasProbes) {
        startProbe();
      }
      network.runFor(Duration.ofMillis(1));
    }
  }

  private void startProbe() {
    long callNanos = process.readNanos();
    throttle.startProbe(
        () -> {
          startTimes.add(process.readNanos());
          delays.add(Duration.ofNanos(process.readNanos() - callNanos));
        });
  }
}
