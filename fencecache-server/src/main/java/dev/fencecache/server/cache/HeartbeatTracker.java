package dev.fencecache.server.cache;

import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Advances slots ahead of a backed-up relay. A heartbeat gives each slot's write count at one
 * position; once writers' own deletes account for that many, the slot has reached the position.
 */
final class HeartbeatTracker {

  private static final long DELETE_TIMEOUT_NANOS = CacheMessage.DELETE_TIMEOUT.toNanos();

  // Until then a repair waits for spare capacity. The longer it waits, the more writes to one key
  // share a record and a refill.
  private static final long URGENT_AGE_NANOS = Duration.ofMillis(2500).toNanos();
  private static final int MAX_HEARTBEAT_COUNT = 64;

  private final Clock clock;
  private final CacheState state;
  private final GapRepairer repairer;
  private final Counter advanceCounter;
  // Oldest first, all for the same slots.
  private final List<Heartbeat> heartbeats = new ArrayList<>();
  private int[] slots = {};

  private record Heartbeat(SlotCounts counts, long receivedAtNanos) {}

  HeartbeatTracker(NodeContext context, CacheState state, GapRepairer repairer) {
    this.clock = context.getClock();
    this.state = state;
    this.repairer = repairer;
    advanceCounter = context.getMetrics().getCounter("heartbeat_advances_total");
    repairer.setRepairListener(this::advanceRepairedSlot);
  }

  void handleHeartbeat(SlotCounts counts) {
    long nowNanos = clock.readNanos();
    heartbeats.removeIf(older -> !older.counts().slots().equals(counts.slots()));
    heartbeats.add(new Heartbeat(counts, nowNanos));
    slots = counts.slots().toArray();
    for (int index = 0; index < slots.length; index++) {
      advanceSlot(slots[index], index);
    }
    while (heartbeats.size() > MAX_HEARTBEAT_COUNT
        || (heartbeats.size() > 1
            && nowNanos - heartbeats.get(1).receivedAtNanos() >= URGENT_AGE_NANOS)) {
      heartbeats.removeFirst();
    }
    repairer.expireReads();
    long overduePosition = findPositionReceivedBy(nowNanos - DELETE_TIMEOUT_NANOS);
    if (Arrays.stream(slots).anyMatch(slot -> state.getAppliedPosition(slot) < overduePosition)) {
      repairer.repairGaps(
          new GapRepairer.Target(
              counts, overduePosition, findPositionReceivedBy(nowNanos - URGENT_AGE_NANOS)));
    }
  }

  private void advanceRepairedSlot(int slot) {
    int countIndex = Arrays.binarySearch(slots, slot);
    if (countIndex >= 0) {
      advanceSlot(slot, countIndex);
    }
  }

  private long findPositionReceivedBy(long timeNanos) {
    return heartbeats.stream()
        .filter(heartbeat -> timeNanos - heartbeat.receivedAtNanos() >= 0)
        .mapToLong(heartbeat -> heartbeat.counts().position())
        .max()
        .orElse(CacheState.NO_STREAM);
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
