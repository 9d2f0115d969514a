package dev.fencecache.client.engine.routing;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far a cache node has come since its start, by its own report. A new JVM is slow until it has
 * compiled its code, so the share of keys for which it counts as warm rises with its uptime. All
 * clients choose the same keys, which keeps a key's readers on one lease. Confined to the event
 * loop.
 */
final class WarmUp {
  private static final long DURATION_NANOS = Duration.ofSeconds(90).toNanos();
  private static final double MIN_SHARE = 1.0 / 32;

  /** By this uptime, a node has fences for the deletes that could not reach it. */
  private static final long DELETE_REPAIR_NANOS = Duration.ofMillis(2500).toNanos();

  private final Clock clock;
  private long startedAtNanos;

  // Null once the node serves all of its slots.
  private @Nullable SlotSet copiedSlots;

  // Lower bounds that save most reads a clock read. A flag for the end of the warm-up would be a
  // branch that changes after 90 s, and the JIT would then compile the whole read path again.
  private boolean hasDeletes = true;
  private double warmShare = 1;

  WarmUp(Clock clock) {
    this.clock = clock;
  }

  void recordStatus(ControlMessage.CacheStatus status) {
    startedAtNanos = clock.readNanos() - TimeUnit.MILLISECONDS.toNanos(status.uptimeMillis());
    copiedSlots = status.copiedSlots();
    updateProgress();
  }

  boolean isCopying() {
    return copiedSlots != null;
  }

  boolean isServing(int slot) {
    return copiedSlots == null || copiedSlots.contains(slot);
  }

  boolean mayLackDeletes() {
    if (!hasDeletes) {
      updateProgress();
    }
    return !hasDeletes;
  }

  boolean isWarmFor(Key key) {
    // With ||, the few keys between the two shares would take a branch that the JIT has left out.
    return includesKey(includesKey(warmShare, key) ? warmShare : computeShare(), key);
  }

  /** Returns the share of keys for which the node is warm. */
  double computeShare() {
    if (warmShare < 1) {
      updateProgress();
    }
    return warmShare;
  }

  static boolean includesKey(double share, Key key) {
    return (key.hashCode() >>> 16) < share * (1 << 16);
  }

  private void updateProgress() {
    long uptimeNanos = isCopying() ? 0 : clock.readNanos() - startedAtNanos;
    hasDeletes = uptimeNanos >= DELETE_REPAIR_NANOS;
    warmShare = Math.max(MIN_SHARE, Math.min(1, (double) uptimeNanos / (double) DURATION_NANOS));
  }
}
