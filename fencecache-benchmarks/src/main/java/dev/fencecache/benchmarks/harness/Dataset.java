package dev.fencecache.benchmarks.harness;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.core.data.Limits;
import dev.fencecache.workload.traffic.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows with ids from 0, whose values a reader can verify byte by byte. Immutable. */
public final class Dataset {
  private static final int ID_DIGIT_COUNT = 7;
  public static final int MAX_ROW_COUNT = 10_000_000;

  private final byte[] keyPrefix;
  private final int rowCount;
  private final IntUnaryOperator valueBytesOfId;

  public Dataset(String keyPrefix, int rowCount, IntUnaryOperator valueBytesOfId) {
    Limits.checkRange("row_count", rowCount, 1, MAX_ROW_COUNT);
    this.keyPrefix = keyPrefix.getBytes(US_ASCII);
    this.rowCount = rowCount;
    this.valueBytesOfId = valueBytesOfId;
  }

  public Dataset selectFirstRows(int count) {
    return new Dataset(new String(keyPrefix, US_ASCII), count, valueBytesOfId);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int drawUniformId() {
    return ThreadLocalRandom.current().nextInt(rowCount);
  }

  /** Returns the size of the row's key and value. */
  public int getRowBytes(int id) {
    return keyPrefix.length + ID_DIGIT_COUNT + valueBytesOfId.applyAsInt(id);
  }

  public byte[] encodeKey(int id) {
    byte[] key = Arrays.copyOf(keyPrefix, keyPrefix.length + ID_DIGIT_COUNT);
    for (int index = key.length - 1, rest = id; index >= keyPrefix.length; index--, rest /= 10) {
      key[index] = (byte) ('0' + rest % 10);
    }
    return key;
  }

  public String formatKey(int id) {
    return new String(encodeKey(id), US_ASCII);
  }

  /** Returns a value for the row that differs for each {@code tag}. */
  public byte[] createValue(int id, long tag) {
    return Values.createValue(id, Values.createValueHash(tag, valueBytesOfId.applyAsInt(id)));
  }

  /**
   * Throws {@link IllegalStateException} unless {@link #createValue} yields these bytes for the
   * row.
   */
  public void checkValue(int id, @Nullable ByteBuffer value) {
    long valueHash = Values.computeValueHash(id, value);
    if (valueHash < 0 || Values.getLength(valueHash) != valueBytesOfId.applyAsInt(id)) {
      throw new IllegalStateException(
          "key=" + formatKey(id) + (value == null ? " has no value" : " has a wrong value"));
    }
  }
}
