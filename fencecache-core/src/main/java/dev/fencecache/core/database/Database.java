package dev.fencecache.core.database;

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
import dev.fencecache.core.data.TransactionRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contract between an origin and one database instance.
 *
 * <p>Methods are called on the origin's event loop and never block. Callbacks and the listener run
 * on that loop, possibly before the call returns. Nothing is released before it is durable.
 */
public interface Database {
  DatabaseState getState();

  /**
   * Returns the lineage of the history of {@link #getState}; it is used only on the primary. An
   * instance that may lack a position that was handed out must start a new history. That history
   * gives no version of a lost write to another write.
   */
  default Lineage getLineage() {
    return Lineage.of(getState().historyId());
  }

  /** Registers the listener that runs after {@link #getState} changes. Calls can be coalesced. */
  void setStateListener(Runnable listener);

  /** Hints that a read waits for a later position. It applies until the position changes. */
  default void refreshState() {}

  /**
   * Commits rows, versions and outbox records in one durable transaction.
   *
   * <p>A repeated request id yields the first receipt or conflict if the writes are identical, and
   * {@link ErrorCode#INVALID_REQUEST} otherwise. The comparison must be collision resistant,
   * because the origin signs the request's keys and values on the strength of the receipt. An
   * unknown id is subject to the {@link dev.fencecache.core.data.CommitRefusals}.
   */
  void commit(TransactionRequest transaction, Callback<Receipt> callback);

  /**
   * Yields {@code count} permits with rising numbers. Each is drawn after this call, so it exceeds
   * every permit and edit number from before it. A write without a permit gets an edit number above
   * every permit that was drawn before it is applied.
   */
  void drawPermits(int count, Callback<List<Permit>> callback);

  /** Returns whether this and every later primary enforces an attempt's {@code predecessorId}. */
  default boolean canOrderCommits() {
    return false;
  }

  /**
   * Yields a position at or after that of every write committed before the call. Linearizable: a
   * deposed primary fails. Repeated probes reach every position that was handed out, even when no
   * one writes.
   */
  void probe(Callback<LogPosition> callback);

  /**
   * Yields an answer per key, in order, at a cost of one read each. A null element means that this
   * instance cannot answer for the key and the primary must be asked.
   */
  void read(List<Key> keys, Callback<List<@Nullable Answer>> callback);

  /**
   * Like {@link #read}, for keys that are read ahead of their readers. It delays no other read and
   * records no write, so even the primary can yield null.
   */
  default void readInBackground(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    read(keys, callback);
  }

  /** Returns whether the value of every row outside the reserved prefix is a JSON text. */
  default boolean hasJsonValues() {
    return false;
  }

  /** Returns the error of a read that is known to fail, so that it uses no capacity, or null. */
  default @Nullable RequestError findRefusal(List<Key> keys) {
    return null;
  }

  /**
   * Yields the batch that follows {@code after}, without waiting for new commits and free of
   * charge. Fails with {@link ErrorCode#TRUNCATED} or {@link ErrorCode#HISTORY_MISMATCH}, and with
   * {@link ErrorCode#BEHIND} if the instance has not reached {@code after}.
   *
   * @param maxRecordCount exceeded only to complete the batch's first position that has records
   */
  void readOutbox(LogPosition after, int maxRecordCount, Callback<OutboxBatch> callback);

  /**
   * Yields the fences of {@code keys} as far as the outbox is complete, free of charge. The search
   * need not go back beyond {@code after}.
   */
  void readFences(List<Key> keys, long after, Callback<Fences> callback);

  /**
   * Returns whether the outbox is a copy in the origin's memory. Its records then cost no database
   * read, and the database can have writers that send no deletes.
   */
  default boolean hasOutboxCopy() {
    return false;
  }

  /**
   * Yields the position of about {@code age} ago, or the oldest one that {@link #readOutbox}
   * accepts if that is later.
   */
  void findReplayPosition(Duration age, Callback<LogPosition> callback);

  /**
   * Yields the write count of every slot. Free of charge up to ten times a second. Fails with
   * {@link ErrorCode#UNSUPPORTED} if writes are unnumbered.
   */
  void readSlotCounts(Callback<SlotCounts> callback);

  /**
   * Yields the last record of each key among those of {@code slot} whose sequence is in {@code
   * (afterSequence, throughSequence]}, at a cost of one read each unless {@link #hasOutboxCopy}.
   * Fails like {@link #readOutbox} and {@link #readSlotCounts}.
   */
  void readSlotRecords(
      long historyId,
      int slot,
      long afterSequence,
      long throughSequence,
      Callback<List<OutboxRecord>> callback);
}
