package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/** The connection to one node, with the calls in progress on it. Confined to the event loop. */
public final class Peer implements ConnectionHandler {

  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int MAX_CALL_COUNT = 131_072;
  private static final int MAX_PIGGYBACKED_CALL_COUNT = 1024;
  private static final int PIGGYBACKED_CALLS_PER_MESSAGE = 2;

  public final Member member;
  final CongestionEstimator congestion = new CongestionEstimator();

  private final Clock clock;
  private final DeadlineQueue deadlines;
  private final LatencyEstimator latency;
  private final LatencyEstimator largeLatency;
  private final PeerLink link;
  private final LargeValueLink largeLink;
  private final PeerHealth health;
  private final DeferredMessages deferredMessages;
  private final CallBatch batch;
  private final CallTable calls = new CallTable();
  private final ArrayDeque<Call> piggybackedCalls = new ArrayDeque<>();
  private long repliedAtNanos;
  private long backoffEndNanos;

  // True during the first connection attempt too, which buffers what is sent.
  private boolean connected = true;

  public Peer(
      NodeContext context,
      DeadlineQueue deadlines,
      LatencyEstimator latency,
      BatchDelayController batchDelay,
      Member member) {
    this.member = member;
    this.latency = latency;
    this.largeLatency = new LatencyEstimator(Duration.ofNanos(latency.getSlowNanos()));
    this.clock = deadlines.clock;
    this.deadlines = deadlines;
    this.repliedAtNanos = clock.readNanos();
    this.backoffEndNanos = repliedAtNanos;
    this.health = new PeerHealth(context, deadlines, this);
    this.link = new PeerLink(context, member, this);
    this.largeLink = new LargeValueLink(context, this, link);
    this.deferredMessages = new DeferredMessages(deadlines, link);
    this.batch = new CallBatch(deadlines, batchDelay, this);
  }

  Peer allowEarlyRetries(TokenBucket budget) {
    link.allowEarlyRetries(budget);
    return this;
  }

  /** Returns whether a call can be sent. */
  public boolean isConnected() {
    return connected && calls.getCallCount() < MAX_CALL_COUNT;
  }

  /** Returns whether a call can be expected to get a prompt reply. */
  public boolean isResponsive() {
    return isConnected() && !health.isSuspected();
  }

  /** Returns whether the peer is responsive and has not started recently. */
  boolean isWarm() {
    return isResponsive() && !health.isInSlowStart();
  }

  /** Returns whether the peer started so recently that some writers may not have reconnected. */
  public boolean mayLackDeletes() {
    return health.mayLackDeletes();
  }

  /** Returns whether a recently started peer gets this read of a slot that prefers it. */
  boolean tryAdmitSlowStartRead(int slot) {
    return isConnected() && health.tryAdmitSlowStartRead(slot);
  }

  /** Returns whether the peer is responsive, or has stalled too briefly to give up on it. */
  public boolean isWorthAwaiting() {
    return isConnected() && !health.hasLastingSuspicion();
  }

  /** Returns whether a call can be expected to get a reply, however slowly. */
  public boolean isReachable() {
    return isConnected() && !health.isUnreachable();
  }

  public boolean hasRepliedSince(long timeNanos) {
    return repliedAtNanos - timeNanos > 0;
  }

  public void checkHealth() {
    if (connected) {
      health.checkPeer();
    }
  }

  public void startBackoff(long durationNanos) {
    backoffEndNanos = clock.readNanos() + durationNanos;
  }

  public boolean isInBackoff(long nowNanos) {
    return nowNanos - backoffEndNanos < 0;
  }

  /** Returns whether the connection that would carry {@code message} is keeping up. */
  public boolean canSend(Message message) {
    return LargeValueLink.hasLargeValue(message) ? largeLink.isWritable() : link.isWritable();
  }

  public void sendMessage(Message message) {
    if (LargeValueLink.hasLargeValue(message)) {
      largeLink.sendMessage(message);
    } else {
      deferredMessages.sendMessages();
      link.send(message);
      for (int count = 0;
          count < PIGGYBACKED_CALLS_PER_MESSAGE && !piggybackedCalls.isEmpty();
          count++) {
        Call call = piggybackedCalls.remove();
        registerCall(call, CALL_TIMEOUT_NANOS);
        link.send(call.createRequest());
      }
    }
  }

  /** Sends a small {@code message} ahead of the next urgent one, or after a short delay. */
  public void deferMessage(Message message) {
    if (LargeValueLink.hasLargeValue(message)) {
      largeLink.sendMessage(message);
    } else {
      deferredMessages.addMessage(message);
    }
  }

  public void sendCall(Call call) {
    registerCall(call, latency.getSlowNanos());
    sendMessage(call.createRequest());
  }

  /** Sends {@code call} at once, or during congestion together with the next ones. */
  public void batchCall(Call call) {
    batch.addCall(call);
  }

  /** Sends {@code call} behind a later urgent message, or discards it if too many are waiting. */
  public void piggybackCall(Call call) {
    if (piggybackedCalls.size() < MAX_PIGGYBACKED_CALL_COUNT) {
      piggybackedCalls.add(call);
    }
  }

  /** Sends a call whose reply is expected to have a large value. */
  public void sendLargeCall(Call call) {
    call.large = true;
    registerCall(call, largeLatency.getSlowNanos());
    largeLink.sendMessage(call.createRequest());
  }

  public int getCallCount() {
    return calls.getCallCount();
  }

  public void flushRequests() {
    link.flush();
  }

  void abandonLargeCalls() {
    abandonCalls(call -> call.large, "closed the connection for large values");
  }

  private void registerCall(Call call, long delayNanos) {
    call.sentAtNanos = clock.readNanos();
    calls.addCall(call);
    deadlines.schedule(call, call.sentAtNanos + delayNanos);
  }

  /** Ends the calls that meet {@code condition} with {@link Call#onLoss}. */
  private void abandonCalls(Predicate<Call> condition, String cause) {
    for (Call call : calls.removeCalls(condition)) {
      deadlines.cancel(call);
      call.onLoss("node=" + member.id() + " " + cause);
    }
  }

  public void close() {
    connected = false;
    batch.sendCalls();
    deferredMessages.sendMessages();
    link.close();
    largeLink.close();
    abandonCalls(CallTable.ANY_CALL, "is no longer used");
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
    if (call.large) {
      largeLink.closeIfSilentSince(call.sentAtNanos);
    }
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
    repliedAtNanos = clock.readNanos();
    handleReply(message, repliedAtNanos);
  }

  void handleReply(Message message, long nowNanos) {
    Call call = calls.removeCall(message.callId());
    if (call == null) {
      return;
    }
    deadlines.cancel(call);
    boolean ping =
        message instanceof ControlMessage.Pong || message instanceof ControlMessage.RefillProgress;
    // Pings go mostly to slow peers, which must not raise the threshold that excludes them.
    if (!ping) {
      LatencyEstimator estimator = call.large ? largeLatency : latency;
      congestion.recordReply(estimator.isInTail(nowNanos - call.sentAtNanos));
      estimator.recordLatency(nowNanos - call.sentAtNanos, nowNanos);
    }
    if (!call.large && member.role() == Role.CACHE) {
      batch.recordLatency(nowNanos - call.sentAtNanos, ping, nowNanos);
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
    // Registers the waiting calls, so that they are abandoned too.
    batch.sendCalls();
    largeLink.close();
    abandonCalls(CallTable.ANY_CALL, "is disconnected");
  }
}
