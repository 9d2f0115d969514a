package dev.fencecache.simulatedruntime.database;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a {@link SimulatedDatabaseGroup}. It uses the freedoms of the {@link Database}
 * contract: inexact positions, late callbacks, and a deposed primary that is unaware of it.
 */
public final class SimulatedDatabase implements Database {
  private final NodeContext context;
  private final SimulatedDatabaseGroup group;
  private final Mode standbyMode;
  private final TokenBucket capacity;
  private SimulatedHistory history;
  private DatabaseState state =
      new DatabaseState(Mode.UNAVAILABLE, LogPosition.NO_HISTORY, 0, null);
  private Runnable stateListener = () -> {};
  private LongSupplier latencyNanos = () -> 0;
  private long sentUpdateCount;
  private long appliedUpdateCount;
  private boolean isolated;
  private boolean failingReads;

  SimulatedDatabase(
      NodeContext context, SimulatedDatabaseGroup group, Role role, double readsPerSecond) {
    this.context = context;
    this.group = group;
    this.standbyMode = role == Role.REPLICA ? Mode.REPLICA : Mode.FOLLOWER;
    this.capacity =
        new TokenBucket(context.getClock(), readsPerSecond, Math.max(1, readsPerSecond / 10));
    this.history = group.getHistory();
  }

  /** Sets the time from a call's effect to its callback; at 0 the callback runs within the call. */
  public void setLatency(LongSupplier newLatencyNanos) {
    latencyNanos = newLatencyNanos;
  }

  /** An isolated instance keeps its state, even as the primary, but cannot commit or probe. */
  public void setIsolated(boolean newIsolated) {
    isolated = newIsolated;
    replicateState();
  }

  public void setFailingReads(boolean newFailingReads) {
    failingReads = newFailingReads;
  }

  @Override
  public DatabaseState getState() {
    return state;
  }

  @Override
  public Lineage getLineage() {
    return isCurrentPrimary() ? group.getLineage() : Lineage.of(state.historyId());
  }

  @Override
  public void setStateListener(Runnable listener) {
    stateListener = listener;
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    if (isCurrentPrimary()) {
      group.commitTransaction(transaction, delayCallback(callback));
    } else {
      failCall(callback, isolated ? ErrorCode.INDETERMINATE : ErrorCode.NOT_PRIMARY);
    }
  }

  @Override
  public void drawPermits(int count, Callback<List<Permit>> callback) {
    if (isCurrentPrimary()) {
      delayCallback(callback).onSuccess(group.drawPermits(count));
    } else {
      failCall(callback, ErrorCode.NOT_PRIMARY);
    }
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    context.getMetrics().getCounter("database_probes_total").increment();
    if (isCurrentPrimary()) {
      delayCallback(callback).onSuccess(group.sequenceWrites());
    } else {
      failCall(callback, ErrorCode.NOT_PRIMARY);
    }
  }

  @Override
  public void read(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    if (!chargeReads(keys.size())) {
      failCall(callback, ErrorCode.OVERLOADED);
    } else if (failingReads || state.mode() == Mode.UNAVAILABLE || state.mode() == Mode.FOLLOWER) {
      failCall(callback, ErrorCode.UNAVAILABLE);
    } else {
      List<@Nullable Answer> answers = new ArrayList<>();
      keys.forEach(key -> answers.add(readRow(key)));
      delayCallback(callback).onSuccess(answers);
    }
  }

  @Override
  public void readOutbox(LogPosition after, int maxRecordCount, Callback<OutboxBatch> callback) {
    if (after.historyId() != state.historyId()) {
      failCall(callback, ErrorCode.HISTORY_MISMATCH);
    } else if (after.position() > state.position()) {
      failCall(callback, ErrorCode.BEHIND);
    } else if (after.position() < getTruncatedThrough()) {
      failCall(callback, ErrorCode.TRUNCATED);
    } else {
      delayCallback(callback)
          .onSuccess(history.readBatch(after.position(), state.position(), maxRecordCount));
    }
  }

  @Override
  public void readFences(List<Key> keys, long after, Callback<Fences> callback) {
    long[] positions = new long[keys.size()];
    for (int index = 0; index < positions.length; index++) {
      CommittedWrite write = history.findLastWrite(keys.get(index), state.position());
      positions[index] = Math.max(after, write == null ? 0 : write.position());
    }
    delayCallback(callback)
        .onSuccess(new Fences(new LogPosition(state.historyId(), state.position()), positions));
  }

  @Override
  public boolean hasOutboxCopy() {
    return group.getModel() == PositionModel.BATCHED;
  }

  @Override
  public void findReplayPosition(Duration age, Callback<LogPosition> callback) {
    delayCallback(callback).onSuccess(new LogPosition(state.historyId(), getTruncatedThrough()));
  }

  @Override
  public void readSlotCounts(Callback<SlotCounts> callback) {
    context.getMetrics().getCounter("slot_count_reads_total").increment();
    if (group.getModel() == PositionModel.UPPER_BOUND) {
      failCall(callback, ErrorCode.UNSUPPORTED);
    } else {
      long[] counts = history.countSlotWrites(state.position());
      delayCallback(callback)
          .onSuccess(new SlotCounts(state.historyId(), state.position(), SlotSet.ALL, counts));
    }
  }

  @Override
  public void readSlotRecords(
      long historyId,
      int slot,
      long afterSequence,
      long throughSequence,
      Callback<List<OutboxRecord>> callback) {
    List<OutboxRecord> records = history.findSlotRecords(slot, afterSequence, throughSequence);
    List<OutboxRecord> lastWrites = SlotRecords.selectLastWrites(records);
    if (group.getModel() == PositionModel.UPPER_BOUND) {
      failCall(callback, ErrorCode.UNSUPPORTED);
    } else if (historyId != state.historyId()) {
      failCall(callback, ErrorCode.HISTORY_MISMATCH);
    } else if (throughSequence > history.countSlotWrites(state.position())[slot]) {
      failCall(callback, ErrorCode.BEHIND);
    } else if (records.size() < throughSequence - afterSequence
        || records.get(0).position() <= getTruncatedThrough()) {
      failCall(callback, ErrorCode.TRUNCATED);
    } else if (!hasOutboxCopy() && !chargeReads(lastWrites.size())) {
      failCall(callback, ErrorCode.OVERLOADED);
    } else {
      delayCallback(callback).onSuccess(lastWrites);
    }
  }

  /** Copies the group's state: at once on the primary, after the injected lag elsewhere. */
  void replicateState() {
    if (isolated) {
      return;
    }
    long updateIndex = ++sentUpdateCount;
    SimulatedHistory newHistory = group.getHistory();
    var newState =
        new DatabaseState(
            isCurrentPrimary() ? Mode.PRIMARY : standbyMode,
            newHistory.getHistoryId(),
            group.getHead().position(),
            group.getPrimaryId());
    if (isCurrentPrimary()) {
      applyUpdate(updateIndex, newHistory, newState);
    }
    context.schedule(
        newState.mode() == Mode.REPLICA ? context.getFaults().replicaLagMillis() * 1_000_000 : 0,
        () -> {
          applyUpdate(updateIndex, newHistory, newState);
          stateListener.run();
        });
  }

  private void applyUpdate(long updateIndex, SimulatedHistory newHistory, DatabaseState newState) {
    if (updateIndex > appliedUpdateCount) {
      appliedUpdateCount = updateIndex;
      history = newHistory;
      state = newState;
    }
  }

  private boolean isCurrentPrimary() {
    return !isolated && context.getNodeId().equals(group.getPrimaryId());
  }

  private long getTruncatedThrough() {
    return Math.min(state.position(), group.getTruncatedThrough());
  }

  private @Nullable Answer readRow(Key key) {
    long head = state.position();
    long upperBound = head + SimulatedDatabaseGroup.MAX_POSITION_LEAD;
    boolean seesUnsequenced =
        group.getModel() != PositionModel.EXACT
            && (isCurrentPrimary()
                || (state.mode() == Mode.REPLICA && context.getRandom().nextBoolean()));
    CommittedWrite write = history.findLastWrite(key, seesUnsequenced ? upperBound : head);
    if (write == null || (write.value() == null && write.position() <= getTruncatedThrough())) {
      return new Answer(state.historyId(), null, Answer.NO_VERSION, getTruncatedThrough(), head);
    }
    long validFrom = group.getModel() == PositionModel.UPPER_BOUND ? head : write.position();
    if (write.position() > head) {
      if (!isCurrentPrimary()) {
        return null;
      }
      validFrom = upperBound;
    }
    long version = write.value() == null ? Answer.NO_VERSION : write.version();
    return new Answer(state.historyId(), write.value(), version, validFrom, head);
  }

  private boolean chargeReads(int readCount) {
    boolean admitted = capacity.tryAcquire(readCount);
    String counterName = admitted ? "database_reads_total" : "over_capacity_reads_total";
    context.getMetrics().getCounter(counterName).add(readCount);
    return admitted;
  }

  private void failCall(Callback<?> callback, ErrorCode code) {
    delayCallback(callback)
        .onFailure(new RequestError(code, "state=" + state, 0, state.primaryId(), null));
  }

  private <T> Callback<T> delayCallback(Callback<T> callback) {
    long delayNanos = latencyNanos.getAsLong();
    return delayNanos == 0
        ? callback
        : Callback.of(
            result -> context.schedule(delayNanos, () -> callback.onSuccess(result)),
            error -> context.schedule(delayNanos, () -> callback.onFailure(error)));
  }
}
