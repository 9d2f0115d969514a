package dev.fencecache.core.data;

/** Checks that stay enabled in production, because a violation could yield a wrong answer. */
public final class Invariants {
  private Invariants() {}

  /** Throws {@link IllegalStateException} unless {@code value >= bound}. */
  public static void requireAtLeast(String name, long value, String boundName, long bound) {
    if (value < bound) {
      throw new IllegalStateException(
          "%s=%d must be at least %s=%d".formatted(name, value, boundName, bound));
    }
  }
}
