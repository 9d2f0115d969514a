package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.group.CommitLog;
import dev.fencecache.store.state.LogEntry;
import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Takes entries from the event loop to a thread that may block in Ratis. */
final class RaftCommitLog implements CommitLog {
  private static final int MAX_QUEUED_ENTRY_COUNT = 128;

  private record Submission(LogEntry entry, Runnable failureHandler, long proposedAtNanos) {}

  private final NodeContext context;
  private final CatchUpPacer pacer;
  private final StallLog stallLog;
  private final BlockingQueue<Submission> submissions =
      new ArrayBlockingQueue<>(MAX_QUEUED_ENTRY_COUNT);

  RaftCommitLog(NodeContext context, CatchUpPacer pacer, StallLog stallLog) {
    this.context = context;
    this.pacer = pacer;
    this.stallLog = stallLog;
  }

  @Override
  public void appendEntry(LogEntry entry, Runnable failureHandler) {
    if (!submissions.offer(new Submission(entry, failureHandler, context.getClock().readNanos()))) {
      context.execute(failureHandler);
    }
  }

  /** Submits entries on the current thread until it is interrupted. */
  void submitEntries(RatisMember ratis) throws IOException, InterruptedException {
    while (true) {
      Submission submission = submissions.take();
      Runnable failureHandler = submission.failureHandler;
      int byteCount = submission.entry.bytes().length;
      long proposedAtNanos = submission.proposedAtNanos;
      stallLog.startTrace(ratis.getLog().getNextIndex(), proposedAtNanos);
      var _ =
          ratis
              .submitEntry(submission.entry)
              .whenComplete(
                  (reply, error) -> {
                    if (error != null || !reply.isSuccess()) {
                      context.execute(failureHandler);
                    } else {
                      pacer.recordCommit(
                          byteCount, context.getClock().readNanos() - proposedAtNanos);
                    }
                  });
    }
  }
}
