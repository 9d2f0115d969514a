package dev.fencecache.client.engine;

import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/**
 * Detects a paused, cut-off or slow peer. A slow call alone proves little, since it may be waiting
 * for a lease, so it triggers a ping. A slow ping makes the peer suspected, and only a prompt ping
 * clears that: callers' reads never test a suspected peer. Confined to the event loop.
 */
final class PeerHealth extends DeadlineQueue.Entry {
  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private enum State {
    HEALTHY,
    CHECKING,
    SUSPECTED
  }

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Peer peer;
  private State state = State.HEALTHY;

  PeerHealth(NodeContext context, DeadlineQueue deadlines, Peer peer) {
    this.context = context;
    this.deadlines = deadlines;
    this.peer = peer;
  }

  boolean isSuspected() {
    return state == State.SUSPECTED;
  }

  void checkPeer() {
    if (state == State.HEALTHY) {
      state = State.CHECKING;
      peer.sendCall(new PingCall(peer));
    }
  }

  void clearSuspicion() {
    state = State.HEALTHY;
    deadlines.cancel(this);
  }

  @Override
  void onDeadline() {
    if (peer.isConnected()) {
      peer.sendCall(new PingCall(peer));
    } else {
      clearSuspicion();
    }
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
      if (!slow) {
        clearSuspicion();
      }
    }

    @Override
    void onError(RequestError error) {
      if (!slow) {
        clearSuspicion();
      }
    }

    @Override
    void onSlow() {
      if (state != State.SUSPECTED) {
        state = State.SUSPECTED;
        context.getMetrics().getCounter("suspected_peers_total").increment();
      }
      deadlines.schedule(PeerHealth.this, context.getClock().readNanos() + PING_INTERVAL_NANOS);
    }
  }
}
