package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.link.CallTable;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.RemoteClock;
import java.time.Duration;
import java.util.function.Predicate;

/** The connection to one node, with the calls in progress on it. Confined to the event loop. */
public final class Peer implements ConnectionHandler {
  static final Duration CLOCK_SAMPLE_INTERVAL = Duration.ofSeconds(30);

  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  /** A larger request extends the timeout of the calls on its link, as if sent at 1 Mbit/s. */
  private static final int MAX_SMALL_REQUEST_BYTES = 64 * 1024;

  private static final long SEND_NANOS_PER_BYTE = 8000;

  /** A deadline that this much later has not been handled shows a stall of the event loop. */
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private static final long DEFERRAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final int MAX_CALL_COUNT = 131_072;

  /** A copying node publishes its progress. Asking at this interval only covers a lost message. */
  private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  // Terms of computeCost. Calls can be waiting for a fill, so their count has a limited weight.
  private static final double LOAD_FACTOR_PER_CALL = 1.0 / 32;
  private static final double MAX_LOAD_FACTOR = 2.25;
  private static final double WARM_UP_COST = 1.5;
  private static final double COPYING_COST = 8;
  private static final double SUSPICION_COST = 3;
  private static final double FULL_WINDOW_COST = 6;

  /**
   * Another zone's copy often lacks the row, so a read that leaves a busy node adds work. With this
   * discount, calls in progress alone never make it leave.
   */
  private static final double ZONE_COPY_DISCOUNT = 1.5;

  public final Member member;
  public final RemoteClock peerClock;
  private final Clock clock;
  private final DeadlineQueue deadlines;
  private final HedgeDelay hedgeDelay;
  private final HedgeDelay largeHedgeDelay;
  private final Reconnector reconnector;
  private final PeerLink link;
  private final LargeValueLink largeLink;
  private final PeerHealth health;
  private final WarmUp warmUp;
  private final DeferredMessages deferredMessages;
  private final ReadWindow window;
  private final CallTable<Call> calls = new CallTable<>();

  private boolean local;
  private long repliedAtNanos;
  private long backoffEndNanos;

  // The sum of computeSendNanos over the calls in progress.
  private long sendNanos;

  // True during the first connection attempt too, which buffers what is sent.
  private boolean connected = true;

  Peer(
      NodeContext context,
      DeadlineQueue deadlines,
      HedgeDelay hedgeDelay,
      LatencyBaseline baseline,
      Reconnector reconnector,
      PendingReads pendingReads,
      Member member) {
    this.reconnector = reconnector;
    this.member = member;
    this.hedgeDelay = hedgeDelay;
    this.largeHedgeDelay = new HedgeDelay(Duration.ofNanos(hedgeDelay.getDelayNanos()));
    this.clock = context.getClock();
    this.peerClock = new RemoteClock(clock, CLOCK_SAMPLE_INTERVAL.plusSeconds(10));
    this.deadlines = deadlines;
    this.repliedAtNanos = clock.readNanos();
    this.backoffEndNanos = repliedAtNanos;
    this.health = new PeerHealth(context, this, hedgeDelay, baseline);
    this.window = new ReadWindow(this, deadlines, context.getMetrics(), pendingReads);
    this.warmUp = new WarmUp(clock);
    this.link = new PeerLink(context, member, this);
    this.largeLink = new LargeValueLink(context, this, link);
    this.deferredMessages = new DeferredMessages(deadlines, link);
  }

  /** Returns whether the peer is in this client's zone. */
  public boolean isLocal() {
    return local;
  }

  void setLocal(boolean local) {
    this.local = local;
  }

  /** Returns whether a call can be sent. */
  public boolean isConnected() {
    return connected && calls.getCallCount() < MAX_CALL_COUNT;
  }

  /** Returns whether a call can be expected to get a reply, however slowly. */
  public boolean isAvailable() {
    return isConnected() && health.isAvailable();
  }

  /** Returns whether a call can be expected to get a reply within the hedge delay. */
  public boolean isResponsive() {
    return isConnected() && health.isResponsive();
  }

  /** Returns whether the peer has recently reported more reads than it can serve at once. */
  boolean isBacklogged() {
    return window.isActive();
  }

  /** Returns whether {@code call} probably waits in the backlog of this peer. */
  public boolean isQueued(Call call) {
    return window.isActive() && window.isUnread(call.callId);
  }

  boolean isWindowFull() {
    return window.isFull();
  }

  /** Returns whether the peer started so recently that some writers may not have reconnected. */
  public boolean mayLackDeletes() {
    return warmUp.mayLackDeletes();
  }

  double computeWarmShare() {
    return warmUp.computeShare();
  }

  /**
   * Returns the expected latency of a read of {@code key}, where 1 is that of an idle, healthy
   * node. It is infinite if the peer would not answer.
   *
   * @param zoneCopy whether the peer has the key's only copy in this client's zone
   */
  double computeCost(Key key, boolean zoneCopy) {
    if (!isAvailable() || !warmUp.isServing(key.getSlot())) {
      return Double.POSITIVE_INFINITY;
    }
    double queueCost =
        window.isFull()
            ? FULL_WINDOW_COST + LOAD_FACTOR_PER_CALL * window.countExcessCalls()
            : health.computeRelativeLatency()
                * Math.min(MAX_LOAD_FACTOR, 1 + LOAD_FACTOR_PER_CALL * calls.getCallCount());
    return Math.max(1, queueCost - (zoneCopy && !health.isOutlier() ? ZONE_COPY_DISCOUNT : 0))
        + (warmUp.isWarmFor(key) ? 0 : warmUp.isCopying() ? COPYING_COST : WARM_UP_COST)
        + (health.isSuspected() ? SUSPICION_COST : 0);
  }

  /** Reports that a read avoided this peer, which is pinged if that could restore it. */
  public void checkHealth() {
    if (!link.isOpen()) {
      return;
    }
    health.checkPeer();
    if (warmUp.isCopying() && health.computePingAgeNanos() > STATUS_INTERVAL_NANOS) {
      health.requestStatus();
    }
  }

  public boolean hasRepliedSince(long timeNanos) {
    return repliedAtNanos - timeNanos > 0;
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
    }
  }

  /** Sends a small {@code message} ahead of the next urgent one, or after a short delay. */
  public void deferMessage(Message message) {
    deferMessage(message, DEFERRAL_NANOS);
  }

  void deferMessage(Message message, long maxDelayNanos) {
    if (LargeValueLink.hasLargeValue(message)) {
      largeLink.sendMessage(message);
    } else {
      deferredMessages.addMessage(message, maxDelayNanos);
    }
  }

  public void sendCall(Call call) {
    sendCall(call, hedgeDelay.getDelayNanos());
  }

  void sendCall(Call call, long overdueNanos) {
    registerCall(call, overdueNanos);
    sendMessage(call.createRequest());
  }

  /** Sends {@code call} once the peer's {@link ReadWindow} has capacity. */
  public void sendRead(ReadCall call) {
    sendRead(call, hedgeDelay.getDelayNanos());
  }

  void sendRead(ReadCall call, long overdueNanos) {
    call.overdueNanos = overdueNanos;
    window.submitCall(call);
  }

  /** Sends {@code call} ahead of the next urgent message, or after {@code maxDelayNanos}. */
  public void deferCall(Call call, long maxDelayNanos) {
    registerCall(call, maxDelayNanos + hedgeDelay.getDelayNanos());
    deferMessage(call.createRequest(), maxDelayNanos);
  }

  public long getLatencyNanos() {
    return health.getLatencyNanos();
  }

  /** Sends a call that no read waits for, and whose latency therefore affects no routing. */
  public void sendBackgroundCall(Call call) {
    call.measured = false;
    sendCall(call, CALL_TIMEOUT_NANOS);
  }

  /** Sends a call whose reply is expected to have a large value. */
  public void sendLargeCall(Call call) {
    call.large = true;
    registerCall(call, largeHedgeDelay.getDelayNanos());
    largeLink.sendMessage(call.createRequest());
  }

  void requestStatus() {
    health.requestStatus();
  }

  long getSustainedLatencyNanos() {
    return health.getSustainedLatencyNanos();
  }

  long getHedgeDelayNanos() {
    return hedgeDelay.getDelayNanos();
  }

  long takeQueueNanos() {
    return health.takeQueueNanos();
  }

  public int getCallCount() {
    return calls.getCallCount();
  }

  public void flushRequests() {
    link.flush();
  }

  /** Repeats {@link Call#onSlow} now for the overdue calls on which something still depends. */
  void notifyWaitingCalls() {
    long nowNanos = clock.readNanos();
    calls.forEachCall(
        call -> {
          if (call.awaited) {
            deadlines.schedule(call, nowNanos);
          }
        });
  }

  void abandonLargeCalls() {
    abandonCalls(call -> call.large, "closed the connection for large values");
  }

  void close() {
    connected = false;
    deferredMessages.sendMessages();
    link.close();
    largeLink.close();
    abandonAllCalls("is no longer used");
  }

  void handleDeadline(Call call) {
    long nowNanos = clock.readNanos();
    long elapsedNanos = nowNanos - call.sentAtNanos;
    if (elapsedNanos < CALL_TIMEOUT_NANOS && tryPostponeDeadline(call, nowNanos)) {
      return;
    }
    if (elapsedNanos < CALL_TIMEOUT_NANOS + sendNanos || !call.slow) {
      call.slow = true;
      if (!hasRepliedSince(call.sentAtNanos)) {
        health.recordSilence();
      }
      deadlines.schedule(call, nowNanos + CALL_TIMEOUT_NANOS);
      call.awaited = !call.onSlow();
      if (call.awaited) {
        deadlines.schedule(call, nowNanos + Math.min(elapsedNanos + 1, CALL_TIMEOUT_NANOS));
      }
      return;
    }
    calls.removeCall(call.callId);
    unregisterCall(call);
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

  /**
   * A stalled event loop has sent the request late or not read the reply, and a hedge would only
   * add to its work. A peer that stays silent gets one more hedge delay.
   */
  private boolean tryPostponeDeadline(Call call, long nowNanos) {
    long delayNanos = hedgeDelay.getDelayNanos();
    if (!isLoopStalled(call, nowNanos)
        || (call.postponed && !hasRepliedSince(call.getDueAtNanos() - delayNanos))) {
      return false;
    }
    call.postponed = true;
    call.measured = false;
    deadlines.schedule(call, nowNanos + delayNanos);
    return true;
  }

  private static boolean isLoopStalled(Call call, long nowNanos) {
    return nowNanos - call.getDueAtNanos() > MAX_TIMER_DELAY_NANOS;
  }

  @Override
  public void onOpen(Connection connection) {
    connected = true;
    reconnector.recordOpen(link);
    health.requestStatus();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    repliedAtNanos = clock.readNanos();
    health.recordReply();
    if (message instanceof ControlMessage.CacheStatus status) {
      warmUp.recordStatus(status);
    } else if (message instanceof ControlMessage.Pong pong) {
      peerClock.recordSample(pong.clockNanos());
    } else if (message instanceof CacheMessage.Backlog backlog) {
      window.recordBacklog(backlog);
    }
    handleReply(message, repliedAtNanos);
    window.recordReply(message.callId());
  }

  void handleReply(Message message, long nowNanos) {
    if (message instanceof CacheMessage.StreamWait) {
      Call waiting = calls.findCall(message.callId());
      if (waiting != null) {
        waiting.measured = false;
        deadlines.schedule(
            waiting, nowNanos + CacheMessage.StreamWait.MAX_NANOS + 2 * hedgeDelay.getDelayNanos());
        waiting.onStreamWait();
      }
      return;
    }
    Call call = calls.removeCall(message.callId());
    if (call == null) {
      return;
    }
    unregisterCall(call);
    if (call.measured && !isLoopStalled(call, nowNanos)) {
      recordLatency(call.large, nowNanos - call.sentAtNanos, nowNanos);
    }
    if (message instanceof ControlMessage.Failure failure) {
      call.onError(failure.error());
    } else {
      call.onReply(message);
    }
  }

  private void recordLatency(boolean large, long latencyNanos, long nowNanos) {
    if (large) {
      largeHedgeDelay.recordLatency(latencyNanos, nowNanos);
      return;
    }
    if (!health.isOutlier()) {
      hedgeDelay.recordLatency(latencyNanos, nowNanos);
    }
    health.recordLatency(latencyNanos, nowNanos);
  }

  @Override
  public void onClose(Connection connection) {
    connected = false;
    peerClock.discardSample();
    health.recordDisconnection();
    reconnector.recordClose(link);
    largeLink.close();
    String reason = connection.getCloseReason();
    abandonAllCalls("is disconnected" + (reason == null ? "" : ": " + reason));
  }

  private void registerCall(Call call, long overdueNanos) {
    call.callId = calls.addCall(call);
    window.recordRequest(call.callId);
    call.sentAtNanos = clock.readNanos();
    sendNanos += computeSendNanos(call);
    deadlines.schedule(call, call.sentAtNanos + overdueNanos);
  }

  private void unregisterCall(Call call) {
    deadlines.cancel(call);
    sendNanos -= computeSendNanos(call);
  }

  private static long computeSendNanos(Call call) {
    int byteCount = call.getRequestBytes();
    return byteCount > MAX_SMALL_REQUEST_BYTES ? byteCount * SEND_NANOS_PER_BYTE : 0;
  }

  private void abandonAllCalls(String cause) {
    window.reset("node=" + member.id() + " " + cause);
    abandonCalls(call -> true, cause);
  }

  /** Ends the calls that meet {@code condition} with {@link Call#onLoss}. */
  private void abandonCalls(Predicate<Call> condition, String cause) {
    calls.removeCalls(
        condition,
        call -> {
          unregisterCall(call);
          call.onLoss("node=" + member.id() + " " + cause);
        });
  }
}
