package dev.fencecache.transport;

import dev.fencecache.core.message.CacheMessage;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long reads wait in the sockets of one event loop. A request waits for the reads of
 * the iteration during which it arrived, and longer if its connection's turn ends before it. Other
 * work does not count, because fewer reads would not shorten it. Confined to the event loop.
 */
final class BacklogMonitor {
  private static final long MIN_DELAY_NANOS = CacheMessage.Backlog.MIN_DELAY_NANOS;

  /** Smaller batches would not save a turn's system calls, so this much of it does not count. */
  private static final long FIXED_TURN_NANOS = 40_000;

  /** A loop that has served no read for this long had none waiting. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(10).toNanos();

  private final Executor afterIteration;
  private final Runnable endTask = this::endIteration;
  private boolean inIteration;
  private boolean hasUnreadInput;
  private long workNanos;
  private long previousWorkNanos;
  private long turnEndNanos;

  // Whether each iteration since queuedSinceNanos was long or left input unread.
  private boolean queued;
  private long queuedSinceNanos;

  BacklogMonitor(Executor afterIteration) {
    this.afterIteration = afterIteration;
  }

  /** The queue starts at the end of its first iteration, so that a pause does not count. */
  private void endIteration() {
    inIteration = false;
    if (!queued) {
      queuedSinceNanos = turnEndNanos;
    }
    queued = hasUnreadInput || workNanos >= MIN_DELAY_NANOS;
    previousWorkNanos = workNanos;
    workNanos = 0;
    hasUnreadInput = false;
  }

  /** The turns of one connection that carries reads. */
  final class Source {
    private long turnStartNanos;
    private long reportedAtNanos;
    private boolean unread;
    private long unreadSinceNanos;

    Source(long nowNanos) {
      turnStartNanos = nowNanos;
      reportedAtNanos = nowNanos;
    }

    /** Returns the report to send ahead of this turn's replies, if one is due. */
    CacheMessage.@Nullable Backlog startTurn(long nowNanos) {
      turnStartNanos = nowNanos;
      if (!inIteration && nowNanos - turnEndNanos > MAX_GAP_NANOS) {
        queued = false;
      }
      if (!queued || nowNanos - reportedAtNanos < MIN_DELAY_NANOS) {
        return null;
      }
      long durationNanos = nowNanos - queuedSinceNanos;
      long delayNanos =
          Math.max(
              previousWorkNanos, unread ? Math.min(durationNanos, nowNanos - unreadSinceNanos) : 0);
      if (Math.min(delayNanos, durationNanos) < MIN_DELAY_NANOS) {
        return null;
      }
      reportedAtNanos = nowNanos;
      return new CacheMessage.Backlog(delayNanos, durationNanos);
    }

    /** {@code leavesInput} is whether requests wait for another turn, and not for their sender. */
    void endTurn(long nowNanos, boolean leavesInput) {
      if (!unread) {
        unreadSinceNanos = turnStartNanos;
      }
      unread = leavesInput;
      hasUnreadInput |= leavesInput;
      workNanos += Math.max(0, nowNanos - turnStartNanos - FIXED_TURN_NANOS);
      turnEndNanos = nowNanos;
      if (!inIteration) {
        inIteration = true;
        afterIteration.execute(endTask);
      }
    }
  }
}
