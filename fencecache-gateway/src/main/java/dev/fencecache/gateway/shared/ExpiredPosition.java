package dev.fencecache.gateway.shared;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.util.ArrayDeque;

/**
 * A position of one history that every staleness floor has passed. Confined to the event loop,
 * except {@link #getPosition}.
 */
final class ExpiredPosition {
  private record Sample(long nanos, long position) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private volatile long expiredPosition;

  /** Records that {@code position} exists at {@code nowNanos}. */
  void addSample(long nowNanos, long position) {
    samples.add(new Sample(nowNanos, position));
    while (nowNanos - samples.element().nanos() > ReadRequirement.MAX_STALENESS_NANOS) {
      expiredPosition = Math.max(expiredPosition, samples.remove().position());
    }
  }

  /** Returns a copy for the history of {@code lineage}, given that this is of {@code historyId}. */
  ExpiredPosition copyThroughFork(long historyId, Lineage lineage) {
    var copy = new ExpiredPosition();
    copy.expiredPosition =
        Math.max(0, lineage.findRetainedPosition(new LogPosition(historyId, expiredPosition)));
    for (Sample sample : samples) {
      long position = lineage.findRetainedPosition(new LogPosition(historyId, sample.position()));
      copy.samples.add(new Sample(sample.nanos(), position));
    }
    return copy;
  }

  long getPosition() {
    return expiredPosition;
  }
}
