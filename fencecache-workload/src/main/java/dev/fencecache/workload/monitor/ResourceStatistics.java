package dev.fencecache.workload.monitor;

import dev.fencecache.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the processes of one or more machines reported about themselves. Mergeable.
 *
 * @param peakResidentMib by role and process id
 */
public record ResourceStatistics(
    List<Second> seconds, List<PhaseResources> phases, ValueTable peakResidentMib) {
  /** Groups of {@link Second#totals}. The first three are by role. */
  public static final String CPU_CORES = "cpu_cores";

  public static final String RESIDENT_MIB = "resident_mib";
  public static final String DISK_MIB = "disk_mib";
  public static final String DATABASE_READS = "database_reads_per_s";

  /** Names in the group {@link #DATABASE_READS}. */
  public static final String PRIMARY = "primary";

  public static final String REPLICAS = "replicas";
  public static final String RETURNED = "returned";

  /** Who had applied a position: a cache node's invalidation stream, or a replica. */
  public enum LagKind {
    INVALIDATION,
    REPLICA
  }

  /** The lowest position among one machine's processes of a kind. */
  public record PositionSample(LagKind kind, long timeMicros, long position) {}

  /** The samples taken at the end of one second of the run. */
  public record Second(ValueTable totals, List<PositionSample> positions) {}

  /** Each role's CPU time, counter increases and highest gauge values in one phase. */
  public record PhaseResources(
      Map<String, Double> cpuSeconds, ValueTable counters, ValueTable maxGauges) {}

  public static ResourceStatistics createEmpty(Workload workload) {
    return new ResourceStatistics(
        Stream.generate(() -> new Second(ValueTable.createEmpty(), new ArrayList<>()))
            .limit(Math.ceilDiv(workload.getEndMicros(), 1_000_000))
            .toList(),
        Stream.generate(
                () ->
                    new PhaseResources(
                        new TreeMap<>(), ValueTable.createEmpty(), ValueTable.createEmpty()))
            .limit(workload.phases().size())
            .toList(),
        ValueTable.createEmpty());
  }

  public void addAll(ResourceStatistics other) {
    for (int index = 0; index < seconds.size(); index++) {
      seconds.get(index).totals().mergeAll(other.seconds.get(index).totals(), Double::sum);
      seconds.get(index).positions().addAll(other.seconds.get(index).positions());
    }
    for (int index = 0; index < phases.size(); index++) {
      PhaseResources phase = phases.get(index);
      PhaseResources otherPhase = other.phases.get(index);
      otherPhase
          .cpuSeconds()
          .forEach((role, value) -> phase.cpuSeconds().merge(role, value, Double::sum));
      phase.counters().mergeAll(otherPhase.counters(), Double::sum);
      phase.maxGauges().mergeAll(otherPhase.maxGauges(), Double::max);
    }
    peakResidentMib.mergeAll(other.peakResidentMib, Double::max);
  }
}
