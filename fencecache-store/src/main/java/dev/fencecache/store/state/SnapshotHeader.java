package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;

/**
 * The first block of a snapshot: the state's scalar fields, the write count of each slot and, from
 * format 2 on, the reserved position and the forks of the lineage.
 */
record SnapshotHeader(
    Lineage lineage,
    long position,
    long reservedPosition,
    long collectedThrough,
    long truncatedThrough,
    long[] slotCounts) {
  private static final byte FORMAT_VERSION = 2;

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
        slotCounts);
  }

  byte[] encode() {
    int fieldCount = 5 + slotCounts.length + 2 * lineage.forks().size();
    ByteBuffer buffer = ByteBuffer.allocate(1 + fieldCount * Long.BYTES).put(FORMAT_VERSION);
    LongBuffer fields = buffer.asLongBuffer();
    fields.put(lineage.historyId()).put(position).put(collectedThrough).put(truncatedThrough);
    fields.put(slotCounts).put(reservedPosition);
    lineage.forks().forEach(fork -> fields.put(fork.historyId()).put(fork.position()));
    return buffer.array();
  }
}
