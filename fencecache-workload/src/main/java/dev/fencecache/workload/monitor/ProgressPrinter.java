package dev.fencecache.workload.monitor;

import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.LoadGenerator;
import java.io.PrintWriter;
import java.util.Locale;

/**
 * Prints the phases and faults as they start, and a line of unchecked figures every five seconds.
 */
public final class ProgressPrinter {
  private static final int INTERVAL_SECONDS = 5;

  private final Workload workload;
  private final PrintWriter output;
  private ValueTable intervalTotals = ValueTable.createEmpty();
  private ValueTable intervalCounters = ValueTable.createEmpty();

  public ProgressPrinter(Workload workload, PrintWriter output) {
    this.workload = workload;
    this.output = output;
  }

  void recordSecond(int secondIndex, ValueTable totals, ValueTable counterIncreases) {
    for (Fault fault : workload.listFaults()) {
      if (fault.startMicros() / 1_000_000 == secondIndex) {
        output.printf(
            Locale.ROOT,
            "%5d s  fault: %s for %.1f s%n",
            secondIndex,
            fault.formatLabel(),
            (fault.endMicros() - fault.startMicros()) / 1e6);
      }
    }
    intervalTotals.mergeAll(totals, Double::sum);
    intervalCounters.mergeAll(counterIncreases, Double::sum);
    if ((secondIndex + 1) % INTERVAL_SECONDS == 0) {
      printInterval(secondIndex);
      intervalTotals = ValueTable.createEmpty();
      intervalCounters = ValueTable.createEmpty();
    }
    output.flush();
  }

  private void printInterval(int secondIndex) {
    String phaseName =
        workload.phases().get(workload.findPhaseIndex(secondIndex * 1_000_000L)).name();
    output.printf(Locale.ROOT, "%5d s  %-16s", secondIndex + 1, phaseName);
    double readCount = intervalCounters.sumMetric(LoadGenerator.READS_METRIC);
    double writeCount = intervalCounters.sumMetric(LoadGenerator.WRITES_METRIC);
    if (readCount + writeCount > 0) {
      output.printf(
          Locale.ROOT,
          " %,8.0f reads/s %7.3f%% on time %,7.0f writes/s %,7.0f errors/s",
          readCount / INTERVAL_SECONDS,
          readCount == 0
              ? 100
              : 100 * intervalCounters.sumMetric(LoadGenerator.ON_TIME_READS_METRIC) / readCount,
          writeCount / INTERVAL_SECONDS,
          intervalCounters.sumMetric(LoadGenerator.ERRORS_METRIC) / INTERVAL_SECONDS);
    }
    output.printf(
        Locale.ROOT,
        " %,7.0f primary reads/s %5.1f cores%n",
        intervalTotals.getValue(ResourceStatistics.DATABASE_READS, ResourceStatistics.PRIMARY)
            / INTERVAL_SECONDS,
        intervalTotals.sumGroup(ResourceStatistics.CPU_CORES) / INTERVAL_SECONDS);
  }
}
