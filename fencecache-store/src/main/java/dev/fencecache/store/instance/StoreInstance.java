package dev.fencecache.store.instance;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.database.AbstractDatabase;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.state.Snapshot;
import dev.fencecache.store.state.StoreState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read side of the database contract, shared by group members and replicas. It enforces the
 * read capacity. Confined to the event loop.
 */
public abstract class StoreInstance extends AbstractDatabase {
  private StoreState storeState = new StoreState();
  private volatile long loadingBytes;
  private long maxMemoryBytes = Long.MAX_VALUE;
  private long snapshotShareBytes;

  protected StoreInstance(NodeContext context, StoreSettings settings) {
    super(context, settings.readsPerSecond(), settings.outboxRetention());
  }

  /** Exports the size of the data. */
  public final void registerGauges(Metrics metrics) {
    metrics.registerGauge("store_rows", () -> (double) storeState.getRowCount());
    metrics.registerGauge("store_bytes", () -> (double) getByteCount());
  }

  /** Returns the approximate size of a snapshot. */
  public final long getByteCount() {
    return storeState.getByteCount();
  }

  /** Returns the approximate heap space of the data and the backlog. */
  public final long estimateMemoryBytes() {
    return storeState.estimateMemoryBytes() + loadingBytes + getBacklogBytes();
  }

  /**
   * Limits the heap space of open snapshots.
   *
   * @param maxMemoryBytes they may grow until {@link #estimateMemoryBytes} reaches this
   * @param snapshotShareBytes what the local snapshot, and all transfers together, may always take
   */
  public final void setMemoryLimits(long maxMemoryBytes, long snapshotShareBytes) {
    this.maxMemoryBytes = maxMemoryBytes;
    this.snapshotShareBytes = snapshotShareBytes;
  }

  public final long getSnapshotShareBytes() {
    return snapshotShareBytes;
  }

  /** Returns the heap space that snapshots may still take, which is negative above the limit. */
  public final long estimateSpareMemoryBytes() {
    return maxMemoryBytes - estimateMemoryBytes();
  }

  /** Returns whether less than one share of the memory for snapshots is left. */
  public final boolean isMemoryLow() {
    return estimateSpareMemoryBytes() < snapshotShareBytes;
  }

  /** Takes {@code byteCount} out of the spare memory, unless there is less. */
  public final boolean tryReserveMemory(long byteCount) {
    if (estimateSpareMemoryBytes() < byteCount) {
      return false;
    }
    maxMemoryBytes -= byteCount;
    return true;
  }

  /** Undoes {@link #tryReserveMemory}. */
  public final void releaseMemory(long byteCount) {
    maxMemoryBytes += byteCount;
  }

  /** Returns the part of {@link #estimateMemoryBytes} that does not vary with the write rate. */
  public final long estimateSteadyBytes() {
    return storeState.estimateRowMemoryBytes() + loadingBytes + getBacklogBytes();
  }

  /** Sets the heap space of a state that is being loaded to replace the data. Thread-safe. */
  public final void setLoadingBytes(long byteCount) {
    loadingBytes = byteCount;
  }

  /** Captures the data as of the last applied entry. */
  public final Snapshot openSnapshot(boolean includeRequestIds) {
    return storeState.openSnapshot(includeRequestIds);
  }

  @Override
  public final void read(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    if (checkAvailable(callback) && chargeReads(keys.size(), callback)) {
      List<@Nullable Answer> answers = new ArrayList<>(keys.size());
      long valueBytes = 0;
      for (Key key : keys) {
        Answer answer = storeState.readRow(key);
        valueBytes += answer.value() == null ? 0 : answer.value().length;
        if (valueBytes > ReadLimit.MAX_VALUE_BYTES) {
          callback.onFailure(ReadLimit.ERROR);
          return;
        }
        answers.add(answer);
      }
      callback.onSuccess(answers);
    }
  }

  @Override
  public final Lineage getLineage() {
    return storeState.getLineage();
  }

  /** Returns the size of the entries that are kept for replicas. */
  protected abstract long getBacklogBytes();

  protected final StoreState getStoreState() {
    return storeState;
  }

  /** Replaces all data. The caller must then call {@link #publishState}. */
  protected final void replaceStoreState(StoreState replacement) {
    storeState = replacement;
    loadingBytes = 0;
    clearOutboxSamples();
  }

  @Override
  protected final long getHistoryId() {
    return storeState.getHistoryId();
  }

  @Override
  protected final long getPosition() {
    return storeState.getPosition();
  }

  @Override
  protected final Outbox getOutbox() {
    return storeState.getOutbox();
  }
}
