package dev.fencecache.store.group;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.database.Callback;
import dev.fencecache.store.state.StoreState.Committed;
import dev.fencecache.store.state.StoreState.Duplicate;
import dev.fencecache.store.state.StoreState.Outcome;
import dev.fencecache.store.state.StoreState.Rejected;
import java.util.ArrayList;
import java.util.List;

/** The commits and probes that share one log entry. */
final class Proposal {
  final long id;
  final long createdAtNanos;
  final List<Transaction> transactions = new ArrayList<>();
  final List<Callback<Receipt>> commitCallbacks = new ArrayList<>();
  final List<Callback<LogPosition>> probeCallbacks = new ArrayList<>();
  int byteCount;

  Proposal(long id, long createdAtNanos) {
    this.id = id;
    this.createdAtNanos = createdAtNanos;
  }

  /** Answers every caller, given the position that the entry's last transaction reached. */
  void completeCalls(List<Outcome> outcomes, LogPosition position) {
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
    probeCallbacks.forEach(callback -> callback.onFailure(probeError));
    commitCallbacks.forEach(callback -> callback.onFailure(commitError));
  }
}
