package dev.fencecache.launcher.process;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Restores the priority of a process that a busy machine leaves too little processor time.
 *
 * @param delayedExecutor runs each check after the check interval
 * @param isRunningAtIdlePriority the checks end once this is false
 */
record StarvationCheck(
    Executor delayedExecutor,
    BooleanSupplier isRunningAtIdlePriority,
    Supplier<Duration> cpuTimeReader,
    Runnable priorityRestorer) {
  private static final Duration MIN_CPU_TIME_PER_CHECK = Duration.ofMillis(300);

  void scheduleCheck() {
    Duration requiredCpuTime = cpuTimeReader.get().plus(MIN_CPU_TIME_PER_CHECK);
    delayedExecutor.execute(() -> checkCpuTime(requiredCpuTime));
  }

  private void checkCpuTime(Duration requiredCpuTime) {
    if (!isRunningAtIdlePriority.getAsBoolean()) {
      return;
    }
    if (cpuTimeReader.get().compareTo(requiredCpuTime) < 0) {
      priorityRestorer.run();
    } else {
      scheduleCheck();
    }
  }
}
