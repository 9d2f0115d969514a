package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * An upsert or delete of one row.
 *
 * @param value null to delete the row; never modified
 * @param expectedVersion the version that the row must have before the transaction, {@link
 *     Answer#NO_VERSION} if it must be absent, or {@link #ANY_VERSION}
 */
public record Write(Key key, byte @Nullable [] value, long expectedVersion) {
  public static final long ANY_VERSION = -1;

  // Not compact: javac omits the nullness annotation from a compact constructor's parameter.
  public Write(Key key, byte @Nullable [] value, long expectedVersion) {
    this.key = key;
    this.value = value;
    this.expectedVersion = expectedVersion;
    Limits.checkRange("value_bytes", value == null ? 0 : value.length, 0, Limits.MAX_VALUE_BYTES);
    Limits.checkRange("expected_version", expectedVersion, ANY_VERSION, Long.MAX_VALUE);
  }

  /** Returns the size of the key plus the size of the value. */
  public int getByteCount() {
    return key.getBytes().length + (value == null ? 0 : value.length);
  }
}
