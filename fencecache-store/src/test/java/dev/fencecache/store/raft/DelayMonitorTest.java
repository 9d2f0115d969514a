package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.store.raft.DelayMonitor.Delay;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayMonitorTest {
  private final DelayMonitor monitor = new DelayMonitor();

  @ParameterizedTest
  @CsvSource({"5, false, 0", "8, false, 37", "100, true, 95"})
  void classifiesMemberByDurationOfSleeps(int sleepMillis, boolean isSlow, int percent) {
    recordSamples(6000 / sleepMillis, sleepMillis, false);

    assertThat(monitor.isSlow()).isEqualTo(isSlow);
    assertThat(monitor.computeReportedDelay()).isEqualTo(new Delay(percent, 0));
    assertThat(monitor.isFasterSuccessor(new Delay(percent / 2, 0))).isEqualTo(isSlow);
    assertThat(monitor.isFasterSuccessor(new Delay(percent / 2 + 1, 0))).isFalse();
    assertThat(monitor.isFasterSuccessor(new Delay(0, 30))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "30, 30, false, 0",
    "30, 5000, false, 0",
    "100, 100, false, 30",
    "280, 900, true, 75"
  })
  void classifiesProcessorByFastestBenchmark(
      int firstMicros, int secondMicros, boolean isSlow, int percent) {
    for (int pingCount = 0; pingCount < 50; pingCount++) {
      monitor.recordBenchmark(firstMicros * 1000L);
      monitor.recordBenchmark(secondMicros * 1000L);
      recordSamples(20, 5, false);
    }

    assertThat(monitor.isSlow()).isEqualTo(isSlow);
    assertThat(monitor.computeReportedDelay()).isEqualTo(new Delay(percent, 0));
    assertThat(monitor.isFasterSuccessor(new Delay(0, 0))).isEqualTo(isSlow);
    assertThat(monitor.isFasterSuccessor(new Delay(percent, 0))).isFalse();
  }

  @Test
  void isSlowWithinTwoSecondsOfLosingHalfItsTime() {
    recordSamples(1090, 5, false);
    for (int cycleCount = 0; cycleCount < 20; cycleCount++) {
      recordSamples(1, 55, false);
      recordSamples(9, 5, false);
    }

    assertThat(monitor.isSlow()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"30, 30, true", "30, 1, false", "14, 14, false"})
  void isSlowOnlyIfBothPeersAreDistant(int firstMillis, int secondMillis, boolean isSlow) {
    for (int pingCount = 0; pingCount < 50; pingCount++) {
      monitor.recordRoundTrip(Duration.ofMillis(firstMillis).toNanos());
      monitor.recordRoundTrip(Duration.ofMillis(secondMillis).toNanos());
      recordSamples(20, 5, false);
    }

    assertThat(monitor.isSlow()).isEqualTo(isSlow);
    assertThat(monitor.isFasterSuccessor(new Delay(10, 15))).isEqualTo(isSlow);
    assertThat(monitor.isFasterSuccessor(new Delay(10, 16))).isFalse();
    assertThat(monitor.isFasterSuccessor(new Delay(40, 0))).isFalse();
    assertThat(monitor.isFasterSuccessor(Delay.INELIGIBLE)).isFalse();
  }

  @Test
  void ignoresBurstOfSlowSyncsAndRoundTrips() {
    recordSamples(1000, 5, false);
    for (int pingCount = 0; pingCount < 40; pingCount++) {
      monitor.recordRoundTrip(Duration.ofMillis(50).toNanos());
      recordSamples(20, 5, true);
    }

    assertThat(monitor.isSlow()).isFalse();
  }

  @Test
  void ignoresOneLongPause() {
    recordSamples(2000, 5, false);
    recordSamples(1, 60_000, false);

    assertThat(monitor.isSlow()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"30, false", "200, true"})
  void countsOnlyLongSyncs(int syncMillis, boolean isSlow) {
    for (int millis = 0; millis < 6000; millis += syncMillis) {
      recordSamples(syncMillis / 5, 5, true);
      recordSamples(1, 5, false);
    }

    assertThat(monitor.isSlow()).isEqualTo(isSlow);
  }

  @Test
  void memberThatHasResignedIsIneligibleForFiveMinutes() {
    monitor.recordResignation();

    recordSamples(299 * 200, 5, false);
    assertThat(monitor.computeReportedDelay()).isEqualTo(Delay.INELIGIBLE);
    recordSamples(200, 5, false);
    assertThat(monitor.computeReportedDelay()).isEqualTo(new Delay(0, 0));
  }

  private void recordSamples(int count, int sleepMillis, boolean isSyncLagging) {
    for (int index = 0; index < count; index++) {
      monitor.recordSample(Duration.ofMillis(sleepMillis).toNanos(), isSyncLagging);
    }
  }
}
