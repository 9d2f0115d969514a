package dev.fencecache.client.engine;

import java.time.Duration;
import java.util.PriorityQueue;

/**
 * Holds commits while there is no primary, and then resends them a little faster than they arrived.
 * Resent at once, their acknowledgements and invalidations would delay reads on every client and
 * cache node. Confined to the event loop.
 */
final class CommitBacklog extends DeadlineQueue.Entry {
  private static final long PRIMARY_CHECK_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final double RATE_FACTOR = 1.25;

  private final EngineComponents engine;
  private final PriorityQueue<CommitOperation> commits =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.startedAtNanos - second.startedAtNanos));
  private boolean resending;
  private long resentAtNanos;

  CommitBacklog(EngineComponents engine) {
    this.engine = engine;
  }

  void addCommit(CommitOperation commit) {
    if (commits.isEmpty()) {
      awaitPrimary();
    }
    commits.add(commit);
  }

  @Override
  void onDeadline() {
    while (!commits.isEmpty() && commits.element().isFinished()) {
      commits.remove();
    }
    if (commits.isEmpty()) {
      return;
    }
    if (engine.router.findPrimary() == null) {
      awaitPrimary();
    } else {
      resendOldestCommits();
    }
  }

  private void awaitPrimary() {
    resending = false;
    engine.deadlines.schedule(this, engine.clock.readNanos() + PRIMARY_CHECK_INTERVAL_NANOS);
  }

  private void resendOldestCommits() {
    long nowNanos = engine.clock.readNanos();
    long elapsedNanos = resending ? nowNanos - resentAtNanos : RESEND_INTERVAL_NANOS;
    resending = true;
    resentAtNanos = nowNanos;
    engine.deadlines.schedule(this, nowNanos + RESEND_INTERVAL_NANOS);
    long lastStartNanos =
        commits.element().startedAtNanos + (long) ((double) elapsedNanos * RATE_FACTOR);
    // A commit that finds no primary returns to the backlog.
    while (!commits.isEmpty()
        && commits.element().startedAtNanos - lastStartNanos <= 0
        && engine.router.findPrimary() != null) {
      commits.remove().resume();
    }
  }
}
