package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.group.CommitLog;
import dev.fencecache.store.state.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;

/**
 * Takes entries from the event loop to a thread that may block in Ratis. The entries of one event
 * loop task form a batch, which shares a sync and a call to each follower.
 */
final class RaftCommitLog implements CommitLog {
  private static final int MAX_QUEUED_BATCH_COUNT = 16;

  private record Submission(
      Supplier<LogEntry> encoder, Runnable failureHandler, long proposedAtNanos) {}

  private final NodeContext context;
  private final CatchUpPacer pacer;
  private final StallLog stallLog;
  private final BlockingQueue<List<Submission>> batches =
      new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
  private final List<Submission> batch = new ArrayList<>();
  private volatile boolean appending;

  RaftCommitLog(NodeContext context, CatchUpPacer pacer, StallLog stallLog) {
    this.context = context;
    this.pacer = pacer;
    this.stallLog = stallLog;
  }

  @Override
  public void appendEntry(Supplier<LogEntry> encoder, Runnable failureHandler) {
    if (batch.isEmpty()) {
      context.execute(this::enqueueBatch);
    }
    batch.add(new Submission(encoder, failureHandler, context.getClock().readNanos()));
  }

  /** Returns whether a batch has been appended only in part. Thread-safe. */
  boolean isAppending() {
    return appending;
  }

  /** Submits entries on the current thread until it is interrupted. */
  void submitEntries(RatisMember ratis, Runnable batchListener)
      throws IOException, InterruptedException {
    while (true) {
      List<Submission> submissions = batches.take();
      // Encoding between two appends would let the log start a sync for each.
      List<LogEntry> entries =
          submissions.stream().map(submission -> submission.encoder.get()).toList();
      appending = true;
      try {
        for (int index = 0; index < entries.size(); index++) {
          submitEntry(ratis, entries.get(index), submissions.get(index));
        }
      } finally {
        appending = false;
      }
      batchListener.run();
    }
  }

  private void enqueueBatch() {
    List<Submission> submissions = List.copyOf(batch);
    batch.clear();
    if (!batches.offer(submissions)) {
      submissions.forEach(submission -> submission.failureHandler.run());
    }
  }

  private void submitEntry(RatisMember ratis, LogEntry entry, Submission submission)
      throws IOException {
    Runnable failureHandler = submission.failureHandler;
    int byteCount = entry.bytes().length;
    long proposedAtNanos = submission.proposedAtNanos;
    stallLog.startTrace(ratis.getLog().getNextIndex(), proposedAtNanos);
    var _ =
        ratis
            .submitEntry(entry)
            .whenComplete(
                (reply, error) -> {
                  if (error != null || !reply.isSuccess()) {
                    context.execute(failureHandler);
                  } else {
                    pacer.recordCommit(byteCount, context.getClock().readNanos() - proposedAtNanos);
                  }
                });
  }
}
