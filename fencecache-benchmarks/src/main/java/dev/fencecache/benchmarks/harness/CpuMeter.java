package dev.fencecache.benchmarks.harness;

import java.util.List;

/** Measures the user and system time that some processes have used since its creation. */
public final class CpuMeter {
  private static final double CLOCK_TICK_MICROS = 10_000;

  private final List<ProcessHandle> processes;
  private final long startNanos;

  public CpuMeter(List<ProcessHandle> processes) {
    this.processes = processes;
    this.startNanos = sumCpuNanos(processes);
  }

  /** Returns at least one clock tick, so that the result can be a divisor. */
  public double readNonzeroMicros() {
    return Math.max(CLOCK_TICK_MICROS, readMicros());
  }

  public double readMicros() {
    return (double) (sumCpuNanos(processes) - startNanos) / 1e3;
  }

  private static long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(
            process ->
                process
                    .info()
                    .totalCpuDuration()
                    .orElseThrow(
                        () -> new IllegalStateException("pid=" + process.pid() + " has exited"))
                    .toNanos())
        .sum();
  }
}
