package dev.fencecache.workload.format;

import dev.fencecache.workload.format.TrafficStream.WriteOptions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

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

  /** The time after a fault in which a restart and an election can leave no primary. */
  private static final long ELECTION_MICROS = 5_000_000;

  /**
   * Process counts and budgets.
   *
   * @param requestsPerWorker the requests after which a blocking worker is replaced, or 0 for never
   */
  public record Topology(
      int replicaCount,
      int cacheCount,
      int clientCount,
      int sessionCount,
      double primaryReadsPerSecond,
      double replicaReadsPerSecond,
      double cacheMemoryRatio,
      int zoneCount,
      int clientsPerHost,
      int workersPerHost,
      int requestsPerWorker) {
    static final int DEFAULT_WORKERS_PER_HOST = 32;

    public int findHost(int clientIndex) {
      return clientIndex / clientsPerHost;
    }

    /** Returns the number of client processes on a host. The last host can have fewer. */
    public int countClients(int hostIndex) {
      return Math.min(clientsPerHost, clientCount - hostIndex * clientsPerHost);
    }

    /** Returns a client process's share of its host's blocking workers, at least one. */
    public int countWorkers(int clientIndex) {
      int hostClientCount = countClients(findHost(clientIndex));
      return Math.max(
          1, Math.ceilDiv(workersPerHost - clientIndex % clientsPerHost, hostClientCount));
    }

    /** Returns the zone of the process at {@code index} among those of {@code role}. */
    public int findZone(TargetRole role, int index) {
      return (role == TargetRole.CLIENT ? findHost(index) : index) % zoneCount;
    }

    /** Returns the number of sessions in the client process {@code clientIndex}. */
    public int countSessions(int clientIndex) {
      return sessionCount / clientCount + (clientIndex < sessionCount % clientCount ? 1 : 0);
    }
  }

  /**
   * The table's initial rows, or the products of a {@code catalog} of six tables.
   *
   * @param changedBytes the bytes of a value that a write changes, or 0 if it replaces all
   */
  public record Keyspace(
      int rowCount, String keyFormat, SizeHistogram valueSize, boolean catalog, int changedBytes) {
    /** The changed bytes start with the tag of their write. */
    public static final int MIN_CHANGED_BYTES = 8;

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

  /**
   * Returns whether {@code fault} needs a primary while another fault can keep one from existing.
   */
  public boolean mayLackPrimary(Fault fault) {
    return fault.dependsOnPrimary()
        && listFaults().stream()
            .filter(
                other ->
                    other.affectsPrimary()
                        && other.overlapsInterval(
                            fault.startMicros() - ELECTION_MICROS, fault.endMicros()))
            .anyMatch(other -> !other.equals(fault));
  }

  public boolean hasFault(Fault.Kind kind) {
    return listFaults().stream().anyMatch(fault -> fault.kind() == kind);
  }

  /** Returns this workload with every write sent through the cache. */
  public Workload withoutPlainSql() {
    return mapStreams(
        stream -> {
          WriteOptions writes = stream.writes();
          return writes == null
              ? stream
              : stream.withTraffic(
                  stream.keysPerSecond(),
                  new WriteOptions(
                      writes.deleteShare(),
                      0,
                      writes.valueSize(),
                      writes.readAfterWriteShare(),
                      writes.readAfterWriteDelayMicros()));
        });
  }

  /** Returns this workload's writes alone, all in plain SQL. */
  public Workload withOnlySqlWrites() {
    return mapStreams(
        stream -> {
          WriteOptions writes = stream.writes();
          return writes == null
              ? stream.withTraffic(0, null)
              : stream.withTraffic(
                  stream.keysPerSecond(),
                  new WriteOptions(writes.deleteShare(), 1, writes.valueSize(), 0, 0));
        });
  }

  private Workload mapStreams(UnaryOperator<TrafficStream> mapper) {
    List<Phase> mappedPhases =
        phases.stream()
            .map(
                phase ->
                    new Phase(
                        phase.name(),
                        phase.startMicros(),
                        phase.endMicros(),
                        phase.warmup(),
                        phase.streams().stream().map(mapper).toList(),
                        phase.faults()))
            .toList();
    return new Workload(
        name, seed, scale, deadlineMicros, timeoutMicros, topology, keyspace, mappedPhases);
  }
}
