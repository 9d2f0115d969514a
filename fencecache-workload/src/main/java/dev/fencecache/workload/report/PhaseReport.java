package dev.fencecache.workload.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Phase;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.monitor.ValueTable;
import dev.fencecache.workload.monitor.ZoneTraffic;
import dev.fencecache.workload.statistics.RequestStatistics;
import dev.fencecache.workload.statistics.RequestStatistics.Count;
import dev.fencecache.workload.statistics.RunStatistics;
import dev.fencecache.workload.statistics.TrafficStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One phase in report.json. docs/workloads.md defines the fields. */
public record PhaseReport(
    String name,
    boolean warmup,
    double startS,
    double durationS,
    long readRequestCount,
    long readKeyCount,
    long excludedRequestCount,
    double onTimeShare,
    double highestTargetMet,
    Map<Integer, Double> shareWithinMs,
    double answeredOnTimeShare,
    @JsonProperty("answered_share_within_50_ms") double answeredShareWithin50Ms,
    @Nullable Double lowStealOnTimeShare,
    double worstSecondOnTimeShare,
    @Nullable Double recoveryS,
    double errorShare,
    Map<Outcome, Long> errors,
    Percentiles latencyMs,
    Percentiles errorLatencyMs,
    Percentiles generatorLatenessMs,
    long writeRequestCount,
    double writeOnTimeShare,
    boolean primaryAffected,
    Map<Outcome, Long> writeErrors,
    Percentiles writeLatencyMs,
    long violationCount,
    long staleReadRequestCount,
    double maxStalenessMs,
    @JsonProperty("visibility_p99_ms") double visibilityP99Ms,
    long bypassReadCount,
    long rejectedFillCount,
    double maxInvalidationLagMs,
    double maxReplicaLagMs,
    @JsonProperty("primary_reads_per_s_peak") double primaryReadsPerSecondPeak,
    long overCapacityReadCount,
    @Nullable Double usefulCapacityShare,
    @JsonProperty("database_reads_per_1000_keys") double databaseReadsPer1000Keys,
    double cpuUsPerKey,
    Map<String, Double> cpuUsPerKeyByRole,
    Map<String, Double> cpuCores,
    @JsonUnwrapped ClientCosts clientCosts,
    @Nullable Double crossZoneByteShare,
    List<LoadMachineReport> loadMachines,
    List<StreamReport> streams,
    ValueTable counters,
    ValueTable maxGauges,
    List<SecondReport> seconds) {

  /** A read stream may be late this many times as often as its phase's target allows. */
  private static final int STREAM_LATENESS_FACTOR = 5;

  private static final double RECOVERED_ON_TIME_SHARE = 0.99;
  private static final double REQUIRED_WRITE_ON_TIME_SHARE = 0.999;

  static PhaseReport fromResults(MergedResults results, int phaseIndex) {
    Phase phase = results.workload().phases().get(phaseIndex);
    RunStatistics.PhaseStatistics statistics = results.statistics().phases().get(phaseIndex);
    ResourceStatistics.PhaseResources resources = results.resources().phases().get(phaseIndex);
    RequestStatistics reads = statistics.reads().computeTotal();
    RequestStatistics writes = statistics.writes().computeTotal();
    double durationSeconds = (phase.endMicros() - phase.startMicros()) / 1e6;
    List<SecondReport> seconds =
        IntStream.range(0, (int) Math.ceil(durationSeconds))
            .mapToObj(second -> SecondReport.fromResults(results, phaseIndex, second))
            .toList();
    List<StreamReport> readStreams = listStreams("read", statistics.reads());
    double worstStreamShare =
        readStreams.stream().mapToDouble(StreamReport::onTimeShare).min().orElse(1);
    double perKey = reads.getCount(Count.KEYS) == 0 ? 0 : 1.0 / reads.getCount(Count.KEYS);
    ValueTable counters = resources.counters();
    List<LoadMachineReport> loadMachines =
        results.summaries().stream()
            .flatMap(summary -> LoadMachineReport.fromSummary(summary, phaseIndex).stream())
            .toList();
    return new PhaseReport(
        phase.name(),
        phase.warmup(),
        phase.startMicros() / 1e6,
        durationSeconds,
        reads.getCount(Count.REQUESTS),
        reads.getCount(Count.KEYS),
        statistics.excludedCount().get(),
        reads.computeShare(Count.ON_TIME),
        Math.min(
            reads.computeShare(Count.ON_TIME), 1 - (1 - worstStreamShare) / STREAM_LATENESS_FACTOR),
        new TreeMap<>(
            Map.of(
                2,
                reads.computeShare(Count.WITHIN_2_MS),
                50,
                reads.computeShare(Count.WITHIN_50_MS),
                250,
                reads.computeShare(Count.WITHIN_250_MS))),
        reads.computeShare(Count.ANSWERED_ON_TIME),
        reads.computeShare(Count.ANSWERED_WITHIN_50_MS),
        LoadMachineReport.computeLowStealShare(loadMachines),
        seconds.stream().mapToDouble(SecondReport::onTimeShare).min().orElse(1),
        computeRecoverySeconds(phase, seconds),
        reads.computeErrorShare(),
        reads.errorCounts(),
        Percentiles.fromDistribution(reads.latency()),
        Percentiles.fromDistribution(reads.errorLatency()),
        Percentiles.fromDistribution(reads.lateness()),
        writes.getCount(Count.REQUESTS),
        writes.computeShare(Count.ON_TIME),
        results.workload().listFaults().stream()
            .anyMatch(
                fault ->
                    fault.affectsPrimary()
                        && fault.overlapsInterval(phase.startMicros(), phase.endMicros())),
        writes.errorCounts(),
        Percentiles.fromDistribution(writes.latency()),
        reads.getCount(Count.VIOLATIONS),
        reads.staleness().getCount(),
        reads.staleness().getMaxMillis(),
        statistics.visibility().getPercentileMillis(99),
        Math.round(counters.sumMetric("bypass_reads_total")),
        Math.round(
            counters.getValue(
                MemberConfig.formatRole(Role.CACHE), "fills_total{outcome=rejected}")),
        findMax(seconds, SecondReport::invalidationLagMs),
        findMax(seconds, SecondReport::replicaLagMs),
        findMax(seconds, SecondReport::primaryReadsPerS),
        Math.round(counters.sumMetric("over_capacity_reads_total")),
        CapacityUsage.computeUsefulShare(
            seconds.stream().map(SecondReport::toCapacityUsage).toList()),
        1000 * counters.sumMetric("database_reads_total") * perKey,
        1e6
            * resources.cpuSeconds().values().stream().mapToDouble(Double::doubleValue).sum()
            * perKey,
        SecondReport.scaleValues(resources.cpuSeconds(), 1e6 * perKey),
        SecondReport.scaleValues(resources.cpuSeconds(), 1 / durationSeconds),
        ClientCosts.fromResources(resources, perKey),
        // The generator counts the parts of a catalog's values, not their JSON.
        results.workload().keyspace().catalog() ? null : ZoneTraffic.computeShare(counters),
        loadMachines,
        Stream.concat(readStreams.stream(), listStreams("write", statistics.writes()).stream())
            .toList(),
        counters,
        resources.maxGauges(),
        seconds);
  }

  /** Returns whether the phase's writes let the run's score count. */
  boolean meetsWriteCondition() {
    return warmup || primaryAffected || writeOnTimeShare >= REQUIRED_WRITE_ON_TIME_SHARE;
  }

  /** Returns null if the phase's last second is still below the threshold. */
  private static @Nullable Double computeRecoverySeconds(Phase phase, List<SecondReport> seconds) {
    int recoveredIndex = seconds.size();
    while (recoveredIndex > 0
        && seconds.get(recoveredIndex - 1).onTimeShare() >= RECOVERED_ON_TIME_SHARE) {
      recoveredIndex--;
    }
    if (recoveredIndex == seconds.size()) {
      return null;
    }
    long faultStartMicros =
        phase.faults().stream().mapToLong(Fault::startMicros).min().orElse(phase.startMicros());
    return Math.max(0, seconds.get(recoveredIndex).timeS() - faultStartMicros / 1e6);
  }

  private static List<StreamReport> listStreams(String op, TrafficStatistics traffic) {
    return new TreeMap<>(traffic.byStream())
        .entrySet().stream()
            .map(entry -> StreamReport.fromStatistics(entry.getKey(), op, entry.getValue()))
            .toList();
  }

  private static double findMax(List<SecondReport> seconds, ToDoubleFunction<SecondReport> field) {
    return seconds.stream().mapToDouble(field).max().orElse(0);
  }
}
