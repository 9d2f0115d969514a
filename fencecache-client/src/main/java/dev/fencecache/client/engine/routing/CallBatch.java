package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import java.util.ArrayDeque;

/**
 * The reads for one node that wait for the delay of a {@link BatchDelayController}. Their latency
 * and hedge timers start when they are sent. Confined to the event loop.
 */
final class CallBatch extends DeadlineQueue.Entry {
  /** Larger batches save little more per call. */
  private static final int MAX_CALL_COUNT = 16;

  /** Calls that are closer than this share a packet even without a delay. */
  private static final long MIN_JOIN_GAP_NANOS = 100_000;

  /** The base latency rises by this fraction of elapsed time, to follow a change of route. */
  private static final long BASE_LATENCY_AGING_DIVISOR = 1024;

  private final DeadlineQueue deadlines;
  private final BatchDelayController controller;
  private final Peer peer;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private long addedAtNanos;
  private long baseLatencyNanos = Integer.MAX_VALUE;
  private long repliedAtNanos;

  CallBatch(DeadlineQueue deadlines, BatchDelayController controller, Peer peer) {
    this.deadlines = deadlines;
    this.controller = controller;
    this.peer = peer;
    this.repliedAtNanos = deadlines.clock.readNanos();
  }

  void addCall(Call call) {
    long delayNanos = controller.getDelayNanos();
    if (delayNanos == 0) {
      peer.sendCall(call);
      return;
    }
    long nowNanos = deadlines.clock.readNanos();
    if (calls.isEmpty()) {
      controller.recordBatch();
      deadlines.schedule(this, nowNanos + delayNanos);
    } else if (nowNanos - addedAtNanos >= MIN_JOIN_GAP_NANOS) {
      controller.recordJoin();
    }
    addedAtNanos = nowNanos;
    calls.add(call);
    if (calls.size() == MAX_CALL_COUNT) {
      sendCalls();
    }
  }

  void sendCalls() {
    deadlines.cancel(this);
    while (!calls.isEmpty()) {
      peer.sendCall(calls.remove());
    }
  }

  void recordLatency(long latencyNanos, boolean ping, long nowNanos) {
    baseLatencyNanos =
        Math.min(
            latencyNanos,
            baseLatencyNanos + (nowNanos - repliedAtNanos) / BASE_LATENCY_AGING_DIVISOR);
    repliedAtNanos = nowNanos;
    if (ping) {
      controller.recordPing(latencyNanos - baseLatencyNanos);
    } else {
      controller.recordReply(latencyNanos - baseLatencyNanos, nowNanos);
    }
  }

  @Override
  protected void onDeadline() {
    sendCalls();
  }
}
