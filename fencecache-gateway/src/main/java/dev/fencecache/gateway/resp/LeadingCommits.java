package dev.fencecache.gateway.resp;

import dev.fencecache.gateway.command.Command;
import dev.fencecache.gateway.command.CommandQueue;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Delays the commits with which a Lettuce connection begins. If Lettuce reconnects within a {@code
 * MULTI} block, it sends the remaining commands without {@code MULTI}, and only the {@code EXEC} or
 * {@code DISCARD} that follows distinguishes them from separate commits. ioredis also omits that
 * command, so after an interrupted block its leading commits are refused instead. Confined to the
 * event loop.
 */
final class LeadingCommits {
  static final String LETTUCE = "Lettuce";
  static final String IOREDIS = "ioredis";

  private static final long DELAY_MILLIS = 200;

  /** Half of Lettuce's default command timeout. */
  private static final long DELAY_AFTER_INTERRUPTION_MILLIS = 30_000;

  private final CommandQueue queue;
  private final ScheduledExecutorService eventLoop;
  private final ArrayDeque<Command> commits = new ArrayDeque<>(0);
  private Set<String> interruptedLibraries;
  private long byteCount;
  private boolean resolutionScheduled;
  private boolean resolved;
  private boolean hasLongDelay;

  /** Whether the commits have waited so long that their caller can have written again. */
  private boolean isOverdue;

  /** {@code interruptedLibraries} have just lost a connection within a block. */
  LeadingCommits(
      CommandQueue queue, ScheduledExecutorService eventLoop, Set<String> interruptedLibraries) {
    this.interruptedLibraries = interruptedLibraries;
    this.queue = queue;
    this.eventLoop = eventLoop;
    if (!interruptedLibraries.isEmpty()) {
      // A pooled connection can send its first commit much later.
      var _ =
          eventLoop.schedule(
              () -> {
                if (commits.isEmpty()) {
                  this.interruptedLibraries = Set.of();
                }
              },
              DELAY_AFTER_INTERRUPTION_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  /** Returns whether later commands are known not to belong to an earlier connection's block. */
  boolean isResolved() {
    return resolved;
  }

  boolean followsInterruption(String library) {
    return interruptedLibraries.contains(library);
  }

  /** Ends the refusal of leading commits {@link #DELAY_MILLIS} after the first call. */
  void scheduleResolution() {
    if (!resolutionScheduled) {
      resolutionScheduled = true;
      var _ = eventLoop.schedule(this::releaseCommits, DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  boolean isEmpty() {
    return commits.isEmpty();
  }

  int getCommitCount() {
    return commits.size();
  }

  long getByteCount() {
    return byteCount;
  }

  void addCommit(Command commit, long commitBytes) {
    if (commits.isEmpty()) {
      hasLongDelay = followsInterruption(LETTUCE);
      if (hasLongDelay) {
        queue.getCommitGate().recordDelayStart();
        var _ = eventLoop.schedule(() -> isOverdue = true, DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
      long delayMillis = hasLongDelay ? DELAY_AFTER_INTERRUPTION_MILLIS : DELAY_MILLIS;
      var _ = eventLoop.schedule(this::releaseCommits, delayMillis, TimeUnit.MILLISECONDS);
    }
    commits.add(commit);
    byteCount += commitBytes;
    if (byteCount > MultiBlock.MAX_BYTES) {
      releaseCommits();
    }
  }

  /** Queues the commits, unless they are likely to be the remainder of a block. */
  void handleInputEnd() {
    if (!followsInterruption(LETTUCE)) {
      releaseCommits();
    }
  }

  /** Queues the commits as separate commands. */
  void releaseCommits() {
    if (isOverdue) {
      commits.forEach(queue.getCommitGate()::refuseIfOvertaken);
    }
    endDelay();
    while (!commits.isEmpty()) {
      queue.add(commits.remove());
    }
  }

  /** Discards the commits and returns their count. */
  int discardCommits() {
    int commitCount = commits.size();
    endDelay();
    commits.clear();
    return commitCount;
  }

  private void endDelay() {
    resolved = true;
    byteCount = 0;
    if (hasLongDelay) {
      hasLongDelay = false;
      queue.getCommitGate().recordDelayEnd();
    }
  }
}
