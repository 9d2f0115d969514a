package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to {@link Row} arrays, with one linear-probing table per slot. A resize or a
 * copy-on-write therefore touches 1/4,096 of the rows, and never stalls the event loop.
 */
final class RowTable {
  private final SlotTable[] tables = new SlotTable[Key.SLOT_COUNT];
  private long rowCount;
  private long byteCount;
  private int openViewCount;

  RowTable() {
    Arrays.setAll(tables, slot -> new SlotTable());
  }

  /** Returns the number of rows, tombstones included. */
  long getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the row or tombstone. The next write to {@code key} can modify the array. */
  byte @Nullable [] findRow(Key key) {
    SlotTable table = tables[key.getSlot()];
    return table.rows[table.findIndex(key)];
  }

  /** Stores a row, or a tombstone if {@code valueLength} is {@link Row#NO_VALUE}. */
  void writeRow(Key key, long position, byte[] source, int valueOffset, int valueLength) {
    int length = Row.computeLength(key, valueLength);
    byte[] row = findRow(key);
    // Reusing the array creates no old-generation garbage, but an open view may refer to it.
    if (row == null || row.length != length || openViewCount > 0) {
      row = new byte[length];
      Row.encode(row, key, position, source, valueOffset, valueLength);
      putRow(key, row);
    } else {
      Row.encode(row, key, position, source, valueOffset, valueLength);
    }
  }

  void putRow(Key key, byte[] row) {
    byte[] previous = tables[key.getSlot()].putRow(key, row);
    rowCount += previous == null ? 1 : 0;
    byteCount += row.length - (previous == null ? 0 : previous.length);
  }

  /** Removes the row of {@code key} if it was written at {@code position}. */
  boolean removeRow(Key key, long position) {
    byte[] row = findRow(key);
    if (row == null || Row.getPosition(row) != position) {
      return false;
    }
    tables[key.getSlot()].removeRow(key);
    rowCount--;
    byteCount -= row.length;
    return true;
  }

  /** Returns each slot's sparse array of rows, which stay unchanged until {@link #closeView}. */
  List<byte[] @Nullable []> openView() {
    openViewCount++;
    var view = new ArrayList<byte[] @Nullable []>(tables.length);
    for (SlotTable table : tables) {
      table.shared = true;
      view.add(table.rows);
    }
    return view;
  }

  void closeView() {
    openViewCount--;
  }

  private static final class SlotTable {
    private static final int INITIAL_CAPACITY = 2;

    private byte[] @Nullable [] rows = new byte[INITIAL_CAPACITY][];
    private int[] hashes = new int[INITIAL_CAPACITY];
    private int size;
    private boolean shared;

    /** Returns the index of the row of {@code key}, or of the empty element where it belongs. */
    int findIndex(Key key) {
      int hash = key.hashCode();
      int mask = rows.length - 1;
      for (int index = hash & mask; ; index = (index + 1) & mask) {
        byte[] row = rows[index];
        if (row == null || (hashes[index] == hash && Row.hasKey(row, key))) {
          return index;
        }
      }
    }

    byte @Nullable [] putRow(Key key, byte[] row) {
      copyIfShared();
      int index = findIndex(key);
      byte[] previous = rows[index];
      rows[index] = row;
      hashes[index] = key.hashCode();
      if (previous == null && ++size * 4L > rows.length * 3L) {
        doubleCapacity();
      }
      return previous;
    }

    /** Removes a present key, shifting back the rows whose probe sequence crosses its index. */
    void removeRow(Key key) {
      copyIfShared();
      int mask = rows.length - 1;
      int emptyIndex = findIndex(key);
      for (int index = (emptyIndex + 1) & mask; rows[index] != null; index = (index + 1) & mask) {
        if (((index - hashes[index]) & mask) >= ((index - emptyIndex) & mask)) {
          rows[emptyIndex] = rows[index];
          hashes[emptyIndex] = hashes[index];
          emptyIndex = index;
        }
      }
      rows[emptyIndex] = null;
      size--;
    }

    private void copyIfShared() {
      if (shared) {
        rows = rows.clone();
        shared = false;
      }
    }

    private void doubleCapacity() {
      var oldRows = rows;
      int[] oldHashes = hashes;
      rows = new byte[oldRows.length * 2][];
      hashes = new int[rows.length];
      int mask = rows.length - 1;
      for (int oldIndex = 0; oldIndex < oldRows.length; oldIndex++) {
        if (oldRows[oldIndex] != null) {
          int index = oldHashes[oldIndex] & mask;
          while (rows[index] != null) {
            index = (index + 1) & mask;
          }
          rows[index] = oldRows[oldIndex];
          hashes[index] = oldHashes[oldIndex];
        }
      }
    }
  }
}
