package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads several keys and delivers their outcomes together. An answer can expire while a slower key
 * is awaited, so all are checked again at the end, and expired ones are read again.
 *
 * <p>Used by one thread at a time: the reads of a round are submitted together.
 */
final class BatchRead extends DeadlineQueue.Entry {
  private static final int KEYS_PER_PREFETCH = 32;

  private final Reader reader;
  private final Clock clock;
  private final SessionState session;
  private final List<Key> keys;
  private final ReadRequirement requirement;
  private final Consumer<List<ReadOutcome>> callback;
  private final @Nullable DelayListener delayListener;
  private final long startedAtNanos;

  // An element is null while its key needs a read.
  private final ReadOutcome[] outcomes;
  private int pendingCount;
  private boolean scheduled;
  private boolean delayed;
  private boolean hasHistoryChanged;

  BatchRead(
      Reader reader,
      Clock clock,
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      @Nullable DelayListener delayListener,
      Consumer<List<ReadOutcome>> callback) {
    this.reader = reader;
    this.clock = clock;
    this.session = session;
    this.keys = keys;
    this.requirement = requirement;
    this.delayListener = delayListener;
    this.callback = callback;
    this.startedAtNanos = clock.readNanos();
    this.outcomes = new ReadOutcome[keys.size()];
  }

  void start() {
    long wallMillis = clock.readWallMillis();
    for (int index = 0; index < outcomes.length; index++) {
      if (index % KEYS_PER_PREFETCH == 0) {
        reader.nearCache.prefetcher.prefetchKeys(
            session, keys.subList(index, Math.min(keys.size(), index + KEYS_PER_PREFETCH)));
      }
      FreshAnswer fresh =
          reader.findNearAnswer(session, keys.get(index), requirement, startedAtNanos, wallMillis);
      if (fresh != null) {
        outcomes[index] = new ReadOutcome(fresh, null);
      }
    }
    runRound();
  }

  @Override
  protected void onDeadline() {
    delayed = true;
    reportDelay(0, outcomes.length);
  }

  private void reportDelay(int startIndex, int endIndex) {
    Objects.requireNonNull(delayListener)
        .onDelay(Arrays.asList(outcomes).subList(startIndex, endIndex), startIndex);
  }

  /** Reads the keys that have no valid outcome, or delivers the outcomes if there is none. */
  private void runRound() {
    long nowNanos = clock.readNanos();
    long nowWallMillis = clock.readWallMillis();
    var reads = new ArrayList<Operation>();
    for (int index = 0; index < outcomes.length; index++) {
      if (outcomes[index] == null || !tryRenewOutcome(index, nowNanos, nowWallMillis)) {
        reads.add(
            reader.createRead(
                session, keys.get(index), requirement, startedAtNanos, new Element(index)));
      }
    }
    pendingCount = reads.size();
    if (reads.isEmpty()) {
      if (scheduled) {
        reader.scheduler.deadlines.cancel(this);
      }
      callback.accept(Arrays.asList(outcomes));
    } else {
      reader.scheduler.queue.submit(reads);
    }
  }

  private boolean tryRenewOutcome(int index, long nowNanos, long nowWallMillis) {
    FreshAnswer accepted = outcomes[index].freshAnswer();
    if (accepted == null) {
      return true;
    }
    FreshAnswer renewed = reader.rule.recheckStaleness(accepted, nowNanos, nowWallMillis);
    if (renewed == null) {
      reader.counters.expiredBatchAnswers.increment();
      return false;
    }
    outcomes[index] = new ReadOutcome(renewed, null);
    return true;
  }

  /**
   * Fails every key at once. The session may have discarded its lost floors, so the error must not
   * wait for a slow key: the caller could leave meanwhile, and make its next call.
   */
  private void failKeys(HistoryChangedException change) {
    if (!hasHistoryChanged) {
      hasHistoryChanged = true;
      Arrays.fill(outcomes, new ReadOutcome(null, change));
      runRound();
    }
  }

  private void setOutcome(int index, ReadOutcome outcome) {
    if (hasHistoryChanged) {
      return;
    }
    outcomes[index] = outcome;
    if (--pendingCount == 0) {
      runRound();
    } else if (delayed) {
      reportDelay(index, index + 1);
    }
  }

  private final class Element implements ReadCallback {
    private final int index;

    Element(int index) {
      this.index = index;
    }

    @Override
    public void onStart() {
      if (!scheduled && delayListener != null) {
        scheduled = true;
        reader.scheduler.deadlines.schedule(BatchRead.this, delayListener.getDelayedAtNanos());
      }
    }

    @Override
    public boolean isAwaited() {
      return !hasHistoryChanged;
    }

    @Override
    public void onAnswer(FreshAnswer answer) {
      setOutcome(index, new ReadOutcome(answer, null));
    }

    @Override
    public void onFailure(FenceCacheException error) {
      if (error instanceof HistoryChangedException change) {
        failKeys(change);
      } else {
        setOutcome(index, new ReadOutcome(null, error));
      }
    }
  }
}
