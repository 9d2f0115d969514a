package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(monitor.computeReportedPercent()).isEqualTo(percent);
    assertThat(monitor.isFasterSuccessor(percent / 2)).isTrue();
    assertThat(monitor.isFasterSuccessor(percent / 2 + 1)).isFalse();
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
    assertThat(monitor.computeReportedPercent()).isEqualTo(DelayMonitor.INELIGIBLE_PERCENT);
    recordSamples(200, 5, false);
    assertThat(monitor.computeReportedPercent()).isZero();
  }

  private void recordSamples(int count, int sleepMillis, boolean isSyncLagging) {
    for (int index = 0; index < count; index++) {
      monitor.recordSample(Duration.ofMillis(sleepMillis).toNanos(), isSyncLagging);
    }
  }
}
