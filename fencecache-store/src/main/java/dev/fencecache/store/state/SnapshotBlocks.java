package dev.fencecache.store.state;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;

/** Inspects the blocks of a {@link Snapshot} for callers that copy them without loading them. */
public final class SnapshotBlocks {
  private SnapshotBlocks() {}

  /** Returns whether {@code block}, which must not be the header, ends its snapshot. */
  public static boolean isLastBlock(byte[] block) {
    int offset = 0;
    while (offset < block.length && block[offset] != Snapshot.END) {
      int length = Bytes.getInt(block, offset + 1);
      offset += Snapshot.RECORD_HEADER_BYTES;
      Limits.checkRange("record_bytes", length, 0, block.length - offset);
      offset += length;
    }
    return offset < block.length;
  }
}
