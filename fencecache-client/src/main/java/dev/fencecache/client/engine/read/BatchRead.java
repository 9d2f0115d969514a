package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.EngineComponents;
import dev.fencecache.client.engine.freshness.FreshnessRule;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads several keys and delivers their outcomes together. An answer can expire while a slower key
 * is awaited, so all are checked again at the end, and expired ones are read again.
 *
 * <p>Used by one thread at a time: the reads of a round are submitted together.
 */
public final class BatchRead {
  private static final int KEYS_PER_PREFETCH = 32;

  private final EngineComponents engine;
  private final SessionState session;
  private final List<Key> keys;
  private final ReadRequirement requirement;
  private final Consumer<List<ReadOutcome>> callback;
  private final long startedAtNanos;

  // An element is null while its key needs a read.
  private final ReadOutcome[] outcomes;
  private int pendingCount;

  public BatchRead(
      EngineComponents engine,
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Consumer<List<ReadOutcome>> callback) {
    this.engine = engine;
    this.session = session;
    this.keys = keys;
    this.requirement = requirement;
    this.callback = callback;
    this.startedAtNanos = engine.clock.readNanos();
    this.outcomes = new ReadOutcome[keys.size()];
  }

  public void start() {
    long wallMillis = engine.clock.readWallMillis();
    for (int index = 0; index < outcomes.length; index++) {
      if (index % KEYS_PER_PREFETCH == 0) {
        engine.nearCache.prefetcher.prefetchKeys(
            session, keys.subList(index, Math.min(keys.size(), index + KEYS_PER_PREFETCH)));
      }
      Key key = keys.get(index);
      Answer answer = engine.findNearAnswer(key, requirement, startedAtNanos);
      long ageNanos =
          answer == null
              ? FreshnessRule.REJECTED
              : engine.acceptNearAnswer(
                  session, key, answer, requirement, startedAtNanos, wallMillis);
      if (ageNanos != FreshnessRule.REJECTED) {
        outcomes[index] = new ReadOutcome(answer, ageNanos, null);
      }
    }
    runRound();
  }

  /** Reads the keys that have no valid outcome, or delivers the outcomes if there is none. */
  private void runRound() {
    long nowNanos = engine.clock.readNanos();
    long nowWallMillis = engine.clock.readWallMillis();
    Operation reads = null;
    for (int index = outcomes.length - 1; index >= 0; index--) {
      if (outcomes[index] == null || !tryRenewOutcome(index, nowNanos, nowWallMillis)) {
        Operation read =
            engine.createRead(
                session, keys.get(index), requirement, startedAtNanos, new Element(index));
        read.next = reads;
        reads = read;
        pendingCount++;
      }
    }
    if (reads == null) {
      callback.accept(Arrays.asList(outcomes));
    } else {
      engine.readQueue.submit(reads);
    }
  }

  private boolean tryRenewOutcome(int index, long nowNanos, long nowWallMillis) {
    Answer answer = outcomes[index].answer();
    if (answer == null) {
      return true;
    }
    long ageNanos = engine.rule.recheckStaleness(answer, nowNanos, nowWallMillis);
    if (ageNanos == FreshnessRule.REJECTED) {
      engine.context.getMetrics().getCounter("expired_batch_answers_total").increment();
      return false;
    }
    outcomes[index] = new ReadOutcome(answer, ageNanos, null);
    return true;
  }

  private void setOutcome(int index, ReadOutcome outcome) {
    outcomes[index] = outcome;
    if (--pendingCount == 0) {
      runRound();
    }
  }

  private final class Element implements ReadCallback {
    private final int index;

    Element(int index) {
      this.index = index;
    }

    @Override
    public void onAnswer(Answer answer, long ageNanos) {
      setOutcome(index, new ReadOutcome(answer, ageNanos, null));
    }

    @Override
    public void onFailure(FenceCacheException error) {
      setOutcome(index, new ReadOutcome(null, 0, error));
    }
  }
}
