package dev.fencecache.workload.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Limits;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The values of a workload with {@code changed_bytes}: {@code {"id":7,"summary":"...",
 * "description":"..."}}, exactly as PostgreSQL formats that row. The summary has the changed bytes
 * and starts with the write's tag. The description depends only on the id and the value's length,
 * so every write keeps it. Both are slices of a fixed random text.
 */
public final class JsonValues implements ValueFormat {
  private static final int TAG_LENGTH = Workload.Keyspace.MIN_CHANGED_BYTES;
  private static final int BITS_PER_DIGIT = 5;
  private static final int TAG_RADIX = 1 << BITS_PER_DIGIT;
  private static final byte[] SEPARATOR = "\",\"description\":\"".getBytes(US_ASCII);
  private static final byte[] SUFFIX = "\"}".getBytes(US_ASCII);
  private static final byte[] RANDOM_TEXT = createRandomText();

  private final KeyFormat keyFormat;
  private final int changedBytes;

  public JsonValues(Workload.Keyspace keyspace) {
    keyFormat = new KeyFormat(keyspace.keyFormat());
    changedBytes = keyspace.changedBytes();
  }

  public String formatSummary(int id, long valueHash) {
    return new String(createSummary(id, valueHash), US_ASCII);
  }

  public String formatDescription(int id, long valueHash) {
    int length = Values.getLength(valueHash);
    return new String(
        RANDOM_TEXT, computeDescriptionOffset(id, length), length - computeMinLength(id), US_ASCII);
  }

  @Override
  public byte[] createValue(int id, long valueHash) {
    int length = Values.getLength(valueHash);
    ByteBuffer value =
        ByteBuffer.allocate(length)
            .put(createPrefix(id))
            .put(createSummary(id, valueHash))
            .put(SEPARATOR);
    return value
        .put(RANDOM_TEXT, computeDescriptionOffset(id, length), value.remaining() - SUFFIX.length)
        .put(SUFFIX)
        .array();
  }

  @Override
  public long computeValueHash(int id, @Nullable ByteBuffer value) {
    if (value == null) {
      return Values.ABSENT;
    }
    byte[] prefix = createPrefix(id);
    int length = value.remaining();
    int descriptionLength = length - computeMinLength(prefix);
    if (descriptionLength < 0 || length > Limits.MAX_VALUE_BYTES) {
      return Values.CORRUPT;
    }
    // A byte that is no digit gives some tag, whose summary then differs.
    long tag = 0;
    for (int index = 0; index < TAG_LENGTH; index++) {
      int digit = Character.digit(value.get(value.position() + prefix.length + index), TAG_RADIX);
      tag |= (long) digit << (BITS_PER_DIGIT * index);
    }
    long valueHash = Values.createValueHash(tag, length);
    ByteBuffer rest = value.duplicate();
    boolean matches =
        consumeBytes(rest, prefix, 0, prefix.length)
            && consumeBytes(rest, createSummary(id, valueHash), 0, changedBytes)
            && consumeBytes(rest, SEPARATOR, 0, SEPARATOR.length)
            && consumeBytes(
                rest, RANDOM_TEXT, computeDescriptionOffset(id, length), descriptionLength)
            && consumeBytes(rest, SUFFIX, 0, SUFFIX.length);
    return matches ? valueHash : Values.CORRUPT;
  }

  @Override
  public int computeMinLength(int id) {
    return computeMinLength(createPrefix(id));
  }

  private int computeMinLength(byte[] prefix) {
    return prefix.length + changedBytes + SEPARATOR.length + SUFFIX.length;
  }

  private byte[] createPrefix(int id) {
    String primaryKey =
        keyFormat.hasNumericPrimaryKey()
            ? Integer.toString(id)
            : new String(Json.formatCompact(keyFormat.formatPrimaryKey(id)), UTF_8);
    return ("{\"id\":" + primaryKey + ",\"summary\":\"").getBytes(UTF_8);
  }

  private byte[] createSummary(int id, long valueHash) {
    int offset = Values.computeSliceOffset(id, valueHash);
    byte[] summary = Arrays.copyOfRange(RANDOM_TEXT, offset, offset + changedBytes);
    for (int index = 0; index < TAG_LENGTH; index++) {
      int digit = (int) (Values.getTag(valueHash) >>> (BITS_PER_DIGIT * index)) & (TAG_RADIX - 1);
      summary[index] = (byte) Character.forDigit(digit, TAG_RADIX);
    }
    return summary;
  }

  private static int computeDescriptionOffset(int id, int valueLength) {
    // A value hash is never negative, so this slice is independent of every summary.
    return Values.computeSliceOffset(id, -valueLength);
  }

  /**
   * Advances {@code actual} by {@code length}, and returns whether those bytes were as expected.
   */
  private static boolean consumeBytes(ByteBuffer actual, byte[] expected, int offset, int length) {
    ByteBuffer consumed = actual.slice(actual.position(), length);
    actual.position(actual.position() + length);
    return consumed.equals(ByteBuffer.wrap(expected, offset, length));
  }

  private static byte[] createRandomText() {
    byte[] bytes = new byte[(Values.SLICE_OFFSET_COUNT + Limits.MAX_VALUE_BYTES) * 3 / 4];
    new SplittableRandom(0).nextBytes(bytes);
    return Base64.getUrlEncoder().encode(bytes);
  }
}
