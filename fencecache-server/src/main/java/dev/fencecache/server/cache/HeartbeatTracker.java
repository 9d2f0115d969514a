package dev.fencecache.server.cache;

import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Advances slots ahead of a backed-up relay. A heartbeat gives each slot's write count at one
 * position; once writers' own deletes account for that many, the slot has reached the position.
 */
final class HeartbeatTracker {
  // A delete that has not arrived this long after a heartbeat counted it is taken to be lost.
  private static final long DELETE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_HEARTBEAT_COUNT = 32;

  private final Clock clock;
  private final CacheState state;
  private final GapRepairer repairer;
  private final Counter advanceCounter;
  // Oldest first, all for the same slots.
  private final List<Heartbeat> heartbeats = new ArrayList<>();

  private record Heartbeat(SlotCounts counts, long receivedAtNanos) {}

  HeartbeatTracker(NodeContext context, CacheState state, GapRepairer repairer) {
    this.clock = context.getClock();
    this.state = state;
    this.repairer = repairer;
    advanceCounter = context.getMetrics().getCounter("heartbeat_advances_total");
  }

  void handleHeartbeat(SlotCounts counts) {
    long nowNanos = clock.readNanos();
    heartbeats.removeIf(older -> !older.counts().slots().equals(counts.slots()));
    heartbeats.add(new Heartbeat(counts, nowNanos));
    int[] slots = counts.slots().toArray();
    for (int index = 0; index < slots.length; index++) {
      advanceSlot(slots[index], index);
    }
    SlotCounts overdue = null;
    while (heartbeats.size() > MAX_HEARTBEAT_COUNT
        || nowNanos - heartbeats.getFirst().receivedAtNanos() >= DELETE_TIMEOUT_NANOS) {
      overdue = heartbeats.removeFirst().counts();
    }
    if (overdue != null) {
      repairer.repairGaps(overdue);
    }
  }

  /** Applies the newest heartbeat that the slot has reached by position or by sequence. */
  private void advanceSlot(int slot, int countIndex) {
    SlotSequence sequence = state.getSequence(slot);
    for (int index = heartbeats.size() - 1; index >= 0; index--) {
      SlotCounts counts = heartbeats.get(index).counts();
      long writeCount = counts.counts()[countIndex];
      if (counts.position() <= state.getAppliedPosition(slot)) {
        sequence.markCompleteThrough(writeCount);
        return;
      }
      if (writeCount <= sequence.getCompleteSequence()) {
        state.advanceStream(slot, counts.position());
        advanceCounter.increment();
        return;
      }
    }
  }
}
