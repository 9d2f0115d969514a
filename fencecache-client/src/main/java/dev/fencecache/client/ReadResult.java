package dev.fencecache.client;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.core.data.Answer;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A row, or the proof that there is no such row. Immutable. */
public final class ReadResult {
  private final Answer answer;
  private final long ageNanos;

  ReadResult(FreshAnswer fresh) {
    this.answer = fresh.getAnswer();
    this.ageNanos = fresh.getAgeNanos();
  }

  ReadResult(ExpandedView view) {
    this.answer = view.getAnswer();
    this.ageNanos = view.getAgeNanos();
  }

  /** Returns whether the row exists. */
  public boolean isPresent() {
    return answer.value() != null;
  }

  /** Returns a new copy of the value, or null if there is no such row. */
  public byte @Nullable [] getValue() {
    byte[] value = answer.value();
    return value == null ? null : value.clone();
  }

  /** Returns a read-only view of the value without copying it, or null if there is no such row. */
  public @Nullable ByteBuffer getValueBuffer() {
    byte[] value = answer.value();
    return value == null ? null : ByteBuffer.wrap(value).asReadOnlyBuffer();
  }

  /** Returns the size of the value in bytes, or 0 if there is no such row. */
  public int getValueLength() {
    byte[] value = answer.value();
    return value == null ? 0 : value.length;
  }

  /** Returns the value decoded by {@code codec}, or null if there is no such row. */
  public <T> @Nullable T decode(Codec<T> codec) {
    ByteBuffer value = getValueBuffer();
    return value == null ? null : codec.decode(value);
  }

  /**
   * Returns the row's version, which rises with each write to its key, or 0 if there is no row. A
   * view's version does not change with the views that it references.
   */
  public long getVersion() {
    return answer.version();
  }

  /** Returns the id of the database history. Versions of different histories are unrelated. */
  public long getHistoryId() {
    return answer.historyId();
  }

  /**
   * Returns the proven age when the call completed: the result reflects every write committed
   * longer ago than this. It is an upper bound; most results are in fact current.
   */
  public Duration getAge() {
    return Duration.ofNanos(ageNanos);
  }

  @Override
  public String toString() {
    return "ReadResult[present=%s, version=%d, valueLength=%d, age=%s]"
        .formatted(isPresent(), getVersion(), getValueLength(), getAge());
  }
}
