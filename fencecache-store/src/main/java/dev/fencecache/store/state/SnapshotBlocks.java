package dev.fencecache.store.state;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;

/** Inspects the blocks of a {@link Snapshot} for callers that copy them without loading them. */
public final class SnapshotBlocks {
  private SnapshotBlocks() {}

  /** Returns whether {@code block}, which must not be the header, ends its snapshot. */
  public static boolean isLastBlock(byte[] block) {
    int offset = 0;
    while (offset < block.length && block[offset] != Snapshot.END) {
      offset = findRecordEnd(block, offset);
    }
    return offset < block.length;
  }

  /** Returns {@code block}, which must not be the header, without the row of {@code key}. */
  public static byte[] removeRow(byte[] block, Key key) {
    for (int offset = 0; offset < block.length; ) {
      int start = offset + Snapshot.RECORD_HEADER_BYTES;
      int end = findRecordEnd(block, offset);
      if (block[offset] == Snapshot.ROW && new Row(block, start, end - start).hasKey(key)) {
        byte[] remainder = Arrays.copyOf(block, block.length - (end - offset));
        System.arraycopy(block, end, remainder, offset, block.length - end);
        return remainder;
      }
      offset = end;
    }
    return block;
  }

  private static int findRecordEnd(byte[] block, int offset) {
    int start = offset + Snapshot.RECORD_HEADER_BYTES;
    int length = Bytes.getInt(block, offset + 1);
    Limits.checkRange("record_bytes", length, 0, block.length - start);
    return start + length;
  }
}
