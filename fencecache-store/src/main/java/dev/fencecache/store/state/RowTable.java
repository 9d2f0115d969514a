package dev.fencecache.store.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to rows in {@link RowPages}, with one linear-probing table per slot. A resize therefore
 * touches 1/4,096 of the rows, and never stalls the event loop. An element of a table is 24 bits of
 * the key's hash and the row's address. Not thread-safe.
 */
final class RowTable {
  private static final long EMPTY = 0;
  private static final long ADDRESS_MASK = (1L << RowPages.ADDRESS_BITS) - 1;
  private static final int INDEX_BYTES_PER_ROW = 2 * Long.BYTES;
  private static final int SAVED_ROW_OVERHEAD_BYTES = 32;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final RowPages pages = new RowPages();
  private final long[][] tables = new long[Key.SLOT_COUNT][2];
  private final int[] tableSizes = new int[Key.SLOT_COUNT];
  private final List<TableSnapshot> snapshots = new ArrayList<>();

  /** Keeps the compiler from removing the loads that prefetch. */
  private final int[] prefetchResult = new int[1];

  private long rowCount;
  private long rowHashSum;

  /** Returns the number of rows, tombstones included. */
  long getRowCount() {
    return rowCount;
  }

  /** Returns a hash of all rows and tombstones that is independent of their insertion order. */
  long getDigest() {
    return rowHashSum;
  }

  long getByteCount() {
    return pages.getByteCount();
  }

  long estimateMemoryBytes() {
    return pages.getByteCount() + rowCount * INDEX_BYTES_PER_ROW;
  }

  /** Returns the row or tombstone. It is valid until the table's next change. */
  @Nullable Row findRow(Key key) {
    long[] table = tables[key.getSlot()];
    long element = table[findIndex(table, key)];
    return element == EMPTY ? null : getRow(element);
  }

  /**
   * Loads the rows of {@code keys} into the processor's cache. The misses of these short loops
   * overlap, which those of successive writes do not.
   */
  void prefetchRows(List<Key> keys) {
    long[] elements = new long[keys.size()];
    for (int i = 0; i < elements.length; i++) {
      Key key = keys.get(i);
      long[] table = tables[key.getSlot()];
      elements[i] = table[key.hashCode() & (table.length - 1)];
    }
    for (int i = 0; i < elements.length; i++) {
      Key key = keys.get(i);
      long[] table = tables[key.getSlot()];
      for (int index = key.hashCode() + 1;
          elements[i] != EMPTY && (elements[i] & ~ADDRESS_MASK) != computeHashBits(key);
          index++) {
        elements[i] = table[index & (table.length - 1)];
      }
    }
    prefetchElements(elements);
  }

  /**
   * Replaces the row of {@code key} with one of {@code length}.
   *
   * @param encoder fills the row, with a position above that of every open snapshot
   */
  void putRow(Key key, int length, Consumer<Row> encoder) {
    Row row = allocateRow(key, length);
    encoder.accept(row);
    rowHashSum += hashRow(row);
  }

  private Row allocateRow(Key key, int length) {
    int slot = key.getSlot();
    if ((tableSizes[slot] + 1) * 4L > tables[slot].length * 3L) {
      tables[slot] = doubleCapacity(tables[slot]);
    }
    long[] table = tables[slot];
    int index = findIndex(table, key);
    long address = table[index] & ADDRESS_MASK;
    if (address == EMPTY) {
      tableSizes[slot]++;
      rowCount++;
    } else {
      retireRow(slot, address);
      if (pages.isCellFor(address, length)) {
        return pages.resizeRow(address, length);
      }
      freeCell(address);
    }
    address = pages.allocateCell(length);
    table[index] = computeHashBits(key) | address;
    return pages.resizeRow(address, length);
  }

  /** Removes the row of {@code key}, which must exist. */
  void removeRow(Key key) {
    long[] table = tables[key.getSlot()];
    int index = findIndex(table, key);
    long address = table[index] & ADDRESS_MASK;
    retireRow(key.getSlot(), address);
    freeCell(address);
    removeElement(table, index);
    tableSizes[key.getSlot()]--;
    rowCount--;
  }

  /** Captures the current rows, none of which may have a position above {@code position}. */
  TableSnapshot openSnapshot(long position) {
    snapshots.add(new TableSnapshot(position));
    return snapshots.getLast();
  }

  private void prefetchElements(long[] elements) {
    int lengthSum = 0;
    for (long element : elements) {
      lengthSum += element == EMPTY ? 0 : getRow(element).length();
    }
    prefetchResult[0] = lengthSum;
  }

  /** Must be called before the row at {@code address} is overwritten or removed. */
  private void retireRow(int slot, long address) {
    Row row = pages.getRow(address);
    rowHashSum -= hashRow(row);
    for (TableSnapshot snapshot : snapshots) {
      snapshot.saveRow(slot, row);
    }
  }

  private static long hashRow(Row row) {
    return HASHER.hashBytesToLong(row.bytes(), row.offset(), row.length());
  }

  /** Fills the cell with the last row of its size class. */
  private void freeCell(long address) {
    long lastAddress = pages.findLastCell(address);
    if (lastAddress != address) {
      Row row = pages.getRow(lastAddress);
      Key key = row.copyKey();
      long[] table = tables[key.getSlot()];
      table[findIndex(table, key)] = computeHashBits(key) | address;
      row.copyTo(pages.resizeRow(address, row.length()));
    }
    pages.freeLastCell(address);
  }

  private Row getRow(long element) {
    return pages.getRow(element & ADDRESS_MASK);
  }

  /** Returns the index of the element of {@code key}, or of the empty element where it belongs. */
  private int findIndex(long[] table, Key key) {
    long hashBits = computeHashBits(key);
    int mask = table.length - 1;
    for (int index = getHash(hashBits) & mask; ; index = (index + 1) & mask) {
      long element = table[index];
      if (element == EMPTY
          || ((element & ~ADDRESS_MASK) == hashBits && getRow(element).hasKey(key))) {
        return index;
      }
    }
  }

  /** Shifts back the elements whose probe sequence crosses {@code emptyIndex}. */
  private static void removeElement(long[] table, int emptyIndex) {
    int mask = table.length - 1;
    for (int index = (emptyIndex + 1) & mask; table[index] != EMPTY; index = (index + 1) & mask) {
      if (((index - getHash(table[index])) & mask) >= ((index - emptyIndex) & mask)) {
        table[emptyIndex] = table[index];
        emptyIndex = index;
      }
    }
    table[emptyIndex] = EMPTY;
  }

  private static long[] doubleCapacity(long[] elements) {
    long[] table = new long[elements.length * 2];
    int mask = table.length - 1;
    for (long element : elements) {
      if (element != EMPTY) {
        int index = getHash(element) & mask;
        while (table[index] != EMPTY) {
          index = (index + 1) & mask;
        }
        table[index] = element;
      }
    }
    return table;
  }

  private static long computeHashBits(Key key) {
    return (long) key.hashCode() << RowPages.ADDRESS_BITS;
  }

  private static int getHash(long element) {
    return (int) (element >>> RowPages.ADDRESS_BITS);
  }

  /**
   * The rows as of one position, read a slot at a time. It copies unread rows before they change.
   */
  final class TableSnapshot {
    private final long position;
    private final Map<Integer, List<byte[]>> savedRowsBySlot = new HashMap<>();
    private int nextSlot;
    private long savedBytes;

    private TableSnapshot(long position) {
      this.position = position;
    }

    /** Returns the approximate heap space of the copied rows. */
    long getSavedBytes() {
      return savedBytes;
    }

    boolean hasNextSlot() {
      return nextSlot < Key.SLOT_COUNT;
    }

    /** Passes each row of the next slot to {@code rowHandler}, which must not retain it. */
    void readSlot(Consumer<Row> rowHandler) {
      prefetchElements(tables[nextSlot]);
      for (long element : tables[nextSlot]) {
        if (element != EMPTY) {
          Row row = getRow(element);
          if (row.getPosition() <= position) {
            rowHandler.accept(row);
          }
        }
      }
      List<byte[]> savedRows = savedRowsBySlot.remove(nextSlot++);
      if (savedRows != null) {
        for (byte[] bytes : savedRows) {
          rowHandler.accept(new Row(bytes, 0, bytes.length));
          savedBytes -= SAVED_ROW_OVERHEAD_BYTES + bytes.length;
        }
      }
    }

    /** Idempotent. */
    void close() {
      snapshots.remove(this);
    }

    private void saveRow(int slot, Row row) {
      if (slot >= nextSlot && row.getPosition() <= position) {
        savedRowsBySlot.computeIfAbsent(slot, _ -> new ArrayList<>()).add(row.copyBytes());
        savedBytes += SAVED_ROW_OVERHEAD_BYTES + row.length();
      }
    }
  }
}
