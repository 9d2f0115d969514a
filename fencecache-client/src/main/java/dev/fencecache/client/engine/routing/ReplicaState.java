package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import java.time.Duration;

/** What replies have shown of a replica's position. Confined to the event loop. */
public final class ReplicaState {
  private static final long LAG_THRESHOLD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long OBSERVATION_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  public final Peer peer;

  private long position;
  private boolean lagging;
  private long observedAtNanos;

  public ReplicaState(Peer peer) {
    this.peer = peer;
  }

  public void recordPosition(long observedPosition, long lagNanos, long nowNanos) {
    position = observedPosition;
    lagging = lagNanos > LAG_THRESHOLD_NANOS;
    observedAtNanos = nowNanos;
  }

  /** Records that the replica is starting, does not answer, or is in another history. */
  public void recordUnavailable(long nowNanos) {
    recordPosition(-1, ProbeWindow.UNKNOWN_AGE, nowNanos);
  }

  /** Returns false if the replica was recently seen lagging behind {@code floor}. */
  public boolean isLikelyToMeet(long floor, long nowNanos) {
    return position >= floor || !lagging || nowNanos - observedAtNanos > OBSERVATION_LIFETIME_NANOS;
  }
}
