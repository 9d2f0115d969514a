package dev.fencecache.gateway.shared;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import java.util.ArrayDeque;

/** A position of one history that every staleness floor has passed. Confined to the event loop. */
final class ExpiredPosition {
  private record Sample(long nanos, long position) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long expiredPosition;

  /** Records that {@code position} exists at {@code nowNanos}. */
  void addSample(long nowNanos, long position) {
    samples.add(new Sample(nowNanos, position));
    while (nowNanos - samples.element().nanos() > ReadRequirement.MAX_STALENESS_NANOS) {
      expiredPosition = Math.max(expiredPosition, samples.remove().position());
    }
  }

  long getPosition() {
    return expiredPosition;
  }
}
