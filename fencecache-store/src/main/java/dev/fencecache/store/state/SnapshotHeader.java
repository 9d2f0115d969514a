package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;

/**
 * The first block of a snapshot: the state's scalar fields, the write count of each slot and, from
 * format 2 on, the reserved position and the forks of the lineage.
 *
 * <pre>
 * header   = formatVersion:int8 historyId position collectedThrough truncatedThrough
 *            slotCount[4096] reservedPosition requests permits (ancestorId fork)*
 * requests = fieldCount elapsedMillis forgottenThrough
 *            rangeCount (firstSecond lastSecond)*       (the times in dropped ids)
 *            (periodCount (endMillis endIndex)*)[2]     (the ages of generated and chosen ids)
 *            (writerId epoch position)*
 * permits  = fieldCount lastDrawnNumber retentionFloor
 *            periodCount (endMillis endIndex)* tombstoneFloor[4096]
 * </pre>
 *
 * <p>Every field but the first is an int64.
 *
 * @param requestFields those of {@link RequestDeduplicator}. Without any, the header has format 2,
 *     so the release that wrote a state's files can open them until the upgrade has succeeded
 * @param permitFields those of {@link PermitLedger}, from format 4 on
 */
record SnapshotHeader(
    Lineage lineage,
    long position,
    long reservedPosition,
    long collectedThrough,
    long truncatedThrough,
    long[] slotCounts,
    long[] requestFields,
    long[] permitFields) {
  private static final byte FORMAT_VERSION = 4;

  static SnapshotHeader decode(byte[] block) {
    ByteBuffer buffer = ByteBuffer.wrap(block);
    byte formatVersion = buffer.get();
    UnsupportedFormatException.checkVersion("snapshot", formatVersion, FORMAT_VERSION);
    LongBuffer fields = buffer.asLongBuffer();
    long historyId = fields.get();
    long position = fields.get();
    long collectedThrough = fields.get();
    long truncatedThrough = fields.get();
    long[] slotCounts = new long[Key.SLOT_COUNT];
    fields.get(slotCounts);
    long reservedPosition = formatVersion == 1 ? 0 : fields.get();
    long[] requestFields = formatVersion < 3 ? new long[0] : decodeArray(fields);
    long[] permitFields = formatVersion < 4 ? new long[0] : decodeArray(fields);
    var forks = new ArrayList<LogPosition>();
    while (fields.hasRemaining()) {
      forks.add(new LogPosition(fields.get(), fields.get()));
    }
    return new SnapshotHeader(
        StoreState.createLineage(historyId, forks),
        position,
        reservedPosition,
        collectedThrough,
        truncatedThrough,
        slotCounts,
        requestFields,
        permitFields);
  }

  private static long[] decodeArray(LongBuffer fields) {
    long length = fields.get();
    Limits.checkRange("field_count", length, 0, fields.remaining());
    long[] array = new long[(int) length];
    fields.get(array);
    return array;
  }

  byte[] encode() {
    boolean hasRequests = requestFields.length > 0;
    int fieldCount =
        5
            + slotCounts.length
            + (hasRequests ? 2 + requestFields.length + permitFields.length : 0)
            + 2 * lineage.forks().size();
    ByteBuffer buffer =
        ByteBuffer.allocate(1 + fieldCount * Long.BYTES).put(hasRequests ? FORMAT_VERSION : 2);
    LongBuffer fields = buffer.asLongBuffer();
    fields.put(lineage.historyId()).put(position).put(collectedThrough).put(truncatedThrough);
    fields.put(slotCounts).put(reservedPosition);
    if (hasRequests) {
      fields.put(requestFields.length).put(requestFields);
      fields.put(permitFields.length).put(permitFields);
    }
    lineage.forks().forEach(fork -> fields.put(fork.historyId()).put(fork.position()));
    return buffer.array();
  }
}
