package dev.fencecache.client.engine.routing;

import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the share of its reads that a restarted cache node gets, so that its load rises gradually
 * while its JVM compiles. The share is minimal while the node copies its slots, and then rises
 * linearly. Confined to the event loop.
 */
final class SlowStart {
  private static final long DURATION_NANOS = Duration.ofSeconds(90).toNanos();
  private static final double MIN_SHARE = 1.0 / 32;

  /** A copying node loses twice as many reads with each slow call, up to this count. */
  private static final int MAX_PENALTY_READ_COUNT = 32;

  private static final SlotSet NO_SLOTS = SlotSet.of();

  private final NodeContext context;
  private final Runnable stopTask = this::stop;
  private SlotSet servedSlots = NO_SLOTS;
  private @Nullable Timer rampTimer;
  private long rampStartNanos;
  private double readCredit = 1;
  private int penaltyReadCount = 1;
  private boolean hasAdmittedRead;

  SlowStart(NodeContext context) {
    this.context = context;
  }

  boolean isRamping() {
    return rampTimer != null;
  }

  /** Admits the minimal share, in the slots that a starting node has copied. */
  void admitCopiedSlots(SlotSet slots) {
    stop();
    servedSlots = slots;
  }

  void startRamp() {
    penaltyReadCount = 1;
    admitCopiedSlots(SlotSet.ALL);
    rampStartNanos = context.getClock().readNanos();
    rampTimer = context.schedule(DURATION_NANOS, stopTask);
  }

  /** Admits no read until the node reports its slots again, and fewer then if it has had any. */
  void recordSlowCall() {
    if (hasAdmittedRead) {
      hasAdmittedRead = false;
      readCredit = -penaltyReadCount;
      penaltyReadCount = Math.min(MAX_PENALTY_READ_COUNT, 2 * penaltyReadCount);
    }
    stop();
  }

  void stop() {
    servedSlots = NO_SLOTS;
    if (rampTimer != null) {
      rampTimer.cancel();
      rampTimer = null;
    }
  }

  /** Counts a read that the node would get if it were warm, and returns whether it gets it. */
  boolean tryAdmitRead(int slot) {
    long rampNanos = isRamping() ? context.getClock().readNanos() - rampStartNanos : 0;
    readCredit =
        Math.min(1, readCredit) + Math.max(MIN_SHARE, (double) rampNanos / (double) DURATION_NANOS);
    if (readCredit < 1 || !servedSlots.contains(slot)) {
      return false;
    }
    readCredit--;
    hasAdmittedRead = true;
    return true;
  }
}
