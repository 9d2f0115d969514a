package dev.fencecache.store.state;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.outbox.Bytes;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Inspects the blocks of a {@link Snapshot} for callers that copy them without loading them. */
public final class SnapshotBlocks {
  private SnapshotBlocks() {}

  public static int getFormatVersion(byte[] header) {
    return header[0];
  }

  /** Returns whether {@code block}, which must not be the header, ends its snapshot. */
  public static boolean isLastBlock(byte[] block) {
    int offset = 0;
    while (offset < block.length && block[offset] != Snapshot.END) {
      offset = findRecordEnd(block, offset);
    }
    return offset < block.length;
  }

  /**
   * Returns the sum of the hashes of the keys and values in {@code block}, which must not be the
   * header. Versions and tombstones do not count.
   */
  public static long computeValueDigest(byte[] block) {
    long digest = 0;
    for (int offset = 0; offset < block.length; offset = findRecordEnd(block, offset)) {
      int start = offset + Snapshot.RECORD_HEADER_BYTES;
      var row = new Row(block, start, findRecordEnd(block, offset) - start);
      if (block[offset] == Snapshot.ROW && !row.isTombstone()) {
        digest +=
            Hashing.komihash5_0()
                .hashStream()
                .putByteArray(row.copyKey().getBytes())
                .putByteArray(row.copyValue())
                .getAsLong();
      }
    }
    return digest;
  }

  /**
   * Returns {@code block}, which must not be the header, with the value of {@code key} replaced by
   * the result of {@code converter}. A null result or a tombstone leaves the row out.
   */
  public static byte[] replaceValue(
      byte[] block, Key key, Function<byte[], byte @Nullable []> converter) {
    for (int offset = 0; offset < block.length; ) {
      int start = offset + Snapshot.RECORD_HEADER_BYTES;
      int end = findRecordEnd(block, offset);
      var row = new Row(block, start, end - start);
      if (block[offset] == Snapshot.ROW && row.hasKey(key)) {
        byte[] value = row.isTombstone() ? null : converter.apply(row.copyValue());
        int newEnd =
            value == null
                ? offset
                : start + Row.computeLength(key, row.getEditNumber(), value.length);
        byte[] result = Arrays.copyOf(block, newEnd + block.length - end);
        System.arraycopy(block, end, result, newEnd, block.length - end);
        if (value != null) {
          Bytes.putInt(result, offset + 1, newEnd - start);
          new Row(result, start, newEnd - start)
              .encode(key, row.getPosition(), row.getEditNumber(), value, 0, value.length);
        }
        return result;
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
