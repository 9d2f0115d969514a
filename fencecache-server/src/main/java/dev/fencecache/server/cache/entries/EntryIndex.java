package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;

/**
 * Maps keys to entry addresses, with one linear-probing table per slot. The tables are records in
 * the main ring, so they count against the memory limit, and a resize covers one slot only.
 *
 * <p>A cell holds a 24-bit tag from the key's hash and a 40-bit address. Address 0 is never an
 * entry, so 0 is the empty cell.
 */
final class EntryIndex {
  static final int NO_CELL = -1;
  static final int ADDRESS_BITS = 40;

  private static final int TAG_BITS = Long.SIZE - ADDRESS_BITS;
  private static final int MIN_CELL_COUNT = 4;

  private final Records records;
  private final RecordRing tableRing;
  private final long[] tableAddresses = new long[Key.SLOT_COUNT];
  private final int[] cellCounts = new int[Key.SLOT_COUNT];
  private final int[] entryCounts = new int[Key.SLOT_COUNT];

  EntryIndex(Records records, RecordRing tableRing) {
    this.records = records;
    this.tableRing = tableRing;
  }

  static int computeTag(long keyHash) {
    return (int) keyHash & ((1 << TAG_BITS) - 1);
  }

  int getEntryCount(int slot) {
    return entryCounts[slot];
  }

  int getCellCount(int slot) {
    return cellCounts[slot];
  }

  /** Returns the entry address in a cell, or {@link EntryStore#NO_ENTRY}. */
  long getAddress(int slot, int cellIndex) {
    return records.getCell(tableAddresses[slot], cellIndex) & ((1L << ADDRESS_BITS) - 1);
  }

  void addTags(int slot, KeyFilter filter) {
    for (int index = 0; index < cellCounts[slot]; index++) {
      long cell = records.getCell(tableAddresses[slot], index);
      if (cell != 0) {
        filter.addKey(slot, extractTag(cell));
      }
    }
  }

  /**
   * Returns the next cell with {@code tag}, or {@link #NO_CELL}.
   *
   * @param previousIndex the previous result, or {@link #NO_CELL} to get the first
   */
  int findCell(int slot, int tag, int previousIndex) {
    int cellCount = cellCounts[slot];
    if (cellCount == 0) {
      return NO_CELL;
    }
    int index =
        previousIndex == NO_CELL
            ? computeHomeIndex(tag, cellCount)
            : computeNextIndex(previousIndex, cellCount);
    for (long cell; (cell = records.getCell(tableAddresses[slot], index)) != 0; ) {
      if (extractTag(cell) == tag) {
        return index;
      }
      index = computeNextIndex(index, cellCount);
    }
    return NO_CELL;
  }

  /**
   * Returns the address at which a search for {@code tag} starts, or 0 if the slot has no table.
   */
  long computeHomeAddress(int slot, int tag) {
    int cellCount = cellCounts[slot];
    return cellCount == 0
        ? 0
        : Records.computeCellAddress(tableAddresses[slot], computeHomeIndex(tag, cellCount));
  }

  /** Returns the table size for one more entry: the current size while it is 20% to 80% full. */
  int computeRequiredCellCount(int slot) {
    int entryCount = entryCounts[slot] + 1;
    int cellCount = cellCounts[slot];
    boolean fits = entryCount * 5L <= cellCount * 4L && entryCount * 5L >= cellCount;
    return fits ? cellCount : Math.max(MIN_CELL_COUNT, entryCount * 2);
  }

  /** Rehashes the slot into a new table record at {@code tableAddress}. */
  void resizeTable(int slot, long tableAddress, int cellCount) {
    long oldAddress = tableAddresses[slot];
    int oldCellCount = cellCounts[slot];
    records.writeEmptyTable(tableAddress, slot, cellCount);
    tableAddresses[slot] = tableAddress;
    cellCounts[slot] = cellCount;
    for (int index = 0; index < oldCellCount; index++) {
      long cell = records.getCell(oldAddress, index);
      if (cell != 0) {
        insertCell(slot, cell);
      }
    }
    if (oldCellCount > 0) {
      tableRing.freeRecord(oldAddress);
    }
  }

  /** Counts an entry before it is inserted, so that evictions in between keep the table. */
  void reserveCell(int slot) {
    entryCounts[slot]++;
  }

  void releaseCell(int slot) {
    entryCounts[slot]--;
  }

  /** Frees a table with no entries. Doing so eagerly would let a scan churn the main ring. */
  void freeTableIfEmpty(int slot) {
    if (entryCounts[slot] == 0 && cellCounts[slot] > 0) {
      tableRing.freeRecord(tableAddresses[slot]);
      cellCounts[slot] = 0;
    }
  }

  /** Inserts the entry at {@code address} into a reserved cell. */
  void insertEntry(long address) {
    insertCell(records.getSlot(address), createCell(address));
  }

  /** Updates the reference to a record that was copied to {@code newAddress}. */
  void relocateRecord(long oldAddress, long newAddress) {
    int slot = records.getSlot(newAddress);
    if (records.getKind(newAddress) == Records.TABLE) {
      tableAddresses[slot] = newAddress;
    } else {
      int index = findCellOfAddress(slot, records.getTag(newAddress), oldAddress);
      records.setCell(tableAddresses[slot], index, createCell(newAddress));
    }
  }

  /** Removes an entry by backward shifting, which leaves no tombstones. */
  void removeEntry(long address) {
    int slot = records.getSlot(address);
    long table = tableAddresses[slot];
    int cellCount = cellCounts[slot];
    int emptyIndex = findCellOfAddress(slot, records.getTag(address), address);
    int index = computeNextIndex(emptyIndex, cellCount);
    for (long cell; (cell = records.getCell(table, index)) != 0; ) {
      int homeIndex = computeHomeIndex(extractTag(cell), cellCount);
      if (Math.floorMod(index - homeIndex, cellCount)
          >= Math.floorMod(index - emptyIndex, cellCount)) {
        records.setCell(table, emptyIndex, cell);
        emptyIndex = index;
      }
      index = computeNextIndex(index, cellCount);
    }
    records.setCell(table, emptyIndex, 0);
    releaseCell(slot);
  }

  private int findCellOfAddress(int slot, int tag, long address) {
    int index = NO_CELL;
    while ((index = findCell(slot, tag, index)) != NO_CELL) {
      if (getAddress(slot, index) == address) {
        return index;
      }
    }
    throw new IllegalStateException("address=" + address + " is not indexed in slot=" + slot);
  }

  private void insertCell(int slot, long cell) {
    int index = computeHomeIndex(extractTag(cell), cellCounts[slot]);
    while (records.getCell(tableAddresses[slot], index) != 0) {
      index = computeNextIndex(index, cellCounts[slot]);
    }
    records.setCell(tableAddresses[slot], index, cell);
  }

  private long createCell(long address) {
    return ((long) records.getTag(address) << ADDRESS_BITS) | address;
  }

  private static int extractTag(long cell) {
    return (int) (cell >>> ADDRESS_BITS);
  }

  private static int computeHomeIndex(int tag, int cellCount) {
    return (int) (((long) tag * cellCount) >>> TAG_BITS);
  }

  private static int computeNextIndex(int index, int cellCount) {
    return index + 1 == cellCount ? 0 : index + 1;
  }
}
