package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * The state of one row. It reflects every write to the key at or before {@code validThrough}, and
 * its own write is at or before {@code validFrom}. With inexact positions, {@code validFrom} can
 * exceed {@code validThrough} and {@code version} is unrelated to both.
 *
 * @param value null if there is no such row; never modified
 * @param version {@link #NO_VERSION} if and only if there is no such row
 */
public record Answer(
    long historyId, byte @Nullable [] value, long version, long validFrom, long validThrough)
    implements EncodedAnswer {
  public static final long NO_VERSION = 0;

  /** Returns this answer proven through at least {@code position}; the caller holds the proof. */
  public Answer extendThrough(long position) {
    return position <= validThrough
        ? this
        : new Answer(historyId, value, version, validFrom, position);
  }

  @Override
  public Answer decodeAnswer(@Nullable Answer base) {
    return this;
  }

  @Override
  public int countValueBytes() {
    return value == null ? 0 : value.length;
  }
}
