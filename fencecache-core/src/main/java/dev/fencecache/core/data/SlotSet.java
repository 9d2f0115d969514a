package dev.fencecache.core.data;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable set of slots. */
public final class SlotSet {
  public static final SlotSet ALL = select(slot -> true);
  private final BitSet slots;

  private SlotSet(BitSet slots) {
    Limits.checkRange("highest_slot", slots.length() - 1L, -1, Key.SLOT_COUNT - 1);
    this.slots = slots;
  }

  /** Returns the slots that {@code predicate} accepts. */
  public static SlotSet select(IntPredicate predicate) {
    var bits = new BitSet();
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      if (predicate.test(slot)) {
        bits.set(slot);
      }
    }
    return new SlotSet(bits);
  }

  public static SlotSet of(int... slots) {
    var bits = new BitSet();
    for (int slot : slots) {
      bits.set(slot);
    }
    return new SlotSet(bits);
  }

  public static SlotSet fromBitmap(byte[] bitmap) {
    return new SlotSet(BitSet.valueOf(bitmap));
  }

  public byte[] toBitmap() {
    return slots.toByteArray();
  }

  public boolean contains(int slot) {
    return slots.get(slot);
  }

  public int size() {
    return slots.cardinality();
  }

  /** Returns the slots in ascending order. */
  public int[] toArray() {
    return slots.stream().toArray();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SlotSet set && slots.equals(set.slots);
  }

  @Override
  public int hashCode() {
    return slots.hashCode();
  }

  @Override
  public String toString() {
    return "SlotSet[size=" + size() + "]";
  }
}
