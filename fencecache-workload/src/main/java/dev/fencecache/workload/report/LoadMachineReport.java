package dev.fencecache.workload.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.fencecache.workload.monitor.MachineCounters;
import dev.fencecache.workload.statistics.RequestStatistics;
import dev.fencecache.workload.statistics.RequestStatistics.Count;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One load machine in one phase of report.json.
 *
 * @param clients the numbers of the machine's clients, from 1
 * @param stealShare the share of its CPU time that the hypervisor withheld
 */
public record LoadMachineReport(
    List<Integer> clients,
    double stealShare,
    double busyShare,
    long readRequestCount,
    double onTimeShare,
    @JsonProperty("share_within_50_ms") double shareWithin50Ms,
    Percentiles generatorLatenessMs) {
  private static final double LOW_STEAL_SHARE = 0.05;

  /** Returns nothing unless {@code summary} has checked requests. */
  static Optional<LoadMachineReport> fromSummary(MachineSummary summary, int phaseIndex) {
    if (summary.checkSettings() == null || summary.checkResult() == null) {
      return Optional.empty();
    }
    RequestStatistics reads =
        summary.checkResult().statistics().phases().get(phaseIndex).reads().computeTotal();
    Map<String, Double> counters =
        summary
            .resources()
            .phases()
            .get(phaseIndex)
            .counters()
            .getGroup(MachineCounters.LOAD_GROUP);
    double tickCount = counters.getOrDefault(MachineCounters.CPU_TICKS, 1.0);
    return Optional.of(
        new LoadMachineReport(
            summary.checkSettings().clientIndexes().stream().map(index -> index + 1).toList(),
            counters.getOrDefault(MachineCounters.STEAL_TICKS, 0.0) / tickCount,
            counters.getOrDefault(MachineCounters.BUSY_TICKS, 0.0) / tickCount,
            reads.getCount(Count.REQUESTS),
            reads.computeShare(Count.ON_TIME),
            reads.computeShare(Count.WITHIN_50_MS),
            Percentiles.fromDistribution(reads.lateness())));
  }

  /**
   * Returns the on-time share of the machines with under 5% steal time, or null if they had no
   * read.
   */
  static @Nullable Double computeLowStealShare(List<LoadMachineReport> machines) {
    double onTimeCount = 0;
    long requestCount = 0;
    for (LoadMachineReport machine : machines) {
      if (machine.stealShare < LOW_STEAL_SHARE) {
        onTimeCount += machine.onTimeShare * (double) machine.readRequestCount;
        requestCount += machine.readRequestCount;
      }
    }
    return requestCount == 0 ? null : onTimeCount / (double) requestCount;
  }
}
