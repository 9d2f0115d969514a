package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the requests that wait in one cache node's socket, once the node has reported a lasting
 * {@link CacheMessage.Backlog}. Further reads are held here, where dropping one costs the node
 * nothing. They are refused only while the {@link OverloadDetector} finds an overload. Only a
 * report lowers the limit, never a latency (journal/load-shedding.md). Confined to the event loop.
 */
final class ReadWindow extends DeadlineQueue.Entry {
  /** A shorter backlog is a burst, or follows a short pause. */
  private static final long MIN_BACKLOG_NANOS = Duration.ofMillis(50).toNanos();

  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** A later tick counts as this many, so that a pause of this process ends no interval alone. */
  private static final int MAX_TICK_WEIGHT = 5;

  private static final int MIN_LIMIT = 4;

  /** Refusals start only once a read has been held for this share of its timeout. */
  private static final double MIN_HELD_TIMEOUT_SHARE = 1.0 / 12;

  /** Without a report for this long, the path limits the rate and not the node. */
  private static final int MAX_TICKS_WITHOUT_REPORT = 100;

  // The shares by which the limit changes in one round trip.
  private static final double GROWTH = 0.125;
  private static final double MIN_REDUCTION = 0.125;
  private static final double MAX_REDUCTION = 0.5;

  private final Peer peer;
  private final DeadlineQueue deadlines;
  private final PendingReads pendingReads;
  private final Counter sentCounter;
  private final Counter skippedCounter;
  private final Counter refusedCounter;
  private final ArrayDeque<ReadCall> heldCalls = new ArrayDeque<>();
  // The excess during a trial. It is sent last, so that the other reads stay on time.
  private final ArrayDeque<ReadCall> deferredCalls = new ArrayDeque<>();
  private OverloadDetector detector = new OverloadDetector();
  private boolean active;
  private double limit;

  // A node reads a connection in order, so a reply shows that it has read all earlier requests.
  // One that then waits for a fill or the stream does not count against the limit.
  private long lastSentId;
  private long lastReadId;
  private long lastReadIdAtTick;
  private long lastPingId;

  // A round ends with the first reply to a request that was sent during it.
  private long roundStartId;
  private long reducedAtId;
  private boolean reportedInRound;
  private boolean heldInRound;
  private boolean heldInTick;
  private boolean neededInInterval;
  private int ticksWithoutReport;

  ReadWindow(Peer peer, DeadlineQueue deadlines, Metrics metrics, PendingReads pendingReads) {
    this.peer = peer;
    this.deadlines = deadlines;
    this.pendingReads = pendingReads;
    sentCounter = metrics.getCounter("held_reads_total", "outcome", "sent");
    skippedCounter = metrics.getCounter("held_reads_total", "outcome", "skipped");
    refusedCounter = metrics.getCounter("held_reads_total", "outcome", "refused");
  }

  boolean isActive() {
    return active;
  }

  /** Returns whether another read would be held or refused. */
  boolean isFull() {
    return !heldCalls.isEmpty() || !hasCapacity();
  }

  /** Returns how many calls the node must read before it is sent another. */
  double countExcessCalls() {
    return heldCalls.size() + (double) (lastSentId - lastReadId) - limit;
  }

  boolean isUnread(long callId) {
    return callId > lastReadId;
  }

  void submitCall(ReadCall call) {
    if (!isFull()) {
      peer.sendCall(call, call.overdueNanos);
      return;
    }
    heldInRound = true;
    heldInTick = true;
    neededInInterval = true;
    call.heldAtNanos = deadlines.clock.readNanos();
    if (heldCalls.size() < computeMaxHeldCount()) {
      heldCalls.add(call);
      pendingReads.addHeldCount(1);
    } else {
      shedCall(call);
    }
  }

  void recordRequest(long callId) {
    lastSentId = callId;
  }

  void recordReply(long callId) {
    lastReadId = Math.max(lastReadId, callId);
    if (active) {
      if (lastReadId > roundStartId) {
        endRound();
      }
      sendHeldCalls();
    }
  }

  void recordBacklog(CacheMessage.Backlog backlog) {
    ticksWithoutReport = 0;
    if (active) {
      reportedInRound = true;
      neededInInterval = true;
      // An earlier report concerns requests that were sent under the previous limit. A limit that
      // is mostly unused has not caused the backlog.
      if (lastReadId >= reducedAtId && 2 * (lastSentId - lastReadId) >= (long) limit) {
        reduceLimit(backlog.delayNanos());
      }
    } else if (backlog.durationNanos() >= MIN_BACKLOG_NANOS) {
      active = true;
      detector = new OverloadDetector();
      limit = (double) (lastSentId - lastReadId);
      reduceLimit(backlog.delayNanos());
      deadlines.schedule(this, deadlines.clock.readNanos() + TICK_NANOS);
    }
  }

  /** Lifts the limit when the connection has closed, and ends the held calls with a loss. */
  void reset(String cause) {
    active = false;
    lastReadId = lastSentId;
    deadlines.cancel(this);
    abandonCalls(cause);
  }

  @Override
  protected void onDeadline() {
    long nowNanos = deadlines.clock.readNanos();
    long lateNanos = nowNanos - getDueAtNanos();
    int tickCount = (int) Math.min(MAX_TICK_WEIGHT, 1 + lateNanos / TICK_NANOS);
    boolean full = heldInTick || !heldCalls.isEmpty();
    heldInTick = false;
    ticksWithoutReport += tickCount;
    if (detector.recordSample(
        nowNanos,
        tickCount,
        full,
        hasDelayedCall(nowNanos),
        pendingReads.countUnansweredReads()
            + skippedCounter.getCount()
            + refusedCounter.getCount())) {
      active = neededInInterval || !heldCalls.isEmpty();
      neededInInterval = false;
    }
    if (!active || ticksWithoutReport > MAX_TICKS_WITHOUT_REPORT) {
      active = false;
      sendHeldCalls();
      return;
    }
    deadlines.schedule(this, deadlines.clock.readNanos() + TICK_NANOS);
    while (!detector.isInTrial() && !deferredCalls.isEmpty()) {
      heldCalls.addFirst(deferredCalls.removeLast());
    }
    // The newest are kept, since they can still be on time.
    while (heldCalls.size() > computeMaxHeldCount()) {
      shedCall(takeHeldCall());
    }
    while (!heldCalls.isEmpty() && heldCalls.element().hasAlternative()) {
      takeHeldCall().onLoss("node=" + peer.member.id() + " has a backlog of reads");
    }
    if (!heldCalls.isEmpty() && lastReadId == lastReadIdAtTick) {
      checkSilentPeer();
    }
    lastReadIdAtTick = lastReadId;
  }

  /** The node has failed, or all requests in the window wait there for something else. */
  private void checkSilentPeer() {
    if (!peer.isAvailable()) {
      abandonCalls("node=" + peer.member.id() + " did not reply");
      return;
    }
    peer.checkHealth();
    if (lastReadId >= lastPingId) {
      peer.requestStatus();
      lastPingId = lastSentId;
    }
  }

  private boolean hasDelayedCall(long nowNanos) {
    ReadCall oldest = heldCalls.peek();
    return oldest != null
        && (double) (nowNanos - oldest.heldAtNanos)
            >= MIN_HELD_TIMEOUT_SHARE * (double) oldest.getTimeoutNanos();
  }

  private boolean hasCapacity() {
    return !active || lastSentId - lastReadId < (long) limit;
  }

  /** In an overload, a short queue remains to keep the window full between arrivals. */
  private int computeMaxHeldCount() {
    return detector.isOverloaded() ? (int) (limit / 2) : Integer.MAX_VALUE;
  }

  private void sendHeldCalls() {
    while ((!heldCalls.isEmpty() || !deferredCalls.isEmpty()) && hasCapacity()) {
      ReadCall call = takeHeldCall();
      heldInRound = true;
      if (call.isReplyUsable(deadlines.clock.readNanos() + peer.getSustainedLatencyNanos())) {
        sentCounter.increment();
        peer.sendCall(call, call.overdueNanos);
      } else {
        skippedCounter.increment();
        call.onSkip();
      }
    }
  }

  /** Removes the share of the window that waits in the node, and keeps that of a long path. */
  private void reduceLimit(long delayNanos) {
    double excessShare =
        (double) (delayNanos - CacheMessage.Backlog.MIN_DELAY_NANOS)
            / (double) Math.max(delayNanos, peer.getLatencyNanos());
    limit *= 1 - Math.max(MIN_REDUCTION, Math.min(MAX_REDUCTION, excessShare));
    limit = Math.max(MIN_LIMIT, limit);
    reducedAtId = lastSentId;
    roundStartId = lastSentId;
    reportedInRound = true;
  }

  private void endRound() {
    if (heldInRound && !reportedInRound) {
      limit *= 1 + GROWTH;
    }
    roundStartId = lastSentId;
    reportedInRound = false;
    heldInRound = false;
  }

  private ReadCall takeHeldCall() {
    pendingReads.addHeldCount(-1);
    return (heldCalls.isEmpty() ? deferredCalls : heldCalls).remove();
  }

  private void shedCall(ReadCall call) {
    if (detector.isInTrial()) {
      deferredCalls.add(call);
      pendingReads.addHeldCount(1);
    } else {
      refusedCounter.increment();
      call.onRefusal();
    }
  }

  private void abandonCalls(String cause) {
    List<ReadCall> calls = Stream.concat(deferredCalls.stream(), heldCalls.stream()).toList();
    deferredCalls.clear();
    heldCalls.clear();
    pendingReads.addHeldCount(-calls.size());
    calls.forEach(call -> call.onLoss(cause));
  }
}
