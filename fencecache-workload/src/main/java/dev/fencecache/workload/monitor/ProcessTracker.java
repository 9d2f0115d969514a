package dev.fencecache.workload.monitor;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.monitor.ResourceStatistics.LagKind;
import dev.fencecache.workload.monitor.ResourceStatistics.PhaseResources;
import dev.fencecache.workload.monitor.ResourceStatistics.PositionSample;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.process.ManagedProcess.Sample;
import dev.fencecache.workload.process.ProcessSupervisor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Turns one process's cumulative samples into increases, across restarts. Not thread-safe. */
final class ProcessTracker {
  private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(600);
  private static final int DISK_SAMPLE_INTERVAL_SECONDS = 5;
  // A restarted process replays old records or copies a snapshot, which is not lag.
  private static final long CATCH_UP_MICROS = 3_000_000;
  private static final double BYTES_PER_MIB = 1 << 20;
  private static final String TLS_FAILURES = "dropped_connections_total{reason=tls}";
  private static final Sample ZERO_SAMPLE = new Sample(0, 0, 0, Map.of());

  private record TimedSample(long timeMicros, Sample sample) {}

  private final ProcessSupervisor supervisor;
  private final String role;
  private final RunClock clock;
  private CompletableFuture<Optional<TimedSample>> request =
      CompletableFuture.completedFuture(Optional.empty());
  private @Nullable TimedSample previous;
  private long caughtUpMicros = Long.MIN_VALUE;
  private long diskBytes;
  private long maxTlsFailureCount;

  ProcessTracker(ProcessSupervisor supervisor, RunClock clock) {
    this.supervisor = supervisor;
    this.role = supervisor.getProcess().getRole();
    this.clock = clock;
  }

  void requestSample() {
    request =
        supervisor.isKilled() || supervisor.isPaused()
            ? CompletableFuture.completedFuture(Optional.empty())
            : supervisor
                .getProcess()
                .requestSample()
                .thenApply(
                    result ->
                        result.map(
                            sample ->
                                new TimedSample(clock.readMicros(), addThreadCounters(sample))))
                .completeOnTimeout(
                    Optional.empty(), SAMPLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Takes the requested sample as the state at the start of the run. */
  void recordInitialSample() {
    previous = request.join().orElse(null);
  }

  /**
   * Adds the requested sample to the statistics, and its counter increases to {@code increases}.
   */
  void recordSample(
      int secondIndex, PhaseResources phase, ResourceStatistics statistics, ValueTable increases) {
    ValueTable totals = statistics.seconds().get(secondIndex).totals();
    if (secondIndex % DISK_SAMPLE_INTERVAL_SECONDS == 0) {
      diskBytes = supervisor.getProcess().measureDiskBytes();
    }
    totals.mergeValue(
        ResourceStatistics.DISK_MIB, role, Math.rint(diskBytes / BYTES_PER_MIB), Double::sum);
    TimedSample current = request.join().orElse(null);
    if (current != null) {
      if (previous != null) {
        recordIncreases(previous, current, totals, phase, increases);
      }
      previous = current;
      maxTlsFailureCount =
          Math.max(maxTlsFailureCount, (long) getMetric(current.sample(), TLS_FAILURES));
    }
    if (previous != null && !supervisor.isKilled()) {
      double residentMib = Math.rint(previous.sample().residentBytes() / BYTES_PER_MIB);
      totals.mergeValue(ResourceStatistics.RESIDENT_MIB, role, residentMib, Double::sum);
      statistics
          .peakResidentMib()
          .mergeValue(role, supervisor.getProcess().getId(), residentMib, Double::max);
    }
  }

  /** Returns the process with the pid of its last sample. */
  Optional<ZoneTraffic.Owner> findSocketOwner() {
    return Optional.ofNullable(previous)
        .map(
            last ->
                new ZoneTraffic.Owner(last.sample().pid(), supervisor.getProcess().getId(), role));
  }

  /** Returns the position that a replica or a cache node's stream had in the recorded sample. */
  Optional<PositionSample> findPosition() {
    if (previous == null
        || previous.timeMicros() < caughtUpMicros
        || (request.join().isEmpty() && !supervisor.isPaused())) {
      return Optional.empty();
    }
    Sample sample = previous.sample();
    boolean replica = role.equals(MemberConfig.formatRole(Role.REPLICA));
    boolean cache = role.equals(MemberConfig.formatRole(Role.CACHE));
    long position = (long) getMetric(sample, replica ? "applied_position" : "stream_position");
    long timeMicros = supervisor.isPaused() ? clock.readMicros() : previous.timeMicros();
    return (replica || cache) && position > 0
        ? Optional.of(
            new PositionSample(
                replica ? LagKind.REPLICA : LagKind.INVALIDATION, timeMicros, position))
        : Optional.empty();
  }

  /** Also covers the time before the run, in which most connections open. */
  Optional<String> findWarning() {
    return maxTlsFailureCount == 0
        ? Optional.empty()
        : Optional.of(
            "%s reported %s=%d; see its log"
                .formatted(supervisor.getProcess().getId(), TLS_FAILURES, maxTlsFailureCount));
  }

  private Sample addThreadCounters(Sample sample) {
    if (!role.equals(ManagedProcess.CLIENT_ROLE)) {
      return sample;
    }
    var metrics = new HashMap<>(sample.metrics());
    metrics.putAll(ThreadCounters.readCounters(sample.pid()));
    return new Sample(sample.pid(), sample.cpuNanos(), sample.residentBytes(), metrics);
  }

  private void recordIncreases(
      TimedSample earlier,
      TimedSample later,
      ValueTable totals,
      PhaseResources phase,
      ValueTable increases) {
    Sample sample = later.sample();
    boolean restarted = sample.pid() != earlier.sample().pid();
    Sample base = restarted ? ZERO_SAMPLE : earlier.sample();
    if (restarted) {
      caughtUpMicros = later.timeMicros() + CATCH_UP_MICROS;
    }
    double intervalSeconds = (later.timeMicros() - earlier.timeMicros()) / 1e6;
    double cpuSeconds = Math.max(0, sample.cpuNanos() - base.cpuNanos()) / 1e9;
    phase.cpuSeconds().merge(role, cpuSeconds, Double::sum);
    totals.mergeValue(
        ResourceStatistics.CPU_CORES,
        role,
        Math.rint(1000 * cpuSeconds / intervalSeconds) / 1000,
        Double::sum);
    ToDoubleFunction<String> rate =
        name -> Math.rint((getMetric(sample, name) - getMetric(base, name)) / intervalSeconds);
    boolean primary =
        role.equals(MemberConfig.formatRole(Role.PRIMARY_GROUP))
            || getMetric(sample, "is_primary") == 1;
    totals.mergeValue(
        ResourceStatistics.DATABASE_READS,
        primary ? ResourceStatistics.PRIMARY : ResourceStatistics.REPLICAS,
        rate.applyAsDouble("database_reads_total"),
        Double::sum);
    totals.mergeValue(
        ResourceStatistics.DATABASE_READS,
        ResourceStatistics.RETURNED,
        rate.applyAsDouble("returned_origin_answers_total"),
        Double::sum);
    sample
        .metrics()
        .forEach(
            (name, value) -> {
              if (name.endsWith("_total") || name.contains("_total{")) {
                increases.mergeValue(role, name, value - getMetric(base, name), Double::sum);
              } else {
                phase.maxGauges().mergeValue(role, name, value, Double::max);
              }
            });
  }

  private static double getMetric(Sample sample, String name) {
    return sample.metrics().getOrDefault(name, 0.0);
  }
}
