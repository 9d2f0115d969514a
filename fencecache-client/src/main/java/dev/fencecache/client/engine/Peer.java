package dev.fencecache.client.engine;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/** The connection to one node, with the calls in progress on it. Confined to the event loop. */
final class Peer implements ConnectionHandler {

  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int MAX_CALL_COUNT = 131_072;

  final Member member;
  final CongestionEstimator congestion = new CongestionEstimator();

  private final BatchClock clock;
  private final DeadlineQueue deadlines;
  private final LatencyEstimator latency;
  private final PeerLink link;
  private final PeerHealth health;
  private final DeferredMessages deferredMessages;
  private final CallTable calls = new CallTable();
  private long repliedAtNanos;
  private long backoffEndNanos;

  // True during the first connection attempt too, which buffers what is sent.
  private boolean connected = true;

  Peer(NodeContext context, DeadlineQueue deadlines, LatencyEstimator latency, Member member) {
    this.member = member;
    this.latency = latency;
    this.clock = deadlines.clock;
    this.deadlines = deadlines;
    this.repliedAtNanos = clock.readNanos();
    this.backoffEndNanos = repliedAtNanos;
    this.health = new PeerHealth(context, deadlines, this);
    this.link = new PeerLink(context, member, this);
    this.deferredMessages = new DeferredMessages(deadlines, link);
  }

  /** Returns whether a call can be sent. */
  boolean isConnected() {
    return connected && calls.getCallCount() < MAX_CALL_COUNT;
  }

  /** Returns whether a call can be expected to get a prompt reply. */
  boolean isResponsive() {
    return isConnected() && !health.isSuspected();
  }

  /** Returns whether the peer is responsive and has not started recently. */
  boolean isWarm() {
    return isResponsive() && !health.isInSlowStart();
  }

  /** Returns whether the peer is responsive, or has stalled too briefly to give up on it. */
  boolean isWorthAwaiting() {
    return isConnected() && !health.hasLastingSuspicion();
  }

  /** Returns whether a call can be expected to get a reply, however slowly. */
  boolean isReachable() {
    return isConnected() && !health.isUnreachable();
  }

  void checkHealth() {
    if (connected) {
      health.checkPeer();
    }
  }

  void startBackoff(long durationNanos) {
    backoffEndNanos = clock.readNanos() + durationNanos;
  }

  boolean isInBackoff(long nowNanos) {
    return nowNanos - backoffEndNanos < 0;
  }

  boolean isWritable() {
    return link.isWritable();
  }

  void sendMessage(Message message) {
    deferredMessages.sendMessages();
    link.send(message);
  }

  /** Sends {@code message} ahead of the next urgent one, or after a short delay. */
  void deferMessage(Message message) {
    deferredMessages.addMessage(message);
  }

  void sendCall(Call call) {

    call.sentAtNanos = clock.readNanos();
    calls.addCall(call);
    deadlines.schedule(call, call.sentAtNanos + latency.getSlowNanos());
    sendMessage(call.createRequest());
  }

  /** Ends every call in progress with {@link Call#onLoss}. */
  private void abandonCalls(String cause) {
    for (Call call : calls.removeAllCalls()) {
      deadlines.cancel(call);
      call.onLoss("node=" + member.id() + " " + cause);
    }
  }

  void close() {
    connected = false;
    deferredMessages.sendMessages();
    link.close();
    abandonCalls("is no longer used");
  }

  void handleDeadline(Call call) {
    long elapsedNanos = clock.readNanos() - call.sentAtNanos;
    if (elapsedNanos < CALL_TIMEOUT_NANOS || !call.slow) {
      call.slow = true;
      health.checkPeer();
      long delayNanos =
          call.onSlow() ? CALL_TIMEOUT_NANOS : Math.min(elapsedNanos + 1, CALL_TIMEOUT_NANOS);
      deadlines.schedule(call, clock.readNanos() + delayNanos);
      return;
    }
    calls.removeCall(call.callId);
    if (link.isOpen() && repliedAtNanos - call.sentAtNanos < 0) {
      // After a partition, a new connection works long before TCP retransmits on the old one.
      connected = false;
      link.reconnect();
    }
    call.onLoss("node=" + member.id() + " did not reply");
  }

  @Override
  public void onOpen(Connection connection) {
    if (!connected) {
      connected = true;
      health.checkRestartedPeer();
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Call call = calls.removeCall(message.callId());
    if (call == null) {
      return;
    }
    deadlines.cancel(call);
    repliedAtNanos = clock.readNanos();
    // Pings go mostly to slow peers, which must not raise the threshold that excludes them.
    if (!(message instanceof ControlMessage.Pong)) {
      congestion.recordReply(latency.isInTail(repliedAtNanos - call.sentAtNanos));
      latency.recordLatency(repliedAtNanos - call.sentAtNanos);
    }
    if (message instanceof ControlMessage.Failure failure) {
      call.onError(failure.error());
    } else {
      call.onReply(message);
    }
  }

  @Override
  public void onClose(Connection connection) {
    connected = false;
    abandonCalls("is disconnected");
  }
}
