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
 * @param requestFields those of {@link RequestDeduplicator}. Without any, the header has format 2,
 *     which an earlier release can read
 */
record SnapshotHeader(
    Lineage lineage,
    long position,
    long reservedPosition,
    long collectedThrough,
    long truncatedThrough,
    long[] slotCounts,
    long[] requestFields) {
  private static final byte FORMAT_VERSION = 3;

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
    long requestFieldCount = formatVersion < 3 ? 0 : fields.get();
    Limits.checkRange("request_field_count", requestFieldCount, 0, fields.remaining());
    long[] requestFields = new long[(int) requestFieldCount];
    fields.get(requestFields);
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
        requestFields);
  }

  byte[] encode() {
    boolean isFormat3 = requestFields.length > 0;
    int fieldCount =
        (isFormat3 ? 6 : 5) + slotCounts.length + requestFields.length + 2 * lineage.forks().size();
    ByteBuffer buffer =
        ByteBuffer.allocate(1 + fieldCount * Long.BYTES).put(isFormat3 ? FORMAT_VERSION : 2);
    LongBuffer fields = buffer.asLongBuffer();
    fields.put(lineage.historyId()).put(position).put(collectedThrough).put(truncatedThrough);
    fields.put(slotCounts).put(reservedPosition);
    if (isFormat3) {
      fields.put(requestFields.length).put(requestFields);
    }
    lineage.forks().forEach(fork -> fields.put(fork.historyId()).put(fork.position()));
    return buffer.array();
  }
}
