package dev.fencecache.gateway.command;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit that has waited through an earlier commit's timeout, if another connection has
 * written its key in the meantime. A library keeps its connection after its own timeout, so that
 * write can be the caller's next. Confined to the event loop.
 */
final class QueueStall {
  /** Shorter waits record no writes. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Ends the backlog of a connection that is always full, before its writes evict the log. */
  private static final int MAX_BACKLOG_WEIGHT = 16_384;

  /** The input that waited unparsed behind a full queue. It is a reader of {@code writeLog}. */
  private static final class Backlog {
    final long startSequence;
    boolean isOverdue;
    boolean hasFilledQueueSinceCheck;

    /** The writes and other commands that have been parsed since its start or its first timeout. */
    int weight;

    Backlog(long startSequence) {
      this.startSequence = startSequence;
    }
  }

  private final CommandQueue queue;
  private final WriteLog writeLog;
  private final Collection<Command> waiting;

  /** Each entry is a reader of {@code writeLog}. */
  private final Map<Command, Long> startSequences = HashMap.newHashMap(0);

  private final Set<Command> overdueCommits = HashSet.newHashSet(0);
  private @Nullable Backlog backlog;
  private boolean isCheckScheduled;

  QueueStall(CommandQueue queue, WriteLog writeLog, Collection<Command> waiting) {
    this.queue = queue;
    this.writeLog = writeLog;
    this.waiting = waiting;
  }

  /** Called for each parsed command, before it can start. */
  void addCommand(Command command) {
    if (backlog == null) {
      return;
    }
    backlog.hasFilledQueueSinceCheck |= !queue.hasCapacity();
    if (command instanceof CommitCommand commit) {
      writeLog.addReader();
      startSequences.put(commit, backlog.startSequence);
      if (backlog.isOverdue) {
        overdueCommits.add(commit);
      }
      backlog.weight += commit.getTransaction().writes().size();
    } else {
      backlog.weight++;
    }
    if (backlog.weight >= MAX_BACKLOG_WEIGHT) {
      endBacklog();
    }
  }

  /** Called while a commit waits in the queue, or can wait behind it. */
  void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      long replyCount = queue.getReplyCount();
      queue.scheduleTask(() -> checkProgress(replyCount), CHECK_INTERVAL);
    }
  }

  /** Records that a commit of the connection has timed out. */
  void recordTimeout() {
    overdueCommits.addAll(startSequences.keySet());
    if (backlog != null && !backlog.isOverdue) {
      backlog.isOverdue = true;
      backlog.weight = 0;
    }
  }

  /** Called before {@code commit} can start. */
  void refuseIfOvertaken(CommitCommand commit) {
    Long startSequence = startSequences.get(commit);
    if (startSequence != null && overdueCommits.contains(commit)) {
      queue.getCommitGate().refuseIfOvertaken(commit, startSequence);
    }
  }

  void removeCommand(Command command) {
    if (startSequences.remove(command) != null) {
      overdueCommits.remove(command);
      writeLog.removeReader();
    }
  }

  void endBacklog() {
    if (backlog != null) {
      backlog = null;
      writeLog.removeReader();
    }
  }

  private void checkProgress(long previousReplyCount) {
    isCheckScheduled = false;
    boolean isStalled = queue.getReplyCount() == previousReplyCount;
    checkBacklog(isStalled);
    for (Command command : waiting) {
      if (command instanceof CommitCommand) {
        if (isStalled) {
          startSequences.computeIfAbsent(command, _ -> writeLog.addReader());
        }
        scheduleCheck();
      }
    }
  }

  /** A backlog ends once the queue has had capacity for a whole interval. */
  private void checkBacklog(boolean isStalled) {
    if (backlog == null && isStalled && queue.isFullBehindCommit()) {
      backlog = new Backlog(writeLog.addReader());
    } else if (backlog != null && !backlog.hasFilledQueueSinceCheck && queue.hasCapacity()) {
      endBacklog();
    }
    if (backlog != null) {
      backlog.hasFilledQueueSinceCheck = !queue.hasCapacity();
    }
    if (backlog != null || queue.isFullBehindCommit()) {
      scheduleCheck();
    }
  }
}
