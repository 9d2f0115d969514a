package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Key;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The invalidated prefixes whose entries still occupy memory, and the slots that can hold them. The
 * slots share one trie, so a prefix can hide a slot's entries before that slot's own record does.
 * Not thread-safe, but {@link #coversEntry} writes nothing.
 */
final class PendingPrefixes {
  /** The result of {@link #findSlot} if no slot is pending. */
  static final int NO_SLOT = -1;

  private static final class Node {
    private byte[] labels = {};
    private Node[] children = {};

    // The last invalidation of the prefix that ends here.
    private long position = Long.MIN_VALUE;

    @Nullable Node findChild(byte label) {
      for (int index = 0; index < labels.length; index++) {
        if (labels[index] == label) {
          return children[index];
        }
      }
      return null;
    }

    Node addChild(byte label) {
      Node child = findChild(label);
      if (child == null) {
        child = new Node();
        labels = Arrays.copyOf(labels, labels.length + 1);
        children = Arrays.copyOf(children, labels.length);
        labels[labels.length - 1] = label;
        children[labels.length - 1] = child;
      }
      return child;
    }
  }

  private final Records records;
  private final BitSet slots = new BitSet(Key.SLOT_COUNT);
  private Node root = new Node();

  PendingPrefixes(Records records) {
    this.records = records;
  }

  void addPrefix(int slot, byte[] prefix, long position) {
    Node node = root;
    for (byte label : prefix) {
      node = node.addChild(label);
    }
    node.position = Math.max(node.position, position);
    slots.set(slot);
  }

  /** Returns whether a prefix of the entry's key was invalidated after its {@code validThrough}. */
  boolean coversEntry(int slot, long address) {
    if (!slots.get(slot)) {
      return false;
    }
    long validThrough = records.getValidThrough(address);
    int keyLength = records.getKeyLength(address);
    Node node = root;
    for (int index = 0; node != null && node.position <= validThrough; index++) {
      node = index < keyLength ? node.findChild(records.getKeyByte(address, index)) : null;
    }
    return node != null;
  }

  int findSlot() {
    return slots.nextSetBit(0);
  }

  /** The caller has removed the slot's entries that {@link #coversEntry} reports. */
  void removeSlot(int slot) {
    slots.clear(slot);
    if (slots.isEmpty()) {
      root = new Node();
    }
  }
}
