package dev.fencecache.core.data;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row's key: 1 to 1,024 bytes. Immutable. */
public final class Key implements Comparable<Key> {
  /** The slot count and the hash function are part of the wire and disk formats. */
  public static final int SLOT_COUNT = 4096;

  private static final int SLOT_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(SLOT_COUNT);
  private static final int MAX_HASHED_PREFIX_BYTES = 16;
  private static final long PREFIX_HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final byte[] bytes;
  private final long hash;

  private Key(byte[] bytes) {
    Limits.checkRange("key_bytes", bytes.length, 1, Limits.MAX_KEY_BYTES);
    this.bytes = bytes;
    this.hash = HASHER.hashBytesToLong(bytes);
  }

  /** Returns the key for the UTF-8 encoding of {@code text}. */
  public static Key of(String text) {
    return new Key(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Wraps {@code bytes} without copying; the caller must not modify the array afterwards. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  /** Returns the slot of a key whose {@link #getHash} is {@code hash}: its 12 highest bits. */
  public static int computeSlot(long hash) {
    return (int) (hash >>> SLOT_SHIFT);
  }

  /** Returns the backing array, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns a hash that is equal in every process. Distinct keys can collide. */
  public long getHash() {
    return hash;
  }

  /**
   * Returns a hash of the bytes before the first colon, or of the first 16. All keys of a view
   * share it, and receipts and tokens name them by it, so it is part of the wire format.
   */
  public long computePrefixHash() {
    long prefixHash = PREFIX_HASH_MULTIPLIER;
    int length = Math.min(bytes.length, MAX_HASHED_PREFIX_BYTES);
    for (int index = 0; index < length && bytes[index] != ':'; index++) {
      prefixHash = (prefixHash ^ bytes[index]) * PREFIX_HASH_MULTIPLIER;
    }
    return Long.reverseBytes(prefixHash);
  }

  public int getSlot() {
    return computeSlot(hash);
  }

  public boolean startsWith(byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  /** Returns the bytes decoded as UTF-8, unescaped. */
  @Override
  public String toString() {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
