package dev.fencecache.core.data;

import java.util.UUID;

/** Identifies a transaction across retries, so that it commits at most once. */
public record RequestId(long high, long low) {
  /** The result of {@link #getGeneratedSecond} for an id that has no time. */
  public static final long NO_TIME = -1;

  /** Precedes the time in {@code low}. Its first bits are those of no standard UUID variant. */
  private static final int TIME_MARKER = 0xFCCAC4;

  /** Returns an id of 72 random bits and the second in which it was generated. */
  public static RequestId createTimestamped(long randomLong, byte randomByte, long wallMillis) {
    long prefix = ((long) TIME_MARKER << Byte.SIZE) | Byte.toUnsignedLong(randomByte);
    return new RequestId(
        randomLong, (prefix << Integer.SIZE) | Integer.toUnsignedLong((int) (wallMillis / 1000)));
  }

  public UUID toUuid() {
    return new UUID(high, low);
  }

  /** Returns the epoch second of {@link #createTimestamped}, or {@link #NO_TIME}. */
  public long getGeneratedSecond() {
    return low >>> (Integer.SIZE + Byte.SIZE) == TIME_MARKER
        ? Integer.toUnsignedLong((int) low)
        : NO_TIME;
  }
}
