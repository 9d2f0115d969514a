package dev.fencecache.workload.traffic;

import dev.fencecache.workload.format.Workload;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a value's bytes and its value hash, which {@link Values} defines. Thread-safe.
 */
public interface ValueFormat {
  static ValueFormat selectFormat(Workload.Keyspace keyspace) {
    return keyspace.changedBytes() == 0 ? new Binary() : new JsonValues(keyspace);
  }

  byte[] createValue(int id, long valueHash);

  /** Verifies every remaining byte of {@code value}, which is null for "no such row". */
  long computeValueHash(int id, @Nullable ByteBuffer value);

  /** Returns the length of the shortest value that row {@code id} can have. */
  int computeMinLength(int id);

  /** Values of which a write changes every byte. */
  final class Binary implements ValueFormat {
    @Override
    public byte[] createValue(int id, long valueHash) {
      return Values.createValue(id, valueHash);
    }

    @Override
    public long computeValueHash(int id, @Nullable ByteBuffer value) {
      return Values.computeValueHash(id, value);
    }

    @Override
    public int computeMinLength(int id) {
      return 0;
    }
  }
}
