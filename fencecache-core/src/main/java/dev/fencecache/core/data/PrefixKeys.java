package dev.fencecache.core.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reserved keys with which an outbox says "every key with this prefix". There is one for each
 * slot, so that their records are numbered, relayed and repaired like any others.
 *
 * <pre>"__fencecache:prefix:" salt:int32 prefix</pre>
 */
public final class PrefixKeys {
  private static final byte[] MARKER = "__fencecache:prefix:".getBytes(UTF_8);
  private static final int PREFIX_OFFSET = MARKER.length + Integer.BYTES;

  private PrefixKeys() {}

  /** Returns one key per slot, in slot order. Recording them all invalidates {@code prefix}. */
  public static List<Key> createKeys(byte[] prefix) {
    // A shortened prefix covers more keys, which is safe.
    int length = Math.min(prefix.length, Limits.MAX_KEY_BYTES - PREFIX_OFFSET);
    var keys = new Key[Key.SLOT_COUNT];
    // This tries about nine salts per slot, so only a key that is kept gets its own array.
    var buffer = ByteBuffer.allocate(PREFIX_OFFSET + length);
    byte[] bytes = buffer.put(MARKER).putInt(0).put(prefix, 0, length).array();
    for (int salt = 0, keyCount = 0; keyCount < keys.length; salt++) {
      buffer.putInt(MARKER.length, salt);
      int slot = Key.wrap(bytes).getSlot();
      if (keys[slot] == null) {
        keys[slot] = Key.wrap(bytes.clone());
        keyCount++;
      }
    }
    return List.of(keys);
  }

  /** Returns the prefix that {@code key} stands for in its slot, or null for an ordinary key. */
  public static byte @Nullable [] findPrefix(Key key) {
    byte[] bytes = key.getBytes();
    return bytes.length >= PREFIX_OFFSET && key.startsWith(MARKER)
        ? Arrays.copyOfRange(bytes, PREFIX_OFFSET, bytes.length)
        : null;
  }
}
