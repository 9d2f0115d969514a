package dev.fencecache.store.replication;

/**
 * The time that a large message gets beyond its call's timeout. It doubles with each timeout, so
 * that the message eventually crosses a slow link. Not thread-safe.
 */
public final class TransferTimeout {
  /** A call's own timeout covers this much. */
  static final int SMALL_MESSAGE_BYTES = 256 * 1024;

  // 16 Mbit/s and 250 kbit/s.
  private static final long MIN_NANOS_PER_BYTE = 500;
  private static final long MAX_NANOS_PER_BYTE = 32_000;

  private long nanosPerByte = MIN_NANOS_PER_BYTE;

  public long computeNanos(long byteCount) {
    return byteCount <= SMALL_MESSAGE_BYTES ? 0 : byteCount * nanosPerByte;
  }

  /** Records the timeout of a call with {@code byteCount} in transit. */
  public void recordTimeout(long byteCount) {
    if (byteCount > SMALL_MESSAGE_BYTES) {
      nanosPerByte = Math.min(MAX_NANOS_PER_BYTE, 2 * nanosPerByte);
    }
  }

  /** Records that {@code byteCount} arrived in time. */
  public void recordSuccess(long byteCount) {
    if (byteCount > SMALL_MESSAGE_BYTES) {
      nanosPerByte = Math.max(MIN_NANOS_PER_BYTE, nanosPerByte * 15 / 16);
    }
  }
}
