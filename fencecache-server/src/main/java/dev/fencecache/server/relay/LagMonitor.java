package dev.fencecache.server.relay;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates how far a relay is behind the primary, for monitoring. Confined to the event loop. */
final class LagMonitor {
  private static final int MAX_SAMPLE_COUNT = 16_384;

  private final Clock clock;
  private final ProbeSource probeSource;
  // The probes whose positions the relay has not reached, oldest first.
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long caughtUpAtNanos;
  private volatile double lagSeconds;
  private boolean probing;

  private record Sample(long sentAtNanos, LogPosition position) {}

  LagMonitor(Clock clock, ProbeSource probeSource) {
    this.clock = clock;
    this.probeSource = probeSource;
    this.caughtUpAtNanos = clock.readNanos();
  }

  /** Returns 0 if the last probe's position was reached, else the age of the last one that was. */
  double getLagSeconds() {
    return lagSeconds;
  }

  /** Updates the estimate from {@code head}, the relay's position, and takes another sample. */
  void updateLag(LogPosition head) {
    while (!samples.isEmpty() && !isAhead(samples.getFirst().position(), head)) {
      caughtUpAtNanos = samples.removeFirst().sentAtNanos();
    }
    long nowNanos = clock.readNanos();
    boolean caughtUp = samples.isEmpty() && !probing;
    lagSeconds = caughtUp ? 0 : (double) (nowNanos - caughtUpAtNanos) / 1e9;
    probing = true;
    probeSource.probe(Callback.of(position -> addSample(nowNanos, position), error -> {}));
  }

  private void addSample(long sentAtNanos, LogPosition position) {
    probing = false;
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(new Sample(sentAtNanos, position));
    }
  }

  private static boolean isAhead(LogPosition position, LogPosition head) {
    return position.historyId() == head.historyId() && position.position() > head.position();
  }
}
