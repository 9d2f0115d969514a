package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Connection;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for a member's call thread. Consecutive appends are merged, so that they
 * share one sync. Thread-safe.
 */
final class CallQueue {
  private static final int MAX_CALL_COUNT = 128;
  private static final long MAX_BYTES = 64_000_000;

  /** A call, with its parsed payload if it is an append. */
  record Call(Connection connection, Request request, @Nullable AppendEntriesRequestProto append) {}

  /** Calls that get the same reply: one call, or the appends that {@code append} merges. */
  record Batch(List<Call> calls, @Nullable AppendEntriesRequestProto append) {}

  private final List<Call> calls = new ArrayList<>();
  private long byteCount;

  /** Adds {@code call}, unless the queue is full. */
  synchronized boolean offerCall(Call call) {
    if (calls.size() >= MAX_CALL_COUNT || byteCount >= MAX_BYTES) {
      return false;
    }
    calls.add(call);
    byteCount += call.request.payload().length;
    notifyAll();
    return true;
  }

  /** Blocks until a call is due. */
  synchronized Batch takeBatch() throws InterruptedException {
    while (calls.isEmpty()) {
      wait();
    }
    var batch = new ArrayList<>(List.of(removeCall(0)));
    AppendEntriesRequestProto merged = batch.getFirst().append;
    while (merged != null && !calls.isEmpty()) {
      AppendEntriesRequestProto next = calls.getFirst().append;
      if (next == null || !isContinuation(merged, next)) {
        break;
      }
      batch.add(removeCall(0));
      merged = mergeAppends(merged, next);
    }
    return new Batch(batch, merged);
  }

  private Call removeCall(int index) {
    byteCount -= calls.get(index).request.payload().length;
    return calls.remove(index);
  }

  private static boolean isContinuation(
      AppendEntriesRequestProto first, AppendEntriesRequestProto second) {
    return first.getLeaderTerm() == second.getLeaderTerm()
        && first.getEntriesCount() > 0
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
