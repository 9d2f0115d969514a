package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import java.util.concurrent.atomic.AtomicReferenceArray;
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
  private record SlotProgress(long position, long polledAtNanos) {}

  private final AtomicReferenceArray<@Nullable SlotProgress> slots =
      new AtomicReferenceArray<>(Key.SLOT_COUNT);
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
    SlotProgress progress = position < highestSlotPosition ? slots.get(slot) : null;
    return progress == null ? position : Math.max(position, progress.position());
  }

  /** Returns the highest position that every slot has reached. */
  long findLowestPosition() {
    long lowestPosition = Long.MAX_VALUE;
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      lowestPosition = Math.min(lowestPosition, getPosition(slot));
    }
    return lowestPosition;
  }

  /** Returns whether the fences that a node had for the slot at {@code timeNanos} are applied. */
  boolean isPolledSince(int slot, long timeNanos) {
    SlotProgress progress = slots.get(slot);
    return progress != null && progress.polledAtNanos() - timeNanos > 0;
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
    if (!ended) {
      slots.setRelease(
          slot, new SlotProgress(Math.max(getPosition(slot), position), polledAtNanos));
      if (position > highestSlotPosition) {
        highestSlotPosition = position;
      }
    }
  }

  /** Freezes every position. */
  void end() {
    ended = true;
  }
}
