package dev.fencecache.server.control;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * Measures the time since the latest probe whose position the node has reached. No answer depends
 * on it; clients prove freshness themselves.
 */
public final class FreshnessMonitor {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long CHECK_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final NodeContext context;
  private final Clock clock;
  private final ProbeSource probeSource;
  private final Predicate<LogPosition> hasReached;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long provenAtNanos;

  private record Sample(long sentAtNanos, LogPosition position) {}

  public FreshnessMonitor(
      NodeContext context, ProbeSource probeSource, Predicate<LogPosition> hasReached) {
    this.context = context;
    this.clock = context.getClock();
    this.probeSource = probeSource;
    this.hasReached = hasReached;
  }

  /** Returns the time since the latest probe whose position the node has reached. Thread-safe. */
  public double getAgeSeconds() {
    return (double) (clock.readNanos() - provenAtNanos) / 1e9;
  }

  /** Starts to probe, and exports the age as {@code gaugeName}. */
  public void start(String gaugeName) {
    provenAtNanos = clock.readNanos();
    context.getMetrics().registerGauge(gaugeName, this::getAgeSeconds);
    context.scheduleRepeating(PROBE_INTERVAL_NANOS, this::sendProbe);
  }

  private void sendProbe() {
    long sentAtNanos = clock.readNanos();
    probeSource.probe(
        Callback.of(position -> addSample(new Sample(sentAtNanos, position)), _ -> {}));
  }

  private void addSample(Sample sample) {
    samples.removeIf(older -> older.position().historyId() != sample.position().historyId());
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.add(sample);
    context.schedule(CHECK_DELAY_NANOS, this::removeReachedSamples);
  }

  private void removeReachedSamples() {
    while (!samples.isEmpty() && hasReached.test(samples.getFirst().position())) {
      provenAtNanos = samples.removeFirst().sentAtNanos();
    }
  }
}
