package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Invariants;
import java.time.Duration;

/**
 * One slot's gap-free run of feed ranges. Only the event loop changes it; any thread may read it.
 *
 * <p>Invariant: every entry that a write at or before {@link #getPosition} outdates has been
 * detached.
 */
final class NearStream {

  /** This object and the reference to it. */
  static final int BYTE_COUNT = 36;

  /** Longer than another node needs to take a slot over. */
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(750).toNanos();

  private volatile long position;
  private volatile long reportedAtNanos;

  NearStream(long position, long nowNanos) {
    this.position = position;
    this.reportedAtNanos = nowNanos;
  }

  long getPosition() {
    return position;
  }

  /** Returns whether a cache node is unlikely to know of more writes than this stream. */
  boolean isCurrent(long nowNanos) {
    return nowNanos - reportedAtNanos < MAX_SILENCE_NANOS;
  }

  /** Marks a stream that will not advance again. */
  void end(long nowNanos) {
    reportedAtNanos = nowNanos - MAX_SILENCE_NANOS;
  }

  /** Continues with {@code (after, through]}, whose fences the caller has applied. */
  void advance(long after, long through, long nowNanos) {
    Invariants.requireAtLeast("position", position, "after", after);
    if (through >= position) {
      position = through;
      reportedAtNanos = nowNanos;
    }
  }
}
