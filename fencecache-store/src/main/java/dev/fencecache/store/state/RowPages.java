package dev.fencecache.store.state;

import dev.fencecache.core.outbox.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs rows into pages, so that the collector traces one object per 64 KB instead of one per row.
 *
 * <p>Each size class is a dense array of equal cells, {@code length:int32 row}. Only the last cell
 * of a class can be freed, so there is no fragmentation. An address is a size class and a cell
 * index, and is never 0.
 */
final class RowPages {
  static final int ADDRESS_BITS = 40;

  private static final int CELL_INDEX_BITS = 31;
  private static final int PAGE_BYTES = 64_000;
  private static final int MIN_STEP_SHIFT = 4;

  /** With 32 classes per doubling, rounding adds at most 3% to a cell above 512 bytes. */
  private static final int CLASSES_PER_DOUBLING_SHIFT = 5;

  private final @Nullable SizeClass[] sizeClasses =
      new SizeClass[1 << (ADDRESS_BITS - CELL_INDEX_BITS)];
  private long byteCount;

  /** Returns the size of the cells in use. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the row in a cell. It is valid until the next change. */
  Row getRow(long address) {
    SizeClass sizeClass = getSizeClass(address);
    int cellIndex = (int) (address & Integer.MAX_VALUE);
    byte[] page = sizeClass.pages.get(cellIndex / sizeClass.cellsPerPage);
    int offset = (cellIndex % sizeClass.cellsPerPage) * sizeClass.cellBytes;
    return new Row(page, offset + Integer.BYTES, Bytes.getInt(page, offset));
  }

  /**
   * Sets the length of a cell's row, which must satisfy {@link #isCellFor}, and returns the row.
   */
  Row resizeRow(long address, int rowLength) {
    Row row = getRow(address);
    Bytes.putInt(row.bytes(), row.offset() - Integer.BYTES, rowLength);
    return new Row(row.bytes(), row.offset(), rowLength);
  }

  /** Returns whether a row of {@code rowLength} belongs to the size class of {@code address}. */
  boolean isCellFor(long address, int rowLength) {
    return getSizeClass(address).cellBytes == computeCellBytes(rowLength);
  }

  long allocateCell(int rowLength) {
    int cellBytes = computeCellBytes(rowLength);
    int stepShift = computeStepShift(cellBytes);
    int classIndex =
        ((stepShift - MIN_STEP_SHIFT) << CLASSES_PER_DOUBLING_SHIFT) + (cellBytes >> stepShift);
    SizeClass sizeClass = sizeClasses[classIndex];
    if (sizeClass == null) {
      sizeClass = new SizeClass(cellBytes);
      sizeClasses[classIndex] = sizeClass;
    }
    if (sizeClass.cellCount / sizeClass.cellsPerPage == sizeClass.pages.size()) {
      sizeClass.pages.add(new byte[sizeClass.cellsPerPage * cellBytes]);
    }
    long address = ((long) classIndex << CELL_INDEX_BITS) | sizeClass.cellCount;
    sizeClass.cellCount = Math.incrementExact(sizeClass.cellCount);
    byteCount += cellBytes;
    return address;
  }

  /** Returns the last cell of the size class of {@code address}. */
  long findLastCell(long address) {
    return (address & ~(long) Integer.MAX_VALUE) | (getSizeClass(address).cellCount - 1L);
  }

  /** Frees the cell that {@link #findLastCell} returns. */
  void freeLastCell(long address) {
    SizeClass sizeClass = getSizeClass(address);
    sizeClass.cellCount--;
    byteCount -= sizeClass.cellBytes;
    // Half a page of slack keeps a class at a page boundary from allocating for each write.
    if (sizeClass.cellCount + sizeClass.cellsPerPage / 2
        <= (sizeClass.pages.size() - 1L) * sizeClass.cellsPerPage) {
      sizeClass.pages.removeLast();
    }
  }

  private SizeClass getSizeClass(long address) {
    return Objects.requireNonNull(sizeClasses[(int) (address >>> CELL_INDEX_BITS)]);
  }

  private static int computeCellBytes(int rowLength) {
    int stepBytes = 1 << computeStepShift(Integer.BYTES + rowLength);
    return (Integer.BYTES + rowLength + stepBytes - 1) & -stepBytes;
  }

  /** Returns the binary logarithm of the distance between the cell sizes near {@code byteCount}. */
  private static int computeStepShift(int byteCount) {
    int highestBit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount);
    return Math.max(MIN_STEP_SHIFT, highestBit - CLASSES_PER_DOUBLING_SHIFT);
  }

  private static final class SizeClass {
    final int cellBytes;
    final int cellsPerPage;
    final List<byte[]> pages = new ArrayList<>();
    int cellCount;

    SizeClass(int cellBytes) {
      this.cellBytes = cellBytes;
      this.cellsPerPage = Math.max(1, PAGE_BYTES / cellBytes);
    }
  }
}
