package dev.fencecache.workload.format;

import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** A validated workload, with its scale and overrides applied. Times count from the run's start. */
public record Workload(
    String name,
    long seed,
    double scale,
    long deadlineMicros,
    long timeoutMicros,
    Topology topology,
    Keyspace keyspace,
    List<Phase> phases) {

  /** Process counts and budgets. */
  public record Topology(
      int replicaCount,
      int cacheCount,
      int clientCount,
      int sessionCount,
      double primaryReadsPerSecond,
      double replicaReadsPerSecond,
      double cacheMemoryRatio) {

    /** Returns the number of sessions in the client process {@code clientIndex}. */
    public int countSessions(int clientIndex) {
      return sessionCount / clientCount + (clientIndex < sessionCount % clientCount ? 1 : 0);
    }
  }

  /** The table's initial rows, or the products of a {@code catalog} of six tables. */
  public record Keyspace(int rowCount, String keyFormat, SizeHistogram valueSize, boolean catalog) {
    public static final String ID_PLACEHOLDER = "{id}";
  }

  public long getEndMicros() {
    return phases.getLast().endMicros();
  }

  public Duration getTimeout() {
    return Duration.ofNanos(timeoutMicros * 1000);
  }

  public List<Fault> listFaults() {
    return phases.stream().flatMap(phase -> phase.faults().stream()).toList();
  }

  /** Returns the streams of all phases. A stream's index in this list identifies it in logs. */
  public List<TrafficStream> listStreams() {
    return phases.stream().flatMap(phase -> phase.streams().stream()).toList();
  }

  public int findMaxValueSize() {
    return listStreams().stream()
        .map(TrafficStream::writes)
        .filter(Objects::nonNull)
        .map(TrafficStream.WriteOptions::valueSize)
        .filter(Objects::nonNull)
        .mapToInt(SizeHistogram::getMax)
        .reduce(keyspace.valueSize().getMax(), Math::max);
  }

  /** Returns the index of the phase that contains {@code timeMicros}, or of the nearest one. */
  public int findPhaseIndex(long timeMicros) {
    int index = 0;
    while (index < phases.size() - 1 && timeMicros >= phases.get(index).endMicros()) {
      index++;
    }
    return index;
  }
}
