package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;

/**
 * A reference to a row or tombstone, which has the same layout in memory and in snapshots.
 *
 * <pre>position:int64 keyLength:int16 flags:int8 key editNumber:int64? value</pre>
 *
 * <p>An edit number of 0 is omitted, so rows of formats 1 to 3 have this layout too.
 */
record Row(byte[] bytes, int offset, int length) {
  /** The {@code valueLength} of a delete. */
  static final int NO_VALUE = -1;

  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int FLAGS_OFFSET = 10;
  private static final int KEY_OFFSET = 11;
  private static final int TOMBSTONE_FLAG = 1;
  private static final int EDIT_NUMBER_FLAG = 2;

  static final int MAX_BYTES =
      KEY_OFFSET + Limits.MAX_KEY_BYTES + Long.BYTES + Limits.MAX_VALUE_BYTES;

  static int computeLength(Key key, long editNumber, int valueLength) {
    return KEY_OFFSET
        + key.getBytes().length
        + (editNumber == 0 ? 0 : Long.BYTES)
        + Math.max(0, valueLength);
  }

  /** Fills the row, whose length must be {@link #computeLength}. */
  void encode(
      Key key, long position, long editNumber, byte[] source, int valueOffset, int valueLength) {
    byte[] keyBytes = key.getBytes();
    Bytes.putLong(bytes, offset, position);
    Bytes.putShort(bytes, offset + KEY_LENGTH_OFFSET, (short) keyBytes.length);
    bytes[offset + FLAGS_OFFSET] =
        (byte)
            ((valueLength == NO_VALUE ? TOMBSTONE_FLAG : 0)
                | (editNumber == 0 ? 0 : EDIT_NUMBER_FLAG));
    System.arraycopy(keyBytes, 0, bytes, offset + KEY_OFFSET, keyBytes.length);
    if (editNumber != 0) {
      Bytes.putLong(bytes, getKeyEnd(), editNumber);
    }
    System.arraycopy(source, valueOffset, bytes, getValueOffset(), Math.max(0, valueLength));
  }

  long getPosition() {
    return Bytes.getLong(bytes, offset);
  }

  boolean isTombstone() {
    return hasFlag(TOMBSTONE_FLAG);
  }

  /** See {@link PermitLedger}. */
  long getEditNumber() {
    return hasFlag(EDIT_NUMBER_FLAG) ? Bytes.getLong(bytes, getKeyEnd()) : 0;
  }

  int getValueLength() {
    return offset + length - getValueOffset();
  }

  boolean hasKey(Key key) {
    byte[] keyBytes = key.getBytes();
    return Arrays.equals(bytes, offset + KEY_OFFSET, getKeyEnd(), keyBytes, 0, keyBytes.length);
  }

  Key copyKey() {
    Limits.checkRange("key_end", getValueOffset() - offset, KEY_OFFSET, length);
    return Key.wrap(Arrays.copyOfRange(bytes, offset + KEY_OFFSET, getKeyEnd()));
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

  private boolean hasFlag(int flag) {
    return (bytes[offset + FLAGS_OFFSET] & flag) != 0;
  }

  private int getValueOffset() {
    return getKeyEnd() + (hasFlag(EDIT_NUMBER_FLAG) ? Long.BYTES : 0);
  }

  private int getKeyEnd() {
    return offset + KEY_OFFSET + Bytes.getShort(bytes, offset + KEY_LENGTH_OFFSET);
  }
}
