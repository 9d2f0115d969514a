package dev.fencecache.store.state;

import dev.fencecache.core.outbox.Bytes;
import dev.fencecache.core.outbox.RecordQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A point-in-time view of a {@link StoreState}, read once as a sequence of blocks while commits
 * continue. The same blocks go to snapshot files and to replicas.
 *
 * <p>The first block is a {@link SnapshotHeader}. Each other block is a sequence of {@code
 * type:int8 length:int32 record}, and the last record has the type {@link #END}.
 *
 * <p>Any one thread may read the blocks. The state's own thread must call {@link #close}.
 */
public final class Snapshot implements AutoCloseable {
  static final byte ROW = 1;
  static final byte OUTBOX_RECORD = 2;
  static final byte REQUEST = 3;
  static final byte END = 4;
  static final int RECORD_HEADER_BYTES = 5;

  private final SnapshotHeader header;
  private final RowTable rowTable;
  private final Queue<byte[] @Nullable []> remainingSlots;
  private final RecordQueue outboxRecords;
  private final RecordQueue requestRecords;
  private byte[] buffer = new byte[0];
  private int blockLength;
  private int rowIndex;
  private boolean headerRead;
  private boolean endRead;
  private boolean closed;

  Snapshot(
      SnapshotHeader header,
      RowTable rowTable,
      RecordQueue outboxRecords,
      RecordQueue requestRecords) {
    this.header = header;
    this.rowTable = rowTable;
    this.remainingSlots = new ArrayDeque<>(rowTable.openView());
    this.outboxRecords = outboxRecords;
    this.requestRecords = requestRecords;
  }

  /**
   * Returns the next block, or null after the last one.
   *
   * @param targetBytes a block ends with the record that reaches this size
   */
  public byte @Nullable [] readBlock(int targetBytes) {
    if (!headerRead) {
      headerRead = true;
      return header.encode();
    }
    if (endRead) {
      return null;
    }
    blockLength = 0;
    appendRows(targetBytes);
    appendRecords(OUTBOX_RECORD, outboxRecords, targetBytes);
    appendRecords(REQUEST, requestRecords, targetBytes);
    if (blockLength < targetBytes) {
      appendRecord(END, buffer, 0, 0);
      endRead = true;
    }
    return Arrays.copyOf(buffer, blockLength);
  }

  /** Lets the state reuse row arrays again. No block may be read afterwards. Idempotent. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      rowTable.closeView();
    }
  }

  private void appendRows(int targetBytes) {
    while (blockLength < targetBytes && !remainingSlots.isEmpty()) {
      var rows = remainingSlots.element();
      byte[] row = rows[rowIndex++];
      if (row != null) {
        appendRecord(ROW, row, 0, row.length);
      }
      if (rowIndex == rows.length) {
        remainingSlots.remove();
        rowIndex = 0;
      }
    }
  }

  private void appendRecords(byte type, RecordQueue records, int targetBytes) {
    long index = records.getStartIndex();
    for (; blockLength < targetBytes && index < records.getEndIndex(); index++) {
      appendRecord(
          type, records.getArray(index), records.getOffset(index), records.getLength(index));
    }
    records.removeBefore(index);
  }

  private void appendRecord(byte type, byte[] source, int offset, int length) {
    int end = blockLength + RECORD_HEADER_BYTES + length;
    if (end > buffer.length) {
      buffer = Arrays.copyOf(buffer, end * 2);
    }
    buffer[blockLength] = type;
    Bytes.putInt(buffer, blockLength + 1, length);
    System.arraycopy(source, offset, buffer, blockLength + RECORD_HEADER_BYTES, length);
    blockLength = end;
  }
}
