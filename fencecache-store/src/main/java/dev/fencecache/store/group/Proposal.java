package dev.fencecache.store.group;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState.Committed;
import dev.fencecache.store.state.StoreState.Duplicate;
import dev.fencecache.store.state.StoreState.Outcome;
import dev.fencecache.store.state.StoreState.Rejected;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits, probes and draws of permits that are submitted together. Once submitted, they share one
 * log entry, and {@code transactions} must not change: another thread may read it.
 */
final class Proposal {
  private record Draw(int count, Callback<List<Permit>> callback) {}

  final long id;
  final long createdAtNanos;
  final List<TransactionRequest> transactions = new ArrayList<>();
  final List<Callback<Receipt>> commitCallbacks = new ArrayList<>();
  final List<Callback<LogPosition>> probeCallbacks = new ArrayList<>();
  private final List<Draw> draws = new ArrayList<>();
  private int drawCount;
  int byteCount;

  /** Whether this proposal was split off another, which follows it in the log. */
  boolean partial;

  Proposal(long id, long createdAtNanos) {
    this.id = id;
    this.createdAtNanos = createdAtNanos;
  }

  void addDraw(int count, Callback<List<Permit>> callback) {
    draws.add(new Draw(count, callback));
    drawCount += count;
  }

  /** Returns the number of permits of all draws. */
  int getDrawCount() {
    return drawCount;
  }

  /**
   * Moves the probes, and the leading transactions that fit in one entry, to a new proposal.
   * Returns null if all of them fit.
   */
  @Nullable Proposal splitOffPrefix(long prefixId) {
    if (byteCount <= LogEntry.TARGET_BYTES || transactions.size() == 1) {
      return null;
    }
    var prefix = new Proposal(prefixId, createdAtNanos);
    prefix.partial = true;
    int count = 0;
    do {
      prefix.byteCount += LogEntry.computeSize(transactions.get(count++));
    } while (prefix.byteCount + LogEntry.computeSize(transactions.get(count))
        <= LogEntry.TARGET_BYTES);
    byteCount -= prefix.byteCount;
    moveElements(transactions.subList(0, count), prefix.transactions);
    moveElements(commitCallbacks.subList(0, count), prefix.commitCallbacks);
    moveElements(probeCallbacks, prefix.probeCallbacks);
    return prefix;
  }

  /** Answers every caller, given the position and the permit number that the entry reached. */
  void completeCalls(List<Outcome> outcomes, LogPosition position, long lastPermitNumber) {
    long nextNumber = lastPermitNumber - drawCount + 1;
    for (Draw draw : draws) {
      draw.callback.onSuccess(
          LongStream.range(nextNumber, nextNumber + draw.count)
              .mapToObj(number -> new Permit(position.historyId(), number))
              .toList());
      nextNumber += draw.count;
    }
    probeCallbacks.forEach(callback -> callback.onSuccess(position));
    for (int i = 0; i < outcomes.size(); i++) {
      Callback<Receipt> callback = commitCallbacks.get(i);
      switch (outcomes.get(i)) {
        case Committed(Receipt receipt) -> callback.onSuccess(receipt);
        case Duplicate(Receipt receipt) -> callback.onSuccess(receipt);
        case Rejected(RequestError error) -> callback.onFailure(error);
      }
    }
  }

  void failCalls(RequestError commitError, RequestError probeError) {
    draws.forEach(draw -> draw.callback.onFailure(probeError));
    probeCallbacks.forEach(callback -> callback.onFailure(probeError));
    commitCallbacks.forEach(callback -> callback.onFailure(commitError));
  }

  private static <T> void moveElements(List<T> source, List<T> target) {
    target.addAll(source);
    source.clear();
  }
}
