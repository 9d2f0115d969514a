package dev.fencecache.core.data;

/** Identifies a transaction across retries, so that it commits at most once. */
public record RequestId(long high, long low) {
  /** Precedes the time in {@code low}. Its first bits are those of no standard UUID variant. */
  private static final int TIME_MARKER = 0xFCCAC4;

  private static final int MAX_AGE_SECONDS = 7 * 86_400;

  /** Returns an id of 72 random bits and the second in which it was generated. */
  public static RequestId createTimestamped(long randomLong, byte randomByte, long wallMillis) {
    long prefix = ((long) TIME_MARKER << Byte.SIZE) | Byte.toUnsignedLong(randomByte);
    return new RequestId(
        randomLong, (prefix << Integer.SIZE) | Integer.toUnsignedLong((int) (wallMillis / 1000)));
  }

  /**
   * Returns whether the id has a time in the week before {@code wallMillis}. That limit keeps an
   * application's random bits from passing for a time.
   */
  public boolean wasGeneratedBefore(long wallMillis) {
    int ageSeconds = (int) (wallMillis / 1000) - (int) low;
    return low >>> (Integer.SIZE + Byte.SIZE) == TIME_MARKER
        && ageSeconds >= 0
        && ageSeconds <= MAX_AGE_SECONDS;
  }
}
