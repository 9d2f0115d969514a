package dev.fencecache.spring;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The time in which the staleness bound may not yet cover a session's commits. Thread-safe. */
final class CommitWindow {
  private final AtomicLong endNanos = new AtomicLong(System.nanoTime());

  /** Covers a commit that starts now and ends within {@code timeout}. */
  void addCommit(Duration timeout) {
    endNanos.accumulateAndGet(
        System.nanoTime() + timeout.toNanos() + UserSession.RECENT_COMMIT_AGE.toNanos(),
        (previous, next) -> next - previous > 0 ? next : previous);
  }

  boolean isOpen() {
    return endNanos.get() - System.nanoTime() > 0;
  }
}
