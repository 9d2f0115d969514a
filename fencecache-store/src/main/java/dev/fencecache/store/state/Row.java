package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;

/**
 * A reference to a row or tombstone, which has the same layout in memory and in snapshots.
 *
 * <pre>position:int64 keyLength:int16 isTombstone:int8 key value</pre>
 */
record Row(byte[] bytes, int offset, int length) {
  /** The {@code valueLength} of a delete. */
  static final int NO_VALUE = -1;

  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int TOMBSTONE_OFFSET = 10;
  private static final int KEY_OFFSET = 11;

  static final int MAX_BYTES = KEY_OFFSET + Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES;

  static int computeLength(Key key, int valueLength) {
    return KEY_OFFSET + key.getBytes().length + Math.max(0, valueLength);
  }

  /** Fills the row, whose length must be {@link #computeLength}. */
  void encode(Key key, long position, byte[] source, int valueOffset, int valueLength) {
    byte[] keyBytes = key.getBytes();
    Bytes.putLong(bytes, offset, position);
    Bytes.putShort(bytes, offset + KEY_LENGTH_OFFSET, (short) keyBytes.length);
    bytes[offset + TOMBSTONE_OFFSET] = (byte) (valueLength == NO_VALUE ? 1 : 0);
    System.arraycopy(keyBytes, 0, bytes, offset + KEY_OFFSET, keyBytes.length);
    System.arraycopy(source, valueOffset, bytes, getValueOffset(), Math.max(0, valueLength));
  }

  long getPosition() {
    return Bytes.getLong(bytes, offset);
  }

  boolean isTombstone() {
    return bytes[offset + TOMBSTONE_OFFSET] != 0;
  }

  boolean hasKey(Key key) {
    byte[] keyBytes = key.getBytes();
    return Arrays.equals(
        bytes, offset + KEY_OFFSET, getValueOffset(), keyBytes, 0, keyBytes.length);
  }

  Key copyKey() {
    Limits.checkRange("key_end", getValueOffset() - offset, KEY_OFFSET, length);
    return Key.wrap(Arrays.copyOfRange(bytes, offset + KEY_OFFSET, getValueOffset()));
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(bytes, getValueOffset(), offset + length);
  }

  byte[] copyBytes() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  /** Overwrites {@code target}, which must have the same length. */
  void copyTo(Row target) {
    System.arraycopy(bytes, offset, target.bytes, target.offset, length);
  }

  private int getValueOffset() {
    return offset + KEY_OFFSET + Bytes.getShort(bytes, offset + KEY_LENGTH_OFFSET);
  }
}
