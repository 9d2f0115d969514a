package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges waiting reads into queries, and applies {@link ReadAdmission} to them.
 *
 * <p>The size of a value is unknown until it is read, so each query stops at a byte limit. The
 * reads that it leaves incomplete are deferred: they yield to new reads, and those with the fewest
 * keys run first. Confined to the event loop.
 */
abstract class ReadQueue {
  static final int MAX_KEYS_PER_QUERY = 128;
  private static final int MAX_READ_COUNT = 4096;

  /** The reads that share a connection's next statements. */
  record Query(List<PendingRead> reads, int keyCount, boolean isDeferred) {
    List<Key> listKeys() {
      return reads.stream().flatMap(read -> read.keys().stream()).toList();
    }
  }

  /**
   * A read that a query has left incomplete.
   *
   * @param mustRunAlone whether it was incomplete even as the first read of a deferred query
   */
  private record DeferredRead(PendingRead read, boolean mustRunAlone) {}

  private final NodeContext context;
  private final ReadMergeWindow mergeWindow = new ReadMergeWindow();
  private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
  private final PriorityQueue<DeferredRead> deferredReads =
      new PriorityQueue<>(
          Comparator.<DeferredRead>comparingInt(deferred -> deferred.read.keys().size())
              .thenComparingLong(deferred -> deferred.read.arrivalNanos()));
  private @Nullable Timer mergeTimer;
  private long lastQueryStartNanos;
  private long idleEndNanos;
  private long keyCostNanos = ReadAdmission.TARGET_DELAY_NANOS / MAX_KEYS_PER_QUERY;
  private int waitingKeyCount;
  private int queryCount;
  private int deferredQueryCount;
  private boolean wasLastQueryDeferred;

  ReadQueue(NodeContext context) {
    this.context = context;
  }

  abstract int getMaxQueryCount();

  abstract int getMaxKeysPerQuery();

  /** Runs {@code query}, and later calls {@link #finishQuery}. */
  abstract void runQuery(Query query);

  /** Refuses a new read because the queue is full. */
  abstract void refuseRead(PendingRead read);

  /** Ends a read that has waited too long. A stall causes that too, so it is no overload. */
  abstract void expireRead(PendingRead read);

  final boolean isIdle() {
    return queryCount == 0 && reads.isEmpty() && deferredReads.isEmpty();
  }

  final int getQueryCount() {
    return queryCount;
  }

  final long getKeyCostNanos() {
    return keyCostNanos;
  }

  /** Sets the time that a connection is expected to take per key. */
  final void setKeyCostNanos(long nanos) {
    keyCostNanos = Math.max(1, nanos);
  }

  /** Returns how long no query has started, if all of the queue's connections are in use. */
  final long getStallNanos() {
    return queryCount < getMaxQueryCount()
        ? 0
        : context.getClock().readNanos() - lastQueryStartNanos;
  }

  /** Returns the keys that one connection reads in {@link ReadAdmission#TARGET_DELAY_NANOS}. */
  final long computeKeyCapacity() {
    return Math.ceilDiv(ReadAdmission.TARGET_DELAY_NANOS, keyCostNanos);
  }

  /** Returns whether a new read is refused. A standby keeps no backlog: it has substitutes. */
  boolean isFull(boolean isPrimary) {
    if (reads.size() >= MAX_READ_COUNT) {
      return true;
    } else if (queryCount < getMaxQueryCount()) {
      return false;
    }
    long nowNanos = context.getClock().readNanos();
    // The reads that wait for a silent server expire, so the running queries count too.
    long waitNanos =
        Math.max(getStallNanos(), reads.isEmpty() ? 0 : nowNanos - reads.getFirst().arrivalNanos());
    // The time that a moved read has spent in another queue says nothing about this one.
    return ReadAdmission.isOverloaded(
        Math.min(waitNanos, nowNanos - idleEndNanos),
        waitingKeyCount,
        isPrimary ? queryCount * Math.max(computeKeyCapacity(), getMaxKeysPerQuery()) : 0);
  }

  /** Adds a new read, or refuses it. */
  final void offerRead(PendingRead read) {
    refuseExpiredReads(read.arrivalNanos());
    if (isFull(read.isPrimary())) {
      refuseRead(read);
    } else {
      prepareAddition(read);
      reads.addLast(read);
    }
  }

  /** Adds a read whose query has timed out, ahead of the later reads. */
  final void returnRead(PendingRead read) {
    prepareAddition(read);
    reads.addFirst(read);
  }

  /** Moves the waiting reads that match {@code condition} to {@code target}. */
  final void moveReads(Predicate<PendingRead> condition, ReadQueue target) {
    for (PendingRead read : reads.stream().filter(condition).toList()) {
      waitingKeyCount -= read.keys().size();
      target.prepareAddition(read);
      target.reads.addLast(read);
    }
    reads.removeIf(condition);
  }

  /** Adds a read that a query has left incomplete, or refuses it. */
  final void deferRead(PendingRead read, boolean mustRunAlone) {
    if (deferredReads.size() >= MAX_READ_COUNT) {
      context.execute(() -> refuseDeferredRead(read));
      return;
    }
    if (deferredReads.isEmpty()) {
      context.execute(this::startQueries);
    }
    deferredReads.add(new DeferredRead(read, mustRunAlone));
  }

  final void finishQuery(Query query) {
    queryCount--;
    deferredQueryCount -= query.isDeferred ? 1 : 0;
    if (!query.isDeferred && queryCount == deferredQueryCount) {
      mergeWindow.recordLastQueryEnd(query.reads.size() + reads.size());
    }
    startQueries();
  }

  private void prepareAddition(PendingRead read) {
    if (isIdle()) {
      idleEndNanos = context.getClock().readNanos();
    }
    int previousKeyCount = waitingKeyCount;
    waitingKeyCount += read.keys().size();
    if (reads.isEmpty()
        || reads.size() + 1 == mergeWindow.getExpectedReadCount()
        || (previousKeyCount < ReadMergeWindow.MIN_KEY_COUNT
            && waitingKeyCount >= ReadMergeWindow.MIN_KEY_COUNT)) {
      context.execute(this::startQueries);
    }
  }

  private PendingRead removeFirstRead() {
    PendingRead read = reads.removeFirst();
    waitingKeyCount -= read.keys().size();
    return read;
  }

  private void startQueries() {
    long nowNanos = context.getClock().readNanos();
    refuseExpiredReads(nowNanos);
    refuseExpiredDeferredReads(nowNanos);
    while (queryCount < getMaxQueryCount()) {
      if (canStartDeferredQuery()) {
        startDeferredQuery();
      } else if (!reads.isEmpty() && !delayFirstQuery()) {
        startFirstQuery();
      } else {
        return;
      }
    }
  }

  /** Returns whether the waiting reads are left to a later call of {@link #startQueries}. */
  private boolean delayFirstQuery() {
    long delayNanos =
        mergeWindow.computeDelayNanos(
            context.getClock().readNanos(), reads.size(), waitingKeyCount);
    if (delayNanos == 0) {
      return false;
    }
    if (mergeTimer == null) {
      mergeTimer =
          context.schedule(
              delayNanos,
              () -> {
                mergeTimer = null;
                startQueries();
              });
    }
    return true;
  }

  private void refuseExpiredReads(long nowNanos) {
    while (!reads.isEmpty()
        && ReadAdmission.isExpired(nowNanos - reads.getFirst().arrivalNanos())) {
      expireRead(removeFirstRead());
    }
  }

  private void refuseExpiredDeferredReads(long nowNanos) {
    Predicate<DeferredRead> isExpired =
        deferred -> ReadAdmission.isExpired(nowNanos - deferred.read.arrivalNanos());
    List<DeferredRead> expiredReads = deferredReads.stream().filter(isExpired).toList();
    deferredReads.removeIf(isExpired);
    expiredReads.forEach(deferred -> refuseDeferredRead(deferred.read));
  }

  /** {@code OVERLOADED} would make the client refuse its reads of small rows too. */
  private static void refuseDeferredRead(PendingRead read) {
    read.failOrDecline(ErrorCode.UNAVAILABLE, "too many reads of large values await PostgreSQL");
  }

  /**
   * One query yields large values about as fast as a client's event loop consumes them. More would
   * fill the socket buffers ahead of that client's small replies.
   */
  private boolean canStartDeferredQuery() {
    return !deferredReads.isEmpty()
        && deferredQueryCount == 0
        && (reads.isEmpty() || !wasLastQueryDeferred);
  }

  private void startFirstQuery() {
    var merged = new ArrayList<PendingRead>();
    int maxKeyCount = getMaxKeysPerQuery();
    int keyCount = 0;
    while (!reads.isEmpty() && keyCount < maxKeyCount) {
      merged.add(removeFirstRead());
      keyCount += merged.getLast().keys().size();
    }
    mergeWindow.recordQueryStart(context.getClock().readNanos());
    if (mergeTimer != null) {
      mergeTimer.cancel();
      mergeTimer = null;
    }
    merged.sort(Comparator.comparingInt(read -> read.keys().size()));
    startQuery(new Query(merged, keyCount, /* isDeferred= */ false));
  }

  private void startDeferredQuery() {
    DeferredRead first = deferredReads.remove();
    var merged = new ArrayList<>(List.of(first.read));
    int keyCount = first.read.keys().size();
    while (!first.mustRunAlone && !deferredReads.isEmpty() && keyCount < getMaxKeysPerQuery()) {
      merged.add(deferredReads.remove().read);
      keyCount += merged.getLast().keys().size();
    }
    startQuery(new Query(merged, keyCount, /* isDeferred= */ true));
  }

  private void startQuery(Query query) {
    queryCount++;
    deferredQueryCount += query.isDeferred ? 1 : 0;
    wasLastQueryDeferred = query.isDeferred;
    lastQueryStartNanos = context.getClock().readNanos();
    runQuery(query);
  }
}
