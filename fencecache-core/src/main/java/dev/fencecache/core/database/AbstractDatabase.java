package dev.fencecache.core.database;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the contract that every database serves from memory: its state, the read capacity and
 * the outbox. Confined to the event loop.
 */
public abstract class AbstractDatabase implements Database {
  private static final double BURST_SECONDS = 0.1;
  private static final int SLOT_COUNT_READS_PER_SECOND = 10;

  private final TokenBucket readCapacity;
  private final TokenBucket slotCountCapacity;
  private final PositionTimeline timeline;
  private final Counter readCount;
  private final Counter overCapacityReadCount;
  private DatabaseState state =
      new DatabaseState(Mode.UNAVAILABLE, LogPosition.NO_HISTORY, 0, null);
  private Runnable stateListener = () -> {};
  private @Nullable SlotCounts lastSlotCounts;

  protected AbstractDatabase(NodeContext context, double readsPerSecond, Duration outboxRetention) {
    readCapacity =
        new TokenBucket(
            context.getClock(), readsPerSecond, Math.max(1, readsPerSecond * BURST_SECONDS));
    slotCountCapacity = new TokenBucket(context.getClock(), SLOT_COUNT_READS_PER_SECOND, 2);
    timeline = new PositionTimeline(context.getClock(), outboxRetention);
    readCount = context.getMetrics().getCounter("database_reads_total");
    overCapacityReadCount = context.getMetrics().getCounter("over_capacity_reads_total");
  }

  @Override
  public final DatabaseState getState() {
    return state;
  }

  @Override
  public final void setStateListener(Runnable listener) {
    stateListener = listener;
  }

  @Override
  public void readOutbox(LogPosition after, int maxRecordCount, Callback<OutboxBatch> callback) {
    if (!checkHistory(after.historyId(), callback)) {
      return;
    }
    long position = after.position();
    if (position > getOutboxPosition()) {
      callback.onFailure(createError(ErrorCode.BEHIND, "position=" + position + " is not reached"));
    } else if (position < getOutbox().getTruncatedThrough()) {
      callback.onFailure(
          createError(ErrorCode.TRUNCATED, "the outbox is truncated past position=" + position));
    } else {
      List<OutboxRecord> records = getOutbox().readRecords(position, maxRecordCount);
      long completeThrough =
          records.isEmpty() ? getOutboxPosition() : records.get(records.size() - 1).position();
      callback.onSuccess(new OutboxBatch(after.historyId(), position, completeThrough, records));
    }
  }

  @Override
  public final void readFences(List<Key> keys, long after, Callback<Fences> callback) {
    if (checkOutboxAvailable(callback)) {
      long[] positions =
          keys.stream().mapToLong(key -> getOutbox().findFence(key, after)).toArray();
      callback.onSuccess(
          new Fences(new LogPosition(getHistoryId(), getOutboxPosition()), positions));
    }
  }

  @Override
  public final void findReplayPosition(Duration age, Callback<LogPosition> callback) {
    if (checkOutboxAvailable(callback)) {
      callback.onSuccess(new LogPosition(getHistoryId(), findRetainedPosition(age)));
    }
  }

  /** Calls above ten a second get the previous result, which is older but equally valid. */
  @Override
  public final void readSlotCounts(Callback<SlotCounts> callback) {
    if (!checkOutboxAvailable(callback)) {
      return;
    }
    if (slotCountCapacity.tryAcquire(1) || lastSlotCounts == null) {
      lastSlotCounts =
          new SlotCounts(
              getHistoryId(), getOutboxPosition(), SlotSet.ALL, getOutbox().copySlotCounts());
    }
    callback.onSuccess(lastSlotCounts);
  }

  @Override
  public final void readSlotRecords(
      long historyId,
      int slot,
      long afterSequence,
      long throughSequence,
      Callback<List<OutboxRecord>> callback) {
    if (!checkHistory(historyId, callback)) {
      return;
    }
    if (slot < 0
        || slot >= Key.SLOT_COUNT
        || afterSequence < 0
        || afterSequence > throughSequence) {
      callback.onFailure(
          createError(
              ErrorCode.INVALID_REQUEST,
              "slot=%d, after_sequence=%d, through_sequence=%d is not a valid range"
                  .formatted(slot, afterSequence, throughSequence)));
    } else if (throughSequence > getOutbox().getSlotCount(slot)) {
      callback.onFailure(
          createError(ErrorCode.BEHIND, "through_sequence=" + throughSequence + " is not reached"));
    } else {
      var records = getOutbox().readSlotRecords(slot, afterSequence, throughSequence);
      if (records == null) {
        callback.onFailure(
            createError(
                ErrorCode.TRUNCATED,
                "the outbox is truncated past after_sequence=" + afterSequence));
      } else {
        List<OutboxRecord> lastWrites = SlotRecords.selectLastWrites(records);
        if (hasOutboxCopy() || chargeReads(lastWrites.size(), callback)) {
          callback.onSuccess(lastWrites);
        }
      }
    }
  }

  protected abstract long getHistoryId();

  protected abstract long getPosition();

  protected abstract Outbox getOutbox();

  /** Returns the position through which {@link #getOutbox} is complete. */
  protected long getOutboxPosition() {
    return getPosition();
  }

  /** Returns whether the outbox may be read, and otherwise fails {@code callback}. */
  protected boolean checkOutboxAvailable(Callback<?> callback) {
    return checkAvailable(callback);
  }

  /** Forgets the positions and counts that were sampled from an outbox that has been replaced. */
  protected final void clearOutboxSamples() {
    lastSlotCounts = null;
    timeline.clear();
  }

  /** Publishes the current position with {@code mode}, and notifies the listener of a change. */
  protected final void publishState(Mode mode, @Nullable String primaryId) {
    long historyId = getHistoryId();
    var next =
        new DatabaseState(
            historyId == LogPosition.NO_HISTORY ? Mode.UNAVAILABLE : mode,
            historyId,
            getPosition(),
            primaryId);
    if (!next.equals(state)) {
      state = next;
      timeline.recordPosition(next.position());
      stateListener.run();
    }
  }

  /** Returns the position of about {@code age} ago, or the start of the outbox if that is later. */
  protected final long findRetainedPosition(Duration age) {
    return Math.max(timeline.findPosition(age), getOutbox().getTruncatedThrough());
  }

  /** Returns an error that carries the routing hints. */
  protected final RequestError createError(ErrorCode code, String detail) {
    LogPosition sourcePosition =
        state.historyId() == LogPosition.NO_HISTORY
            ? null
            : new LogPosition(state.historyId(), state.position());
    return new RequestError(code, detail, 0, state.primaryId(), sourcePosition);
  }

  protected final RequestError createNotPrimaryError() {
    return createError(ErrorCode.NOT_PRIMARY, "this instance has mode=" + state.mode());
  }

  protected final boolean checkAvailable(Callback<?> callback) {
    if (state.mode() == Mode.UNAVAILABLE) {
      callback.onFailure(
          createError(
              ErrorCode.UNAVAILABLE, "the instance is starting, catching up or has no leader"));
      return false;
    }
    return true;
  }

  private boolean checkHistory(long historyId, Callback<?> callback) {
    if (!checkOutboxAvailable(callback)) {
      return false;
    }
    if (historyId != getHistoryId()) {
      callback.onFailure(
          createError(
              ErrorCode.HISTORY_MISMATCH,
              "history_id=" + historyId + " is not the current history"));
      return false;
    }
    return true;
  }

  protected final boolean chargeReads(long count, Callback<?> callback) {
    if (!readCapacity.tryAcquire((double) count)) {
      overCapacityReadCount.add(count);
      callback.onFailure(
          createError(ErrorCode.OVERLOADED, "read_count=" + count + " exceeds the read capacity"));
      return false;
    }
    readCount.add(count);
    return true;
  }
}
