package dev.fencecache.client.engine;

import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Detects a paused, cut-off or slow peer. A slow call alone proves little, since it may be waiting
 * for a lease, so it triggers a ping. Only a prompt ping ends a suspicion: callers' reads never
 * test a suspected peer. Confined to the event loop.
 */
final class PeerHealth extends DeadlineQueue.Entry {
  private static final long MAX_PING_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_USEFUL_LATENCY_NANOS = Duration.ofMillis(600).toNanos();

  /** Collection pauses and scheduling delays are shorter than this. */
  private static final long LASTING_SUSPICION_NANOS = Duration.ofMillis(40).toNanos();

  /**
   * Each client returns to a restarted node at a random time within this period. The node's load
   * then rises gradually while its JVM compiles.
   */
  private static final long SLOW_START_NANOS = Duration.ofSeconds(90).toNanos();

  private enum State {
    HEALTHY,
    /** A call was slow, and a ping is in flight. */
    CHECKING,
    /** Pings are unanswered, or refused by a node that is starting. */
    UNAVAILABLE,
    /** Pings are answered, but late. */
    SLOW
  }

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Peer peer;
  private final Runnable slowStartEndTask = this::endSlowStart;
  private State state = State.HEALTHY;
  private boolean starting;
  private @Nullable Timer slowStartTimer;
  private long suspectedAtNanos;
  private long pongAtNanos;
  private long pingLatencyNanos;

  PeerHealth(NodeContext context, DeadlineQueue deadlines, Peer peer) {
    this.context = context;
    this.deadlines = deadlines;
    this.peer = peer;
  }

  boolean isSuspected() {
    return state == State.UNAVAILABLE || state == State.SLOW;
  }

  /** Returns whether more calls would only time out. */
  boolean isUnreachable() {
    return state == State.UNAVAILABLE
        || (state == State.SLOW && pingLatencyNanos > MAX_USEFUL_LATENCY_NANOS);
  }

  boolean hasLastingSuspicion() {
    return starting || (isSuspected() && readNanos() - suspectedAtNanos > LASTING_SUSPICION_NANOS);
  }

  boolean isInSlowStart() {
    return slowStartTimer != null;
  }

  void checkPeer() {
    if (state == State.HEALTHY) {
      state = State.CHECKING;
      peer.sendCall(new PingCall(peer));
    }
  }

  /** Keeps reads off a peer that has reconnected, until it answers a ping. */
  void checkRestartedPeer() {
    starting = true;
    markUnavailable();
    peer.sendCall(new PingCall(peer));
  }

  private void markUnavailable() {
    if (!isSuspected()) {
      suspectedAtNanos = readNanos();
      context.getMetrics().getCounter("suspected_peers_total").increment();
    }
    state = State.UNAVAILABLE;
    deadlines.schedule(this, readNanos() + MAX_PING_INTERVAL_NANOS);
  }

  private void clearSuspicion() {
    if (starting) {
      starting = false;
      if (slowStartTimer != null) {
        slowStartTimer.cancel();
      }
      slowStartTimer =
          context.schedule(context.getRandom().nextLong(SLOW_START_NANOS), slowStartEndTask);
    }
    state = State.HEALTHY;
    deadlines.cancel(this);
  }

  @Override
  void onDeadline() {
    if (!peer.isConnected()) {
      clearSuspicion();
      return;
    }
    if (readNanos() - pongAtNanos > 2 * (MAX_PING_INTERVAL_NANOS + pingLatencyNanos)) {
      state = State.UNAVAILABLE;
    }
    deadlines.schedule(this, readNanos() + MAX_PING_INTERVAL_NANOS);
    peer.sendCall(new PingCall(peer));
  }

  private void endSlowStart() {
    slowStartTimer = null;
  }

  private long readNanos() {
    return context.getClock().readNanos();
  }

  private final class PingCall extends Call {
    PingCall(Peer target) {
      super(target);
    }

    @Override
    Message createRequest() {
      return new ControlMessage.Ping(callId);
    }

    @Override
    void onReply(Message reply) {
      pongAtNanos = readNanos();
      pingLatencyNanos = pongAtNanos - sentAtNanos;
      if (!slow) {
        clearSuspicion();
      } else if (isSuspected()) {
        state = State.SLOW;
        // A peer that has only just paused is tested again at once.
        long delayNanos =
            Math.min(MAX_PING_INTERVAL_NANOS, Math.max(0, sentAtNanos - suspectedAtNanos));
        deadlines.schedule(PeerHealth.this, pongAtNanos + delayNanos);
      }
    }

    @Override
    void onError(RequestError error) {
      starting = true;
      markUnavailable();
    }

    @Override
    void onLoss(String cause) {
      // A reconnection or the periodic ping decides.
    }

    @Override
    boolean onSlow() {
      if (state == State.CHECKING) {
        markUnavailable();
      }
      return true;
    }
  }
}
