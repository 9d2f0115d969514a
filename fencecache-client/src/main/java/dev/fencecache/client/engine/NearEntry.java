package dev.fencecache.client.engine;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An answer in the near cache. While it is attached to a stream, it is proven through that stream's
 * position. It is detached at most once, and then stays frozen at the position proven so far.
 *
 * <p>Any thread may read an entry; only the event loop changes it, apart from {@link #useCount} and
 * the end of its reuse, which prove nothing.
 */
final class NearEntry {
  /** This object, two array headers with padding, and the eviction list's reference. */
  private static final int OVERHEAD_BYTES = 144;

  /** The {@link #useCount} of an entry whose key has been read only once. */
  static final int SPECULATIVE = -1;

  private static final int MAX_USE_COUNT = 3;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 1024;

  /** The progress of one gap-free stream. */
  static final class StreamProgress {
    // Invariant: every entry that a write at or before this position outdates has been detached.
    volatile long appliedPosition;
    volatile boolean ended;

    StreamProgress(long startPosition) {
      appliedPosition = startPosition;
    }
  }

  final long keyHash;
  volatile @Nullable NearEntry nextInBucket;
  int evictionIndex;

  // Updated without synchronization: a lost update affects only the choice of a victim.
  int useCount;

  // The answer's fields are inlined to save a cache miss per hit.
  private final byte[] keyBytes;
  private final long historyId;
  private final byte @Nullable [] value;
  private final long version;
  private final long validFrom;
  private volatile long validThrough;
  private volatile @Nullable StreamProgress stream;
  private volatile long reuseEndNanos;

  /** {@code stream} must have applied no write to the key after {@code answer.validThrough}. */
  NearEntry(
      Key key,
      Answer answer,
      @Nullable StreamProgress stream,
      long reuseEndNanos,
      @Nullable NearEntry previous) {
    boolean unchanged =
        previous != null
            && previous.version == answer.version()
            && Arrays.equals(previous.value, answer.value());
    // Keeping the tenured arrays spares the collector from copying their duplicates.
    this.keyBytes = previous == null ? key.getBytes() : previous.keyBytes;
    this.value = previous != null && unchanged ? previous.value : answer.value();
    this.keyHash = key.getHash();
    this.historyId = answer.historyId();
    this.version = answer.version();
    this.validFrom = answer.validFrom();
    this.validThrough = answer.validThrough();
    this.stream = stream;
    this.reuseEndNanos = reuseEndNanos;
  }

  static int computeByteCount(byte[] keyBytes, byte @Nullable [] value) {
    return OVERHEAD_BYTES + keyBytes.length + (value == null ? 0 : value.length);
  }

  int getByteCount() {
    return computeByteCount(keyBytes, value);
  }

  boolean hasKey(Key key) {
    return keyHash == key.getHash() && Arrays.equals(keyBytes, key.getBytes());
  }

  /** Loads both ends of this object into the processor's cache; the result is arbitrary. */
  long loadFields() {
    return keyHash + (stream == null ? 0 : 1);
  }

  /** Loads the start of the value into the processor's cache; the result is arbitrary. */
  int loadValueStart() {
    int sum = 0;
    if (value != null) {
      for (int index = 0;
          index < Math.min(value.length, MAX_PREFETCH_BYTES);
          index += CACHE_LINE_BYTES) {
        sum += value[index];
      }
    }
    return sum;
  }

  Answer toAnswer() {
    return new Answer(historyId, value, version, validFrom, computeValidThrough());
  }

  long computeValidThrough() {
    StreamProgress attached = stream;
    long appliedPosition = attached == null ? 0 : attached.appliedPosition;
    // The position is a proof only if the entry was still attached after the position was read.
    return stream == null ? validThrough : Math.max(validThrough, appliedPosition);
  }

  /** Returns whether a write to the key would detach this entry. */
  boolean isTracked() {
    StreamProgress attached = stream;
    return attached != null && !attached.ended;
  }

  boolean isReusable(long nowNanos) {
    return nowNanos - reuseEndNanos < 0;
  }

  void setReuseEnd(long nanos) {
    reuseEndNanos = nanos;
  }

  /** Freezes the entry. Required before it is outdated, and before it leaves the table. */
  void detach() {
    validThrough = computeValidThrough();
    stream = null;
  }

  boolean trySpendUse() {
    int count = useCount;
    if (count > 0) {
      useCount = count - 1;
    }
    return count > 0;
  }

  void recordUse() {
    int count = useCount;
    if (count < MAX_USE_COUNT) {
      useCount = Math.max(0, count) + 1;
    }
  }
}
