package dev.fencecache.client.engine.routing;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/**
 * Estimates one peer's latency and availability. An overdue call proves little, since it may be
 * waiting for a lease, so a ping decides. Pings are sent only when a read has avoided the peer, and
 * so never outnumber reads. Confined to the event loop.
 */
final class PeerHealth {
  private static final long MIN_PING_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_PING_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Collection pauses and scheduling delays are shorter than this. */
  private static final long MIN_PING_TIMEOUT_NANOS = Duration.ofMillis(30).toNanos();

  /** A node with a backlog is short of CPU, and its reads would overload whatever replaced it. */
  private static final long BACKLOGGED_PING_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

  private static final long MAX_USEFUL_LATENCY_NANOS = Duration.ofMillis(600).toNanos();

  /** The base latency rises by this fraction of elapsed time, to follow a change of route. */
  private static final long BASE_LATENCY_AGING_DIVISOR = 1024;

  /** The relative latency of an outlier at the limit. It exceeds the cost of another copy. */
  private static final double MIN_OUTLIER_RATIO = 3;

  /** Any reply returns the peer to {@link #AVAILABLE}. */
  private enum State {
    AVAILABLE,
    /** A call is overdue, and nothing has arrived since it was sent. */
    SUSPECTED,
    /** The same for a ping, or the peer has not replied since it reconnected. */
    UNAVAILABLE
  }

  private final Clock clock;
  private final Peer peer;
  private final HedgeDelay hedgeDelay;
  private final LatencyBaseline baseline;
  private final Counter pingCounter;
  private final Counter unavailableCounter;
  private State state = State.AVAILABLE;
  private long latencyNanos;
  private long pingIntervalNanos = MIN_PING_INTERVAL_NANOS;
  private long pingedAtNanos;
  private long baseLatencyNanos = Integer.MAX_VALUE;
  private long sampledAtNanos;
  private long queueNanos = -1;

  // The lowest latency over at least two successive round trips, and that of the current one.
  private long sustainedLatencyNanos;
  private long roundMinLatencyNanos;
  private long roundStartNanos;

  PeerHealth(NodeContext context, Peer peer, HedgeDelay hedgeDelay, LatencyBaseline baseline) {
    this.baseline = baseline;
    this.clock = context.getClock();
    this.peer = peer;
    this.hedgeDelay = hedgeDelay;
    pingCounter = context.getMetrics().getCounter("pings_total");
    unavailableCounter = context.getMetrics().getCounter("suspected_peers_total");
    pingedAtNanos = clock.readNanos();
    sampledAtNanos = pingedAtNanos;
    roundStartNanos = pingedAtNanos;
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  long getSustainedLatencyNanos() {
    return sustainedLatencyNanos;
  }

  /** Returns whether the peer is persistently much slower than the fastest of its group. */
  boolean isOutlier() {
    return baseline.isOutlier(sustainedLatencyNanos);
  }

  boolean isSuspected() {
    return state != State.AVAILABLE;
  }

  /** A backlogged peer's latency is that of requests which were sent before its window applied. */
  boolean isAvailable() {
    return state != State.UNAVAILABLE
        && (latencyNanos <= MAX_USEFUL_LATENCY_NANOS || peer.isBacklogged());
  }

  boolean isResponsive() {
    return !isSuspected() && latencyNanos <= hedgeDelay.getDelayNanos() && !isOutlier();
  }

  /** Returns the latency as a multiple of the group's normal latency, at least 1. */
  double computeRelativeLatency() {
    double ratio = (double) latencyNanos / (double) hedgeDelay.getNormalLatencyNanos();
    return Math.max(
        isOutlier()
            ? MIN_OUTLIER_RATIO
                * (double) sustainedLatencyNanos
                / (double) baseline.computeLimitNanos()
            : 1,
        ratio);
  }

  /** The estimate falls at once but at most doubles, so that one outlier diverts no read. */
  void recordLatency(long sampleNanos, long nowNanos) {
    // A replica's calls include the database's time, which the pings of its peers do not.
    if (peer.member.role() == Role.CACHE || sampleNanos < sustainedLatencyNanos) {
      updateSustainedLatency(sampleNanos, nowNanos);
    }
    baseLatencyNanos =
        Math.min(
            sampleNanos,
            baseLatencyNanos + (nowNanos - sampledAtNanos) / BASE_LATENCY_AGING_DIVISOR);
    sampledAtNanos = nowNanos;
    queueNanos = sampleNanos - baseLatencyNanos;
    latencyNanos =
        Math.min(sampleNanos, 2 * Math.max(latencyNanos, hedgeDelay.getDelayNanos() / 2));
  }

  /** It rises only with a call that was sent after an earlier slow one had returned. */
  private void updateSustainedLatency(long sampleNanos, long nowNanos) {
    roundMinLatencyNanos = Math.min(roundMinLatencyNanos, sampleNanos);
    sustainedLatencyNanos = Math.min(sustainedLatencyNanos, sampleNanos);
    if (nowNanos - sampleNanos - roundStartNanos >= 0) {
      sustainedLatencyNanos = roundMinLatencyNanos;
      roundMinLatencyNanos = sampleNanos;
      roundStartNanos = nowNanos;
    }
  }

  /**
   * Returns by how much the latest reply was slower than the fastest, or -1 if there was none since
   * the last call.
   */
  long takeQueueNanos() {
    long nanos = queueNanos;
    queueNanos = -1;
    return nanos;
  }

  void recordReply() {
    if (state == State.UNAVAILABLE) {
      pingIntervalNanos = MIN_PING_INTERVAL_NANOS;
    }
    state = State.AVAILABLE;
  }

  void recordSilence() {
    if (state == State.AVAILABLE) {
      state = State.SUSPECTED;
    }
  }

  void recordDisconnection() {
    state = State.UNAVAILABLE;
    latencyNanos = 0;
    sustainedLatencyNanos = 0;
    roundMinLatencyNanos = 0;
  }

  /** Pings the peer if it is not responsive, at doubling intervals. */
  void checkPeer() {
    if (!isResponsive() && computePingAgeNanos() >= pingIntervalNanos) {
      pingIntervalNanos =
          Math.min(
              MAX_PING_INTERVAL_NANOS, 2 * Math.max(pingIntervalNanos, hedgeDelay.getDelayNanos()));
      sendPing();
    }
  }

  long computePingAgeNanos() {
    return clock.readNanos() - pingedAtNanos;
  }

  /** Sends a ping that is not timed, because a starting client would measure its own delays. */
  void requestStatus() {
    peer.sendBackgroundCall(new PingCall(/* timed= */ false));
  }

  private void sendPing() {
    peer.sendCall(
        new PingCall(/* timed= */ true),
        Math.max(
            peer.isBacklogged() ? BACKLOGGED_PING_TIMEOUT_NANOS : MIN_PING_TIMEOUT_NANOS,
            2 * Math.max(latencyNanos, hedgeDelay.getDelayNanos())));
  }

  private final class PingCall extends Call {
    private final boolean timed;

    PingCall(boolean timed) {
      super(PeerHealth.this.peer);
      this.timed = timed;
      pingedAtNanos = clock.readNanos();
      pingCounter.increment();
      // Pings go mostly to slow peers, which must not raise the delay that excludes them.
      measured = false;
    }

    @Override
    protected Message createRequest() {
      return new ControlMessage.Ping(callId);
    }

    @Override
    protected void onReply(Message reply) {
      if (timed) {
        long nowNanos = clock.readNanos();
        latencyNanos = nowNanos - sentAtNanos;
        updateSustainedLatency(latencyNanos, nowNanos);
      }
      if (isResponsive()) {
        pingIntervalNanos = MIN_PING_INTERVAL_NANOS;
      }
    }

    @Override
    protected void onError(RequestError error) {
      // A reconnection or a later ping decides.
    }

    @Override
    protected boolean onSlow() {
      if (state != State.UNAVAILABLE && !peer.hasRepliedSince(sentAtNanos)) {
        state = State.UNAVAILABLE;
        unavailableCounter.increment();
        peer.notifyWaitingCalls();
      }
      return true;
    }
  }
}
