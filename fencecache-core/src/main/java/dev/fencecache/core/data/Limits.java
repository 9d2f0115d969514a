package dev.fencecache.core.data;

import java.time.Duration;

/** Size limits that every interface enforces. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 1024 * 1024;
  public static final int MAX_READ_KEY_COUNT = 1000;
  public static final int MAX_TRANSACTION_ROW_COUNT = 10_000;
  public static final int MAX_TRANSACTION_BYTES = 16 * 1024 * 1024;

  /** No process starts an attempt of a commit that it has held for longer, since ids expire. */
  public static final Duration MAX_COMMIT_ATTEMPT_AGE = Duration.ofSeconds(30);

  private Limits() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + "=" + value + " must be between " + min + " and " + max);
    }
  }
}
