package dev.fencecache.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StarvationCheckTest {
  private final Queue<Runnable> pendingChecks = new ArrayDeque<>();
  private Duration cpuTime = Duration.ofSeconds(10);
  private boolean idle = true;
  private int restoreCount;

  @BeforeEach
  void scheduleCheck() {
    new StarvationCheck(pendingChecks::add, () -> idle, () -> cpuTime, () -> restoreCount++)
        .scheduleCheck();
  }

  @Test
  void restoresPriorityAfterTheFirstIntervalWithTooLittleCpuTime() {
    runInterval(2000);
    runInterval(300);
    assertThat(restoreCount).isZero();

    runInterval(299);

    assertThat(restoreCount).isOne();
    assertThat(pendingChecks).isEmpty();
  }

  @Test
  void stopsOnceTheProcessHasExitedOrLeftIdlePriority() {
    idle = false;

    runInterval(0);

    assertThat(restoreCount).isZero();
    assertThat(pendingChecks).isEmpty();
  }

  private void runInterval(long cpuMillis) {
    cpuTime = cpuTime.plusMillis(cpuMillis);
    pendingChecks.remove().run();
  }
}
