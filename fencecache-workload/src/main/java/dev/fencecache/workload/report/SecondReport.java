package dev.fencecache.workload.report;

import dev.fencecache.workload.check.AuditTimeline;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.monitor.ResourceStatistics.LagKind;
import dev.fencecache.workload.monitor.ValueTable;
import dev.fencecache.workload.statistics.RequestStatistics;
import dev.fencecache.workload.statistics.RequestStatistics.Count;
import dev.fencecache.workload.statistics.RunStatistics;
import java.util.Map;
import java.util.TreeMap;

/** One second of one phase in report.json. The maps of CPU, memory and disk are by role. */
public record SecondReport(
    double timeS,
    long readRequestCount,
    double onTimeShare,
    Map<Outcome, Long> errors,
    Percentiles latencyMs,
    double maxGeneratorLatenessMs,
    double maxStalenessMs,
    long violationCount,
    long writeRequestCount,
    double writeOnTimeShare,
    double maxWriteLatencyMs,
    double invalidationLagMs,
    double replicaLagMs,
    double primaryReadsPerS,
    double replicaReadsPerS,
    double returnedDatabaseReadsPerS,
    double reachableReadsPerS,
    Map<String, Double> cpuCores,
    Map<String, Double> residentMib,
    Map<String, Double> diskMib) {

  static SecondReport fromResults(MergedResults results, int phaseIndex, int secondInPhase) {
    RunStatistics.PhaseStatistics phase = results.statistics().phases().get(phaseIndex);
    RequestStatistics reads = phase.reads().getSecond(secondInPhase);
    RequestStatistics writes = phase.writes().getSecond(secondInPhase);
    double timeSeconds = phase.startMicros() / 1e6 + secondInPhase;
    ResourceStatistics.Second resources = results.resources().seconds().get((int) timeSeconds);
    ValueTable totals = resources.totals();
    return new SecondReport(
        timeSeconds,
        reads.getCount(Count.REQUESTS),
        reads.computeShare(Count.ON_TIME),
        reads.errorCounts(),
        Percentiles.fromDistribution(reads.latency()),
        reads.lateness().getMaxMillis(),
        reads.staleness().getMaxMillis(),
        reads.getCount(Count.VIOLATIONS),
        writes.getCount(Count.REQUESTS),
        writes.computeShare(Count.ON_TIME),
        writes.latency().getMaxMillis(),
        computeLagMillis(resources, LagKind.INVALIDATION, results.timeline()),
        computeLagMillis(resources, LagKind.REPLICA, results.timeline()),
        totals.getValue(ResourceStatistics.DATABASE_READS, ResourceStatistics.PRIMARY),
        totals.getValue(ResourceStatistics.DATABASE_READS, ResourceStatistics.REPLICAS),
        totals.getValue(ResourceStatistics.DATABASE_READS, ResourceStatistics.RETURNED),
        CapacityUsage.computeReachableCapacity(
            results.workload(), phase.startMicros() + secondInPhase * 1_000_000L + 500_000),
        scaleValues(totals.getGroup(ResourceStatistics.CPU_CORES), 1),
        totals.getGroup(ResourceStatistics.RESIDENT_MIB),
        totals.getGroup(ResourceStatistics.DISK_MIB));
  }

  CapacityUsage toCapacityUsage() {
    return new CapacityUsage(errors.keySet(), returnedDatabaseReadsPerS, reachableReadsPerS);
  }

  /** Returns each value times {@code factor}, rounded to three decimals. */
  static Map<String, Double> scaleValues(Map<String, Double> values, double factor) {
    var scaled = new TreeMap<String, Double>();
    values.forEach((name, value) -> scaled.put(name, Math.rint(value * factor * 1000) / 1000));
    return scaled;
  }

  private static double computeLagMillis(
      ResourceStatistics.Second resources, LagKind kind, AuditTimeline timeline) {
    return resources.positions().stream()
        .filter(sample -> sample.kind() == kind)
        .mapToDouble(
            sample ->
                Math.rint(timeline.computeLagMicros(sample.position(), sample.timeMicros()) / 1e3))
        .max()
        .orElse(0);
  }
}
