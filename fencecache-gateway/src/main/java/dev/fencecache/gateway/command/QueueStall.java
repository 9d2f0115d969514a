package dev.fencecache.gateway.command;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a commit that has waited through an earlier commit's timeout, if another connection has
 * written its key in the meantime. A library keeps its connection after its own timeout, so that
 * write can be the caller's next. Confined to the event loop.
 */
final class QueueStall {
  /** Shorter waits record no writes. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final CommandQueue queue;
  private final WriteLog writeLog;
  private final Collection<Command> waiting;

  /** Each entry is a reader of {@code writeLog}. */
  private final Map<Command, Long> startSequences = HashMap.newHashMap(0);

  private final Set<Command> overdueCommits = HashSet.newHashSet(0);
  private boolean isCheckScheduled;

  QueueStall(CommandQueue queue, WriteLog writeLog, Collection<Command> waiting) {
    this.queue = queue;
    this.writeLog = writeLog;
    this.waiting = waiting;
  }

  /** Called while a commit waits in the queue. */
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

  private void checkProgress(long previousReplyCount) {
    isCheckScheduled = false;
    for (Command command : waiting) {
      if (command instanceof CommitCommand) {
        if (queue.getReplyCount() == previousReplyCount) {
          startSequences.computeIfAbsent(command, _ -> writeLog.addReader());
        }
        scheduleCheck();
      }
    }
  }
}
