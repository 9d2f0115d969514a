package dev.fencecache.store.state;

import dev.fencecache.core.outbox.Bytes;
import dev.fencecache.core.outbox.RecordQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A point-in-time copy of a {@link StoreState}, read once as a sequence of blocks while commits
 * continue. The same blocks go to snapshot files and to replicas.
 *
 * <p>The first block is a {@link SnapshotHeader}. Each other block is a sequence of {@code
 * type:int8 length:int32 record}, and the last record has the type {@link #END}.
 *
 * <pre>
 * ROW           = a {@link Row}
 * OUTBOX_RECORD = position:int64 slotSequence:int64 previousDistance:int32 isDelete:int8 key
 * END           = empty
 * other types   = outcome:int64 requestId:16 sha256OfWrites:32
 * </pre>
 *
 * <p>Integers are big-endian. An outcome is a commit's position or a {@link FinalRefusal}. A {@link
 * #CHOSEN_REQUEST} has an id that an application chose under format 2 or 3.
 *
 * <p>Confined to the thread of the state.
 */
public final class Snapshot implements AutoCloseable {
  static final byte ROW = 1;
  static final byte OUTBOX_RECORD = 2;
  static final byte GENERATED_REQUEST = 3;
  static final byte END = 4;
  static final byte CHOSEN_REQUEST = 5;
  static final byte PERMIT_OUTCOME = 6;
  static final int RECORD_HEADER_BYTES = 5;

  private static final int SMALL_BUFFER_BYTES = LogEntry.TARGET_BYTES + 20_000;

  private final SnapshotHeader header;
  private final RowTable.TableSnapshot rows;

  /** The rows of the last slot that did not fit in their block. */
  private final Queue<byte[]> overflowRows = new ArrayDeque<>();

  private final RecordQueue outboxRecords;
  private final RecordQueue generatedRequests;
  private final RecordQueue chosenRequests;
  private final RecordQueue permitOutcomes;
  private final Consumer<Snapshot> closeListener;
  private byte[] buffer = new byte[0];
  private int blockLength;

  private boolean headerRead;
  private boolean endRead;

  Snapshot(
      SnapshotHeader header,
      RowTable rowTable,
      RecordQueue outboxRecords,
      RecordQueue generatedRequests,
      RecordQueue chosenRequests,
      RecordQueue permitOutcomes,
      Consumer<Snapshot> closeListener) {
    this.header = header;
    this.rows = rowTable.openSnapshot(header.position());
    this.outboxRecords = outboxRecords;
    this.generatedRequests = generatedRequests;
    this.chosenRequests = chosenRequests;
    this.permitOutcomes = permitOutcomes;
    this.closeListener = closeListener;
  }

  /** Returns the heap space of the unread rows that were copied before they changed. */
  public long getSavedRowBytes() {
    return rows.getSavedBytes();
  }

  /** Returns the approximate heap space of the unread data that the state no longer has. */
  public long estimateRetainedBytes() {
    return getSavedRowBytes()
        + outboxRecords.estimateRetainedBytes()
        + generatedRequests.estimateRetainedBytes()
        + chosenRequests.estimateRetainedBytes()
        + permitOutcomes.estimateRetainedBytes();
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
    // With the outbox first, a replica can apply later entries while it still receives rows.
    appendRecords(OUTBOX_RECORD, outboxRecords, targetBytes);
    appendRows(targetBytes);
    appendRecords(GENERATED_REQUEST, generatedRequests, targetBytes);
    appendRecords(CHOSEN_REQUEST, chosenRequests, targetBytes);
    appendRecords(PERMIT_OUTCOME, permitOutcomes, targetBytes);
    if (blockLength < targetBytes) {
      appendRecord(END, buffer, 0, 0);
      endRead = true;
    }
    return Arrays.copyOf(buffer, blockLength);
  }

  /** Stops the copying of changed rows. No block may be read afterwards. Idempotent. */
  @Override
  public void close() {
    rows.close();
    closeListener.accept(this);
  }

  private void appendRows(int targetBytes) {
    while (blockLength < targetBytes && !overflowRows.isEmpty()) {
      byte[] row = overflowRows.remove();
      appendRecord(ROW, row, 0, row.length);
    }
    while (blockLength < targetBytes && rows.hasNextSlot()) {
      rows.readSlot(
          row -> {
            if (blockLength < targetBytes) {
              appendRecord(ROW, row.bytes(), row.offset(), row.length());
            } else {
              overflowRows.add(row.copyBytes());
            }
          });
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
      buffer = Arrays.copyOf(buffer, end <= SMALL_BUFFER_BYTES ? SMALL_BUFFER_BYTES : end * 2);
    }
    buffer[blockLength] = type;
    Bytes.putInt(buffer, blockLength + 1, length);
    System.arraycopy(source, offset, buffer, blockLength + RECORD_HEADER_BYTES, length);
    blockLength = end;
  }
}
