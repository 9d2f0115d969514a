package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks the followers that this leader refills, from the first chunk of a snapshot until they have
 * the log after it. A compaction meanwhile would restart the refill. Thread-safe.
 */
final class RefillTracker {
  /** Covers the follower's load of the snapshot, during which it acknowledges nothing. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final Clock clock;
  private final Map<String, Long> progressNanosByFollower = new ConcurrentHashMap<>();

  RefillTracker(Clock clock) {
    this.clock = clock;
  }

  /** Records that {@code followerId} has accepted a chunk of a snapshot. */
  void recordChunk(String followerId) {
    progressNanosByFollower.put(followerId, clock.readNanos());
  }

  /** Records that {@code followerId} has accepted entries, and still lacks committed ones. */
  void recordAppend(String followerId) {
    progressNanosByFollower.computeIfPresent(followerId, (_, _) -> clock.readNanos());
  }

  /** Records that {@code followerId} has caught up, or is no longer served by this member. */
  void endRefill(String followerId) {
    progressNanosByFollower.remove(followerId);
  }

  /** Returns whether a refill has advanced within {@link #PROGRESS_TIMEOUT}. */
  boolean isRefillRunning() {
    return progressNanosByFollower.values().stream()
        .anyMatch(progressNanos -> clock.readNanos() - progressNanos < PROGRESS_TIMEOUT.toNanos());
  }
}
