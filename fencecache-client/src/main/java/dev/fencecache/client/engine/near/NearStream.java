package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Key;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The progress of the near cache's gap-free stream. A relay advances all slots together, and while
 * it lags, cache nodes advance single slots further. Only the event loop changes it; any thread may
 * read it.
 *
 * <p>Invariant: every entry that a write at or before its slot's {@link #getPosition} outdates has
 * been detached.
 */
final class NearStream {
  /** The heap that a stream takes from its first poll until it ends. */
  static final int POLL_TABLE_BYTES = 2 * Key.SLOT_COUNT * Long.BYTES;

  /** The position and send time of each slot's latest poll. */
  private record PollTable(AtomicLongArray positions, AtomicLongArray sentAtNanos) {}

  private volatile @Nullable PollTable polls;
  private volatile long commonPosition;
  private volatile long highestSlotPosition;
  private volatile boolean ended;

  NearStream(long startPosition) {
    commonPosition = startPosition;
  }

  /** Returns a position that every slot has reached. */
  long getCommonPosition() {
    return commonPosition;
  }

  long getPosition(int slot) {
    long position = commonPosition;
    PollTable table = position < highestSlotPosition ? polls : null;
    return table == null ? position : Math.max(position, table.positions().get(slot));
  }

  /** Returns whether the fences that a node had for the slot at {@code timeNanos} are applied. */
  boolean isPolledSince(int slot, long timeNanos) {
    PollTable table = polls;
    return table != null
        && table.positions().get(slot) > 0
        && table.sentAtNanos().get(slot) - timeNanos > 0;
  }

  boolean hasEnded() {
    return ended;
  }

  void advanceAllSlots(long position) {
    if (!ended) {
      commonPosition = Math.max(commonPosition, position);
    }
  }

  void advanceSlot(int slot, long position, long polledAtNanos) {
    if (ended) {
      return;
    }
    PollTable table = polls;
    if (table == null) {
      table =
          new PollTable(new AtomicLongArray(Key.SLOT_COUNT), new AtomicLongArray(Key.SLOT_COUNT));
      polls = table;
    }
    table.sentAtNanos().setRelease(slot, polledAtNanos);
    table.positions().setRelease(slot, Math.max(getPosition(slot), position));
    if (position > highestSlotPosition) {
      highestSlotPosition = position;
    }
  }

  /** Freezes every slot at the common position. Entries can refer to the stream long afterwards. */
  void end() {
    ended = true;
    polls = null;
  }
}
