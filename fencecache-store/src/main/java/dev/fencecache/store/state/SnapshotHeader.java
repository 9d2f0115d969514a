package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import java.nio.ByteBuffer;

/** The first block of a snapshot: the state's scalar fields and the write count of each slot. */
record SnapshotHeader(
    long historyId,
    long position,
    long collectedThrough,
    long truncatedThrough,
    long[] slotCounts) {
  private static final byte FORMAT_VERSION = 1;

  static SnapshotHeader decode(byte[] block) {
    ByteBuffer buffer = ByteBuffer.wrap(block);
    UnsupportedFormatException.checkVersion("snapshot", buffer.get(), FORMAT_VERSION);
    var header =
        new SnapshotHeader(
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            new long[Key.SLOT_COUNT]);
    buffer.asLongBuffer().get(header.slotCounts);
    return header;
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(1 + (4 + slotCounts.length) * Long.BYTES);
    buffer.put(FORMAT_VERSION).putLong(historyId).putLong(position);
    buffer.putLong(collectedThrough).putLong(truncatedThrough).asLongBuffer().put(slotCounts);
    return buffer.array();
  }
}
