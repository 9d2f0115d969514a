package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Invariants;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An answer in the near cache. While it is attached to a stream, it is proven through that stream's
 * position. It is detached at most once, and then stays frozen at the position proven so far.
 *
 * <p>Any thread may read an entry; only the event loop changes it, apart from its read count and
 * the end of its reuse, which prove nothing.
 */
final class NearEntry {
  /** This object, two array headers with padding, and its elements of the eviction arrays. */
  private static final int OVERHEAD_BYTES = 148;

  // The count saturates, so that the readers of a popular entry do not write to it.
  private static final int MAX_READ_COUNT = 7;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 1024;

  final int keyHashCode;
  final int byteCount;
  volatile @Nullable NearEntry nextInBucket;
  int evictionIndex;

  // Updated without synchronization: a lost update affects only evictions.
  private byte recentReadCount;

  // The answer's fields are inlined to save a cache miss per hit.
  final byte[] keyBytes;
  private final long historyId;
  final byte @Nullable [] value;
  private final long version;
  private final long validFrom;
  private volatile long validThrough;
  private volatile @Nullable NearStream stream;
  private volatile long reuseEndNanos;

  NearEntry(
      Key key,
      Answer answer,
      @Nullable NearStream stream,
      long reuseEndNanos,
      @Nullable NearEntry previous) {
    if (stream != null) {
      Invariants.requireAtLeast(
          "validThrough", answer.validThrough(), "position", stream.getPosition());
    }
    boolean unchanged =
        previous != null
            && previous.version == answer.version()
            && Arrays.equals(previous.value, answer.value());
    // Keeping the tenured arrays spares the collector from copying their duplicates.
    this.keyBytes = previous == null ? key.getBytes() : previous.keyBytes;
    this.value = previous != null && unchanged ? previous.value : answer.value();
    this.keyHashCode = key.hashCode();
    this.byteCount = computeByteCount(key.getBytes(), answer.value());
    this.historyId = answer.historyId();
    this.version = answer.version();
    this.validFrom = answer.validFrom();
    this.validThrough = answer.validThrough();
    this.stream = stream;
    this.reuseEndNanos = reuseEndNanos;
    if (previous != null) {
      recentReadCount = previous.recentReadCount;
    }
  }

  static int computeByteCount(byte[] keyBytes, byte @Nullable [] value) {
    return OVERHEAD_BYTES + keyBytes.length + (value == null ? 0 : value.length);
  }

  /** Loads the headers of both arrays into the processor's cache; the result is arbitrary. */
  int loadArrayHeaders() {
    return computeByteCount(keyBytes, value);
  }

  boolean hasKey(Key key) {
    return keyHashCode == key.hashCode() && Arrays.equals(keyBytes, key.getBytes());
  }

  /** Loads both ends of this object into the processor's cache; the result is arbitrary. */
  int loadFields() {
    return keyHashCode + (stream == null ? 0 : 1);
  }

  /** The same for its stream, which the event loop writes to on every tick. */
  int loadStream() {
    NearStream attached = stream;
    return attached == null ? 0 : (int) attached.getPosition();
  }

  /** Loads the start of the value into the processor's cache; the result is arbitrary. */
  int loadValueStart() {
    return loadStart(value);
  }

  static int loadStart(byte @Nullable [] value) {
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
    NearStream attached = stream;
    long appliedPosition = attached == null ? 0 : attached.getPosition();
    // The position is a proof only if the entry was still attached after the position was read.
    return stream == null ? validThrough : Math.max(validThrough, appliedPosition);
  }

  /** Returns whether a write to the key would soon detach this entry. */
  boolean isCurrent(long nowNanos) {
    NearStream attached = stream;
    return attached != null && attached.isCurrent(nowNanos);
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

  void recordRead() {
    if (recentReadCount < MAX_READ_COUNT) {
      recentReadCount++;
    }
  }

  /** Returns the number of reads since the last call. */
  int takeReadCount() {
    int count = recentReadCount;
    recentReadCount = 0;
    return count;
  }
}
