package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;

/**
 * The layout of a row or tombstone, in memory and in snapshots. One array per row keeps the
 * collector's work and the overhead per row low.
 *
 * <pre>position:int64 keyLength:int16 isTombstone:int8 key value</pre>
 */
final class Row {
  /** The {@code valueLength} of a delete. */
  static final int NO_VALUE = -1;

  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int TOMBSTONE_OFFSET = 10;
  private static final int KEY_OFFSET = 11;

  private Row() {}

  static int computeLength(Key key, int valueLength) {
    return KEY_OFFSET + key.getBytes().length + Math.max(0, valueLength);
  }

  /** Fills {@code row}, whose length must be {@link #computeLength}. */
  static void encode(
      byte[] row, Key key, long position, byte[] source, int valueOffset, int valueLength) {
    byte[] keyBytes = key.getBytes();
    Bytes.putLong(row, 0, position);
    Bytes.putShort(row, KEY_LENGTH_OFFSET, (short) keyBytes.length);
    row[TOMBSTONE_OFFSET] = (byte) (valueLength == NO_VALUE ? 1 : 0);
    System.arraycopy(keyBytes, 0, row, KEY_OFFSET, keyBytes.length);
    System.arraycopy(
        source, valueOffset, row, KEY_OFFSET + keyBytes.length, Math.max(0, valueLength));
  }

  static long getPosition(byte[] row) {
    return Bytes.getLong(row, 0);
  }

  static boolean isTombstone(byte[] row) {
    return row[TOMBSTONE_OFFSET] != 0;
  }

  static boolean hasKey(byte[] row, Key key) {
    byte[] keyBytes = key.getBytes();
    return Arrays.equals(row, KEY_OFFSET, getValueOffset(row), keyBytes, 0, keyBytes.length);
  }

  static Key copyKey(byte[] row) {
    return Key.wrap(Arrays.copyOfRange(row, KEY_OFFSET, getValueOffset(row)));
  }

  static byte[] copyValue(byte[] row) {
    return Arrays.copyOfRange(row, getValueOffset(row), row.length);
  }

  private static int getValueOffset(byte[] row) {
    return KEY_OFFSET + Bytes.getShort(row, KEY_LENGTH_OFFSET);
  }
}
