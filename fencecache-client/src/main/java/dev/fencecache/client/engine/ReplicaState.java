package dev.fencecache.client.engine;

import java.time.Duration;

/** What replies have shown of a replica's position. Confined to the event loop. */
final class ReplicaState {
  private static final long LAG_THRESHOLD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long OBSERVATION_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  final Peer peer;

  private long position;
  private boolean lagging;
  private long observedAtNanos;

  ReplicaState(Peer peer) {
    this.peer = peer;
  }

  void recordPosition(long observedPosition, long lagNanos, long nowNanos) {
    position = observedPosition;
    lagging = lagNanos > LAG_THRESHOLD_NANOS;
    observedAtNanos = nowNanos;
  }

  /** Records that the replica is starting, or is in another history. */
  void recordUnavailable(long nowNanos) {
    recordPosition(-1, ProbeWindow.UNKNOWN_AGE, nowNanos);
  }

  /** Returns false if the replica was recently seen lagging behind {@code floor}. */
  boolean isLikelyToMeet(long floor, long nowNanos) {
    return position >= floor || !lagging || nowNanos - observedAtNanos > OBSERVATION_LIFETIME_NANOS;
  }
}
