package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for a member's call thread. Consecutive appends are merged, so that they
 * share one sync. An append that has overtaken its predecessor on the other route waits for it.
 * Thread-safe.
 */
final class CallQueue {
  private static final int MAX_CALL_COUNT = 128;
  private static final long MAX_BYTES = 64_000_000;
  private static final Duration REORDER_TIMEOUT = Duration.ofMillis(250);

  /** A call, with its parsed payload if it is an append. */
  record Call(Connection connection, Request request, @Nullable AppendEntriesRequestProto append) {}

  /** Calls that get the same reply: one call, or the appends that {@code append} merges. */
  record Batch(List<Call> calls, @Nullable AppendEntriesRequestProto append) {}

  private record QueuedCall(Call call, long arrivedAtNanos) {}

  private final Clock clock;
  private final List<QueuedCall> calls = new ArrayList<>();
  private long byteCount;
  private long leaderTerm = -1;

  CallQueue(Clock clock) {
    this.clock = clock;
  }

  /** Adds {@code call}, unless the queue is full. */
  synchronized boolean offerCall(Call call) {
    if (calls.size() >= MAX_CALL_COUNT || byteCount >= MAX_BYTES) {
      return false;
    }
    calls.add(new QueuedCall(call, clock.readNanos()));
    byteCount += call.request.getByteCount();
    notifyAll();
    return true;
  }

  /** Blocks until a call is due, given that the log ends before {@code nextIndex}. */
  synchronized Batch takeBatch(long nextIndex) throws InterruptedException {
    Call call;
    while ((call = removeCall(queued -> !isEarly(queued, nextIndex))) == null) {
      wait(calls.isEmpty() ? 0 : REORDER_TIMEOUT.toMillis());
    }
    var batch = new ArrayList<>(List.of(call));
    AppendEntriesRequestProto merged = call.append;
    if (merged != null) {
      leaderTerm = merged.getLeaderTerm();
      while ((call = removeContinuation(merged)) != null) {
        batch.add(call);
        merged = mergeAppends(merged, Objects.requireNonNull(call.append));
      }
    }
    return new Batch(batch, merged);
  }

  /** A new leader's first append is never early: its rejection tells where the log ends. */
  private boolean isEarly(QueuedCall queued, long nextIndex) {
    AppendEntriesRequestProto append = queued.call.append;
    return append != null
        && append.getLeaderTerm() == leaderTerm
        && append.getEntriesCount() > 0
        && append.getEntries(0).getIndex() > nextIndex
        && clock.readNanos() - queued.arrivedAtNanos < REORDER_TIMEOUT.toNanos();
  }

  private @Nullable Call removeContinuation(AppendEntriesRequestProto append) {
    return removeCall(
        queued -> queued.call.append != null && isContinuation(append, queued.call.append));
  }

  private @Nullable Call removeCall(Predicate<QueuedCall> condition) {
    for (int index = 0; index < calls.size(); index++) {
      if (condition.test(calls.get(index))) {
        Call call = calls.remove(index).call;
        byteCount -= call.request.getByteCount();
        return call;
      }
    }
    return null;
  }

  private static boolean isContinuation(
      AppendEntriesRequestProto first, AppendEntriesRequestProto second) {
    return first.getLeaderTerm() == second.getLeaderTerm()
        && first.getEntriesCount() > 0
        && second.getEntriesCount() > 0
        && TermIndex.valueOf(first.getEntriesList().getLast())
            .equals(TermIndex.valueOf(second.getPreviousLog()));
  }

  private static AppendEntriesRequestProto mergeAppends(
      AppendEntriesRequestProto first, AppendEntriesRequestProto second) {
    return first.toBuilder()
        .addAllEntries(second.getEntriesList())
        .setLeaderCommit(second.getLeaderCommit())
        .build();
  }
}
