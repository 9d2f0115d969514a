package dev.fencecache.benchmarks.store;

import dev.fencecache.core.data.Limits;
import java.util.SplittableRandom;

/**
 * Generates incompressible rows whose sizes are uniform within 50% of {@code meanValueBytes}.
 *
 * @param resizeOnWrite whether each write draws a new size, instead of keeping the row's size
 */
public record RowGenerator(int rowCount, int meanValueBytes, boolean resizeOnWrite) {
  public RowGenerator {
    Limits.checkRange("rows", rowCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("value_bytes", meanValueBytes, 1, Limits.MAX_VALUE_BYTES * 2L / 3);
  }

  String formatKey(int id) {
    return "product:" + id;
  }

  byte[] createValue(int id, SplittableRandom random) {
    SplittableRandom sizeSource = resizeOnWrite ? random : new SplittableRandom(id);
    byte[] value = new byte[meanValueBytes / 2 + sizeSource.nextInt(meanValueBytes + 1)];
    random.nextBytes(value);
    return value;
  }
}
