package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/**
 * Detects a paused, cut-off or slow peer. A slow call alone proves little, since it may be waiting
 * for a lease, so it triggers a ping. Only a prompt ping ends a suspicion: callers' reads test only
 * a starting peer, as far as {@link SlowStart} allows. Confined to the event loop.
 */
final class PeerHealth extends DeadlineQueue.Entry {
  private static final long MIN_PING_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_PING_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_USEFUL_LATENCY_NANOS = Duration.ofMillis(600).toNanos();

  /** Collection pauses and scheduling delays are shorter than this. */
  private static final long LASTING_SUSPICION_NANOS = Duration.ofMillis(40).toNanos();

  /** A starting node gets a few reads despite pings this slow, since each can be hedged. */
  private static final long MAX_STARTING_LATENCY_NANOS = Duration.ofMillis(10).toNanos();

  /** By this time after its start, a node has fences for the deletes that could not reach it. */
  private static final long DELETE_REPAIR_NANOS = Duration.ofSeconds(2).toNanos();

  private enum State {
    HEALTHY,
    /** A call was slow, and a ping is in flight. */
    CHECKING,
    /** Pings are unanswered, or the node is starting. */
    UNAVAILABLE,
    /** Pings are answered, but late. */
    SLOW
  }

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Peer peer;
  private final SlowStart slowStart;
  private State state = State.HEALTHY;
  private boolean starting;
  private long reconnectedAtNanos;
  private long suspectedAtNanos;
  private long pongAtNanos;
  private long pingLatencyNanos;

  PeerHealth(NodeContext context, DeadlineQueue deadlines, Peer peer) {
    this.context = context;
    this.deadlines = deadlines;
    this.peer = peer;
    slowStart = new SlowStart(context);
    reconnectedAtNanos = readNanos();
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

  boolean mayLackDeletes() {
    return starting || (isInSlowStart() && readNanos() - reconnectedAtNanos < DELETE_REPAIR_NANOS);
  }

  boolean isInSlowStart() {
    return slowStart.isRamping();
  }

  boolean tryAdmitSlowStartRead(int slot) {
    return (starting || !isSuspected()) && slowStart.tryAdmitRead(slot);
  }

  void checkPeer() {
    if (starting) {
      slowStart.recordSlowCall();
    } else if (state == State.HEALTHY) {
      state = State.CHECKING;
      peer.sendCall(new PingCall(peer));
    }
  }

  /** Keeps reads off a peer that has reconnected, until it answers a ping. */
  void checkRestartedPeer() {
    reconnectedAtNanos = readNanos();
    markStarting();
    peer.sendCall(new PingCall(peer));
  }

  private void markStarting() {
    starting = true;
    slowStart.stop();
    markUnavailable();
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
      slowStart.startRamp();
    }
    state = State.HEALTHY;
    deadlines.cancel(this);
  }

  @Override
  protected void onDeadline() {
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

  private long readNanos() {
    return context.getClock().readNanos();
  }

  private final class PingCall extends Call {
    PingCall(Peer target) {
      super(target);
    }

    @Override
    protected Message createRequest() {
      return new ControlMessage.Ping(callId);
    }

    @Override
    protected void onReply(Message reply) {
      pongAtNanos = readNanos();
      pingLatencyNanos = pongAtNanos - sentAtNanos;
      if (reply instanceof ControlMessage.RefillProgress progress) {
        markStarting();
        if (!slow || pingLatencyNanos < MAX_STARTING_LATENCY_NANOS) {
          slowStart.admitCopiedSlots(progress.servedSlots());
        }
        // The first slots are copied soon after the node starts to listen.
        long delayNanos =
            Math.max(MIN_PING_INTERVAL_NANOS, (pongAtNanos - reconnectedAtNanos) / 16);
        deadlines.schedule(
            PeerHealth.this, pongAtNanos + Math.min(MAX_PING_INTERVAL_NANOS, delayNanos));
      } else if (!slow) {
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
    protected void onError(RequestError error) {
      markStarting();
    }

    @Override
    protected void onLoss(String cause) {
      // A reconnection or the periodic ping decides.
    }

    @Override
    protected boolean onSlow() {
      if (state == State.CHECKING) {
        markUnavailable();
      }
      return true;
    }
  }
}
