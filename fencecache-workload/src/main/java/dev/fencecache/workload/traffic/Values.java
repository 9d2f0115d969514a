package dev.fencecache.workload.traffic;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Self-describing, incompressible values. A <em>value hash</em> is a value's length and a 40-bit
 * tag that identifies the write. The row id and the value hash determine every byte, so a reader
 * verifies a whole value by itself and logs only the value hash.
 *
 * <p>A value is a slice of a fixed random sequence, chosen by id and value hash, whose first five
 * bytes are replaced with the masked tag. Shorter values have a truncated tag.
 */
public final class Values {
  /** The value hash of a delete and of "no such row". */
  public static final long ABSENT = -1;

  /** The value hash of bytes that no write to the row can have produced. */
  public static final long CORRUPT = -2;

  /** The tag of the rows loaded before the run. */
  public static final long INITIAL_TAG = 0;

  /** Two writes of shorter values can have the same bytes. */
  public static final int TAG_BYTES = 5;

  private static final int LENGTH_BITS = 21;
  static final int SLICE_OFFSET_COUNT = 1 << 18;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final byte[] RANDOM_BYTES = new byte[SLICE_OFFSET_COUNT + Limits.MAX_VALUE_BYTES];

  static {
    new SplittableRandom(0).nextBytes(RANDOM_BYTES);
  }

  private Values() {}

  public static long createValueHash(long tag, int length) {
    long tagMask = (1L << (Byte.SIZE * Math.min(length, TAG_BYTES))) - 1;
    return ((tag & tagMask) << LENGTH_BITS) | length;
  }

  static long getTag(long valueHash) {
    return valueHash >>> LENGTH_BITS;
  }

  public static int getLength(long valueHash) {
    return (int) (valueHash & ((1 << LENGTH_BITS) - 1));
  }

  public static byte[] createValue(int id, long valueHash) {
    int offset = computeSliceOffset(id, valueHash);
    byte[] value = Arrays.copyOfRange(RANDOM_BYTES, offset, offset + getLength(valueHash));
    long header = getTag(valueHash) ^ HASHER.hashLongToLong(id);
    for (int index = 0; index < Math.min(value.length, TAG_BYTES); index++) {
      value[index] = (byte) (header >>> (Byte.SIZE * index));
    }
    return value;
  }

  /** Verifies every remaining byte of {@code value}, which is null for "no such row". */
  public static long computeValueHash(int id, @Nullable ByteBuffer value) {
    if (value == null) {
      return ABSENT;
    }
    int length = value.remaining();
    if (length > Limits.MAX_VALUE_BYTES) {
      return CORRUPT;
    }
    int headerLength = Math.min(length, TAG_BYTES);
    long header = 0;
    for (int index = 0; index < headerLength; index++) {
      header |= (value.get(value.position() + index) & 0xFFL) << (Byte.SIZE * index);
    }
    long valueHash = createValueHash(header ^ HASHER.hashLongToLong(id), length);
    int bodyLength = length - headerLength;
    var expectedBody =
        ByteBuffer.wrap(RANDOM_BYTES, computeSliceOffset(id, valueHash) + headerLength, bodyLength);
    return value.slice(value.position() + headerLength, bodyLength).equals(expectedBody)
        ? valueHash
        : CORRUPT;
  }

  static int computeSliceOffset(int id, long valueHash) {
    return (int) HASHER.hashLongLongToLong(id, valueHash) & (SLICE_OFFSET_COUNT - 1);
  }
}
