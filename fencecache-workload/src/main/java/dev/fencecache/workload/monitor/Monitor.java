package dev.fencecache.workload.monitor;

import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.monitor.ResourceStatistics.LagKind;
import dev.fencecache.workload.monitor.ResourceStatistics.PhaseResources;
import dev.fencecache.workload.monitor.ResourceStatistics.PositionSample;
import dev.fencecache.workload.process.ProcessSupervisor;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Samples the processes of this machine once a second. */
public final class Monitor {
  // Sampling a hundred processes at one instant would itself delay requests, so the samples of a
  // second are spread over its last part.
  private static final long SAMPLING_WINDOW_MICROS = 300_000;
  private static final long MAX_SAMPLE_SPACING_MICROS = 3_000;

  private final Workload workload;
  private final RunClock clock;
  private final MachineCounters machine;
  private final @Nullable ZoneTraffic zoneTraffic;
  private final List<ProcessTracker> trackers;
  private final TcpSockets sockets = new TcpSockets();

  public Monitor(
      Workload workload,
      List<ProcessSupervisor> supervisors,
      MachineCounters machine,
      @Nullable ZoneTraffic zoneTraffic,
      RunClock clock) {
    this.zoneTraffic = zoneTraffic;
    this.machine = machine;
    this.workload = workload;
    this.clock = clock;
    this.trackers =
        supervisors.stream().map(supervisor -> new ProcessTracker(supervisor, clock)).toList();
  }

  /** Samples until the end of the run. */
  public ResourceStatistics monitorRun(ProgressPrinter progress) {
    var statistics = ResourceStatistics.createEmpty(workload);
    requestSamples(0);
    trackers.forEach(ProcessTracker::recordInitialSample);
    recordZoneTraffic(ValueTable.createEmpty());
    Map<String, Long> machineCounters = machine.readCounters();
    for (int index = 0; index < statistics.seconds().size(); index++) {
      requestSamples(Math.min(workload.getEndMicros(), (index + 1) * 1_000_000L));
      PhaseResources phase =
          statistics.phases().get(workload.findPhaseIndex(index * 1_000_000L + 500_000));
      var increases = ValueTable.createEmpty();
      for (ProcessTracker tracker : trackers) {
        tracker.recordSample(index, phase, statistics, increases);
      }
      machine
          .readCounters()
          .forEach(
              (name, value) -> {
                increases.mergeValue(
                    machine.getGroup(),
                    name,
                    (double) (value - machineCounters.getOrDefault(name, value)),
                    Double::sum);
                machineCounters.put(name, value);
              });
      recordZoneTraffic(increases);
      phase.counters().mergeAll(increases, Double::sum);
      ResourceStatistics.Second second = statistics.seconds().get(index);
      for (LagKind kind : LagKind.values()) {
        trackers.stream()
            .flatMap(tracker -> tracker.findPosition().stream())
            .filter(sample -> sample.kind() == kind)
            .min(Comparator.comparingLong(PositionSample::position))
            .ifPresent(second.positions()::add);
      }
      progress.recordSecond(index, second.totals(), increases);
    }
    return statistics;
  }

  /** Returns what the samples so far show that an operator must look into. */
  public List<String> listWarnings() {
    return trackers.stream().flatMap(tracker -> tracker.findWarning().stream()).toList();
  }

  private void recordZoneTraffic(ValueTable increases) {
    if (zoneTraffic != null) {
      zoneTraffic.recordIncreases(
          sockets.listSockets(),
          trackers.stream().flatMap(tracker -> tracker.findSocketOwner().stream()).toList(),
          increases);
    }
  }

  private void requestSamples(long endMicros) {
    long spacingMicros =
        Math.min(MAX_SAMPLE_SPACING_MICROS, SAMPLING_WINDOW_MICROS / trackers.size());
    for (int index = 0; index < trackers.size(); index++) {
      clock.sleepUntil(endMicros - (trackers.size() - index + 2) * spacingMicros);
      trackers.get(index).requestSample();
    }
  }
}
