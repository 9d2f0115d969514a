package dev.fencecache.workload.statistics;

import dev.fencecache.workload.format.Workload;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Mergeable request statistics of a run, by the phase of each scheduled start. Not thread-safe. */
public record RunStatistics(List<PhaseStatistics> phases) {
  /**
   * The statistics of one phase.
   *
   * @param excludedCount the requests of killed, restarting or paused clients
   */
  public record PhaseStatistics(
      long startMicros,
      TrafficStatistics reads,
      TrafficStatistics writes,
      Distribution visibility,
      AtomicLong excludedCount) {}

  public static RunStatistics createEmpty(Workload workload) {
    return new RunStatistics(
        workload.phases().stream()
            .map(
                phase ->
                    new PhaseStatistics(
                        phase.startMicros(),
                        TrafficStatistics.createEmpty(),
                        TrafficStatistics.createEmpty(),
                        new Distribution(2),
                        new AtomicLong()))
            .toList());
  }

  public void recordRequest(String streamName, ScoredRequest request) {
    long scheduledMicros = request.operation().scheduledMicros();
    PhaseStatistics phase = findPhase(scheduledMicros);
    TrafficStatistics traffic = request.operation().write() ? phase.writes() : phase.reads();
    traffic.getStream(streamName).recordRequest(request);
    traffic
        .getSecond((int) ((scheduledMicros - phase.startMicros()) / 1_000_000))
        .recordRequest(request);
  }

  public void recordExcluded(long scheduledMicros, long requestCount) {
    findPhase(scheduledMicros).excludedCount().addAndGet(requestCount);
  }

  public void recordVisibility(long commitMicros, long visibilityMicros) {
    findPhase(commitMicros).visibility().recordMicros(visibilityMicros);
  }

  public void addAll(RunStatistics other) {
    for (int index = 0; index < phases.size(); index++) {
      PhaseStatistics phase = phases.get(index);
      PhaseStatistics otherPhase = other.phases.get(index);
      phase.reads().addAll(otherPhase.reads());
      phase.writes().addAll(otherPhase.writes());
      phase.visibility().addAll(otherPhase.visibility());
      phase.excludedCount().addAndGet(otherPhase.excludedCount().get());
    }
  }

  private PhaseStatistics findPhase(long timeMicros) {
    int index = phases.size() - 1;
    while (index > 0 && timeMicros < phases.get(index).startMicros()) {
      index--;
    }
    return phases.get(index);
  }
}
