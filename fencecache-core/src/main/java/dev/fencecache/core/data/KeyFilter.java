package dev.fencecache.core.data;

/**
 * A Bloom filter of the keys that a cache node holds in a range of slots. It uses only a key's slot
 * and the lowest 24 bits of its hash, which the node's index has. About 4% of other keys match too.
 * Not thread-safe.
 */
public record KeyFilter(int firstSlot, int slotCount, long[] words) {
  /** The keys per filter that a node aims not to exceed, so that a reply delays no read. */
  public static final int MAX_KEY_COUNT = 16 * 1024;

  private static final int KEYS_PER_WORD = 8;
  private static final int TAG_BITS = 24;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  public KeyFilter {
    Limits.checkRange("first_slot", firstSlot, 0, Key.SLOT_COUNT - 1);
    Limits.checkRange("slot_count", slotCount, 1, Key.SLOT_COUNT - firstSlot);
    Limits.checkRange("word_count", words.length, 1, MAX_KEY_COUNT);
  }

  public static KeyFilter createEmpty(int firstSlot, int slotCount, int keyCount) {
    return new KeyFilter(
        firstSlot, slotCount, new long[1 + Math.min(keyCount, 2 * MAX_KEY_COUNT) / KEYS_PER_WORD]);
  }

  /** Adds the key, and returns false if the filter may have had it. */
  public boolean addKey(int slot, int keyHash) {
    long mixed = (((long) slot << TAG_BITS) | (keyHash & ((1 << TAG_BITS) - 1))) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> Integer.SIZE)) * MULTIPLIER;
    int index = (int) (((mixed >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    // A shift uses the lowest 6 bits of its distance.
    long bits = (1L << (mixed >>> 14)) | (1L << (mixed >>> 20)) | (1L << (mixed >>> 26));
    boolean absent = (words[index] & bits) != bits;
    words[index] |= bits;
    return absent;
  }
}
