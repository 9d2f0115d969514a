package dev.fencecache.workload.report;

import dev.fencecache.workload.generator.LoadGenerator;
import dev.fencecache.workload.monitor.MachineCounters;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.monitor.ThreadCounters;
import dev.fencecache.workload.process.ManagedProcess;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the load machines spent in one phase, per key read. The components are fields of the phase
 * in report.json.
 *
 * @param packetsPerKey in both directions; null on loopback
 */
public record ClientCosts(
    double localKeyShare,
    @Nullable Double packetsPerKey,
    @Nullable Double bytesPerKey,
    double clientWakeUpsPerKey,
    Map<String, Double> clientCpuUsPerKey) {
  static ClientCosts fromResources(ResourceStatistics.PhaseResources resources, double perKey) {
    Map<String, Double> client = resources.counters().getGroup(ManagedProcess.CLIENT_ROLE);
    Map<String, Double> machine =
        SecondReport.scaleValues(resources.counters().getGroup(MachineCounters.LOAD_GROUP), perKey);
    double generatorNanos =
        Math.max(
            0,
            client.getOrDefault(ThreadCounters.GENERATOR_NANOS, 0.0)
                - client.getOrDefault(LoadGenerator.CALL_CPU_METRIC, 0.0));
    double compilerNanos = client.getOrDefault(ThreadCounters.COMPILER_NANOS, 0.0);
    double collectorNanos = client.getOrDefault(ThreadCounters.COLLECTOR_NANOS, 0.0);
    double processNanos =
        1e9 * resources.cpuSeconds().getOrDefault(ManagedProcess.CLIENT_ROLE, 0.0);
    double libraryNanos =
        Math.max(0, processNanos - generatorNanos - compilerNanos - collectorNanos);
    // The client also counts each key that a view references.
    var reader = new HashMap<>(client);
    reader.putAll(resources.counters().getGroup(ManagedProcess.GATEWAY_ROLE));
    double keyCount =
        reader.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith("reads_total{"))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    return new ClientCosts(
        reader.getOrDefault("reads_total{result=near_hit}", 0.0) / Math.max(1, keyCount),
        machine.get(MachineCounters.PACKETS),
        machine.get(MachineCounters.BYTES),
        client.getOrDefault(ThreadCounters.WAKE_UPS, 0.0) * perKey,
        SecondReport.scaleValues(
            Map.of(
                "library",
                libraryNanos,
                "generator",
                generatorNanos,
                "compiler",
                compilerNanos,
                "collector",
                collectorNanos),
            perKey / 1e3));
  }
}
