package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.postgres.BatchLog.SequencedWrite;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Refused;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.Unsequenced;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Definition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges concurrent reads into queries, and releases each answer once its writes have a position,
 * which also means that they are durable.
 *
 * <p>Reads share one queue, whose statements time out quickly. The reads of a table or view that is
 * locked or slow then move to a queue of their own, until that is empty. Background batches have
 * another queue, because each takes as long as ten misses.
 *
 * <p>The size of a value is unknown until it is read, so each query stops at a byte limit. The
 * reads that it leaves incomplete are deferred: they yield to new reads, and those with the fewest
 * keys run first. Confined to the event loop.
 */
final class RowReader {
  private static final int MAX_KEYS_PER_QUERY = 128;
  private static final int SHARED_QUERY_COUNT = 4;
  private static final int BACKGROUND_QUERY_COUNT = 3;

  /**
   * A query costs as much as about this many further keys. Fewer keys wait for the running queries,
   * and after a query of several reads for as long again as it took. The wait ends {@link
   * #MAX_MERGE_DELAY} after that query's start. A single caller never waits.
   */
  private static final int MIN_CONCURRENT_KEY_COUNT = 16;

  private static final Duration MAX_MERGE_DELAY = Duration.ofMillis(2);
  private static final int SHARED_CAPACITY = 4096;
  private static final long MAX_FIRST_QUERY_BYTES = Limits.MAX_VALUE_BYTES;

  /** The event loop signs and encodes a query's values without a pause. */
  private static final long MAX_MERGED_QUERY_BYTES = 4L * Limits.MAX_VALUE_BYTES;

  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(2);

  /** Limits the values that have been read and wait for a round. */
  private static final long MAX_UNSETTLED_BYTES = 64L * 1024 * 1024;

  private record Read(
      List<Key> keys,
      boolean isPrimary,
      boolean isBackground,
      boolean isRetry,
      Callback<List<@Nullable Answer>> callback) {
    void fail(ErrorCode code, String detail) {
      callback.onFailure(RequestError.of(code, detail));
    }

    void failOrDecline(String detail) {
      if (isPrimary) {
        fail(ErrorCode.UNAVAILABLE, detail);
      } else {
        decline();
      }
    }

    /** Sends the reader of a standby to the primary. */
    void decline() {
      callback.onSuccess(Collections.nCopies(keys.size(), null));
    }
  }

  /**
   * A read that a query has left incomplete.
   *
   * @param mustRunAlone whether it was incomplete even as the first read of a deferred query
   */
  private record DeferredRead(Read read, long deadlineNanos, boolean mustRunAlone) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final ListingMaintainer listingMaintainer;
  private final BypassQueue bypassQueue;
  private final CatalogCache catalogCache;
  private final ReadQueue sharedQueue;
  private final ReadQueue backgroundQueue;
  private final RowQuery isolatedQuery;
  private final RecentRefusals refusals;
  private final Map<String, ReadQueue> isolatedQueuesByPrefix = new HashMap<>();
  private long unsettledBytes;

  RowReader(
      NodeContext context,
      SqlExecutor executor,
      Sequencer sequencer,
      ListingMaintainer listingMaintainer,
      CatalogCache catalogCache) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
    this.listingMaintainer = listingMaintainer;
    this.catalogCache = catalogCache;
    bypassQueue = new BypassQueue(context.getClock(), executor);
    refusals = new RecentRefusals(context.getClock());
    var sharedQuery = new RowQuery(catalogCache, Duration.ofMillis(2), Duration.ofSeconds(1));
    sharedQueue = new ReadQueue(sharedQuery, SHARED_QUERY_COUNT, SHARED_CAPACITY);
    backgroundQueue = new ReadQueue(sharedQuery, BACKGROUND_QUERY_COUNT, SHARED_CAPACITY);
    isolatedQuery =
        new RowQuery(
            catalogCache, Duration.ofSeconds(1), Duration.ofSeconds(10), /* isIsolated= */ true);
  }

  void readRows(
      List<Key> keys,
      boolean isPrimary,
      boolean isBackground,
      Callback<List<@Nullable Answer>> callback) {
    enqueueRead(new Read(keys, isPrimary, isBackground, /* isRetry= */ false, callback));
  }

  /** Returns the error of a read that would fail at once, or null. */
  @Nullable RequestError findRefusal(List<Key> keys) {
    if (refusals.isEmpty() && isolatedQueuesByPrefix.isEmpty()) {
      return null;
    }
    for (Key key : keys) {
      Definition definition = catalogCache.getCatalog().findDefinition(key);
      if (definition != null) {
        ReadQueue queue = isolatedQueuesByPrefix.get(definition.keyPrefix());
        RequestError error =
            queue != null && queue.isFull()
                ? RequestError.of(ErrorCode.UNAVAILABLE, describeFullQueue(definition))
                : refusals.findRefusal(definition.keyPrefix());
        if (error != null) {
          countEvent("postgres_failed_reads_total", definition);
          return error;
        }
      }
    }
    return null;
  }

  private static String describeFullQueue(Definition definition) {
    return definition.describeName() + " is locked or slow";
  }

  private void updateRefusals(Map<Key, Result> results) {
    results.forEach(
        (key, result) -> {
          if (result instanceof Refused(Definition definition, ErrorCode code, String detail)
              && definition != null
              && code == ErrorCode.NOT_SERVED) {
            refusals.addRefusal(definition.keyPrefix(), RequestError.of(code, detail));
          } else if (!refusals.isEmpty()) {
            Definition served = catalogCache.getCatalog().findDefinition(key);
            if (served != null) {
              refusals.removeRefusal(served.keyPrefix());
            }
          }
        });
  }

  private void enqueueRead(Read read) {
    for (Key key : read.keys) {
      Definition definition = catalogCache.getCatalog().findDefinition(key);
      countEvent("postgres_reads_total", definition);
      if (definition != null && isolatedQueuesByPrefix.containsKey(definition.keyPrefix())) {
        isolateRead(read, definition);
        return;
      }
    }
    // A client's background read has one key, and readers can wait on its lease.
    ReadQueue queue = read.isBackground && read.keys.size() > 1 ? backgroundQueue : sharedQueue;
    if (!queue.isFull()) {
      queue.addRead(read);
    } else {
      read.fail(ErrorCode.OVERLOADED, "read_count=" + SHARED_CAPACITY + " reads await PostgreSQL");
    }
  }

  private void isolateRead(Read read, Definition definition) {
    ReadQueue queue =
        isolatedQueuesByPrefix.computeIfAbsent(
            definition
                .keyPrefix(), // On a standby, one waiting read suffices to notice the end of the
            // lock.
            _ -> new ReadQueue(isolatedQuery, 1, read.isPrimary ? MAX_KEYS_PER_QUERY : 0));
    if (!queue.isFull()) {
      queue.addRead(read);
    } else {
      failBlockedRead(read, new Blocked(definition, describeFullQueue(definition)));
    }
  }

  private void failBlockedRead(Read read, Blocked blocked) {
    countEvent("postgres_failed_reads_total", blocked.definition());
    read.failOrDecline(blocked.detail());
  }

  private void handleResults(ReadQueue queue, Read read, List<Result> results) {
    for (Result result : results) {
      if (result instanceof Blocked blocked) {
        if (queue == sharedQueue || queue == backgroundQueue) {
          isolateRead(read, blocked.definition());
        } else {
          failBlockedRead(read, blocked);
        }
        return;
      }
    }
    if (read.isPrimary
        && !read.isBackground
        && results.stream().anyMatch(Behind.class::isInstance)) {
      bypassListings(read, results);
    } else if (read.isPrimary) {
      awaitPositions(read, results);
    } else {
      // A standby can show a write long before the primary does, so its position has no bound.
      // It can also lack a table that the primary has.
      var answers = new ArrayList<@Nullable Answer>();
      results.forEach(
          result -> answers.add(result instanceof Sequenced(Answer answer) ? answer : null));
      read.callback.onSuccess(answers);
    }
  }

  private void bypassListings(Read read, List<Result> results) {
    var prefixes = new HashSet<String>();
    for (Result result : results) {
      if (result instanceof Behind target) {
        prefixes.add(target.view().keyPrefix());
        countEvent("postgres_listing_bypasses_total", target.view());
      }
    }
    bypassQueue.completeResults(
        results,
        completed -> {
          for (Result result : completed) {
            if (result instanceof Blocked blocked) {
              failBlockedRead(read, blocked);
              return;
            }
          }
          listingMaintainer.awaitListings(
              prefixes::contains,
              () -> completePrimaryRead(read, completed),
              detail -> read.fail(ErrorCode.UNAVAILABLE, detail));
        });
  }

  private void awaitPositions(Read read, List<Result> results) {
    BooleanSupplier isSettled = () -> results.stream().allMatch(this::isSettled);
    long byteCount = countValueBytes(results);
    if (unsettledBytes + byteCount > MAX_UNSETTLED_BYTES && !isSettled.getAsBoolean()) {
      read.fail(ErrorCode.OVERLOADED, "value_bytes=" + unsettledBytes + " await PostgreSQL's log");
      return;
    }
    unsettledBytes += byteCount;
    sequencer.awaitSequencing(
        isSettled,
        () -> {
          unsettledBytes -= byteCount;
          completePrimaryRead(read, results);
        },
        detail -> {
          unsettledBytes -= byteCount;
          read.fail(ErrorCode.UNAVAILABLE, detail);
        });
  }

  private static long countValueBytes(List<Result> results) {
    long byteCount = 0;
    for (Result result : results) {
      byte[] value =
          switch (result) {
            case Sequenced row -> row.answer().value();
            case Unsequenced row -> row.answer().value();
            default -> null;
          };
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }

  private static void handleFailure(Read read, SQLException exception) {
    // A recovery conflict, or a lock that the standby holds while it replays DDL.
    if (!read.isPrimary && Sql.hasState(exception, "40", "55P03")) {
      read.decline();
    } else {
      read.fail(ErrorCode.UNAVAILABLE, Sql.describeFailure(exception));
    }
  }

  /** Returns whether {@code result} needs no further round. */
  private boolean isSettled(Result result) {
    return result instanceof Sequenced
        || result instanceof Refused
        || result instanceof Behind
        || (result instanceof Unsequenced row
            && sequencer.getLog().findWrite(row.key(), row.writeId()) != null);
  }

  private void completePrimaryRead(Read read, List<Result> results) {
    var answers = new ArrayList<@Nullable Answer>();
    for (Result result : results) {
      switch (result) {
        case Sequenced(Answer answer) ->
            answers.add(
                answer.value() == null
                    ? sequencer.getLog().lowerValidFrom(read.keys.get(answers.size()), answer)
                    : answer);
        case Unsequenced row
            when row.answer().historyId() == sequencer.getLog().getHead().historyId() ->
            answers.add(assignPosition(row));
        case Unsequenced _ -> {
          retryRead(read, "PostgreSQL started a new history during the read");
          return;
        }
        case Untracked(Definition definition) -> {
          retryRead(read, definition.describeName() + " was altered during the read");
          return;
        }
        case Refused refused -> {
          countEvent("postgres_failed_reads_total", refused.definition());
          read.fail(refused.code(), refused.detail());
          return;
        }
        // The bypass would record writes of the key, which cause the next background read.
        case Behind _ -> answers.add(null);
        case Blocked _ -> throw new IllegalStateException("result=" + result + " was not handled");
      }
    }
    read.callback.onSuccess(answers);
  }

  private void retryRead(Read read, String failureDetail) {
    if (read.isRetry) {
      read.fail(ErrorCode.UNAVAILABLE, failureDetail);
    } else {
      context.getMetrics().getCounter("postgres_read_retries_total").add(1);
      enqueueRead(
          new Read(
              read.keys,
              /* isPrimary= */ true,
              read.isBackground,
              /* isRetry= */ true,
              read.callback));
    }
  }

  private Answer assignPosition(Unsequenced row) {
    Answer answer = row.answer();
    SequencedWrite write = sequencer.getLog().findWrite(row.key(), row.writeId());
    long validFrom = write == null ? sequencer.getLog().getHead().position() : write.position();
    long validThrough = write != null && write.isLast() ? validFrom : answer.validThrough();
    return new Answer(
        answer.historyId(), answer.value(), answer.version(), validFrom, validThrough);
  }

  private void countEvent(String metricName, @Nullable Definition definition) {
    if (definition != null) {
      context
          .getMetrics()
          .getCounter(metricName, TableMonitor.createLabel(definition.keyPrefix()))
          .add(1);
    }
  }

  private final class ReadQueue {
    private final RowQuery query;
    private final int maxQueryCount;
    private final int capacity;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private final PriorityQueue<DeferredRead> deferredReads =
        new PriorityQueue<>(
            Comparator.<DeferredRead>comparingInt(deferred -> deferred.read.keys.size())
                .thenComparingLong(DeferredRead::deadlineNanos));
    private @Nullable Timer mergeTimer;
    private long firstQueryStartNanos;
    private long mergeDelayNanos;
    private boolean wasFirstQueryMerged;
    private int waitingKeyCount;
    private int queryCount;
    private int deferredQueryCount;
    private boolean wasLastQueryDeferred;

    ReadQueue(RowQuery query, int maxQueryCount, int capacity) {
      this.query = query;
      this.maxQueryCount = maxQueryCount;
      this.capacity = capacity;
    }

    boolean isIdle() {
      return queryCount == 0 && reads.isEmpty() && deferredReads.isEmpty();
    }

    boolean isFull() {
      return !isIdle() && reads.size() >= capacity;
    }

    void addRead(Read read) {
      int previousKeyCount = waitingKeyCount;
      waitingKeyCount += read.keys.size();
      if (reads.isEmpty()
          || (previousKeyCount < MIN_CONCURRENT_KEY_COUNT
              && waitingKeyCount >= MIN_CONCURRENT_KEY_COUNT)) {
        context.execute(this::startQueries);
      }
      reads.add(read);
    }

    private void startQueries() {
      refuseOverdueReads();
      while (queryCount < maxQueryCount) {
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
      long delayNanos = mergeDelayNanos - (context.getClock().readNanos() - firstQueryStartNanos);
      if (mergeDelayNanos == 0 || delayNanos <= 0 || waitingKeyCount >= MIN_CONCURRENT_KEY_COUNT) {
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

    private void setMergeDelay(long delayNanos) {
      mergeDelayNanos = delayNanos;
      if (mergeTimer != null) {
        mergeTimer.cancel();
        mergeTimer = null;
      }
    }

    private void refuseOverdueReads() {
      long nowNanos = context.getClock().readNanos();
      Predicate<DeferredRead> isOverdue = deferred -> nowNanos - deferred.deadlineNanos > 0;
      List<DeferredRead> overdueReads = deferredReads.stream().filter(isOverdue).toList();
      deferredReads.removeIf(isOverdue);
      overdueReads.forEach(deferred -> refuseDeferredRead(deferred.read));
    }

    /** {@code OVERLOADED} would make the client refuse its reads of small rows too. */
    private static void refuseDeferredRead(Read read) {
      read.failOrDecline("too many reads of large values await PostgreSQL");
    }

    /**
     * One query yields large values about as fast as a client's event loop consumes them. More
     * would fill the socket buffers ahead of that client's small replies.
     */
    private boolean canStartDeferredQuery() {
      return !deferredReads.isEmpty()
          && deferredQueryCount == 0
          && (reads.isEmpty() || !wasLastQueryDeferred);
    }

    private void startFirstQuery() {
      var merged = new ArrayList<Read>();
      for (int keyCount = 0; !reads.isEmpty() && keyCount < MAX_KEYS_PER_QUERY; ) {
        merged.add(reads.removeFirst());
        keyCount += merged.getLast().keys.size();
        waitingKeyCount -= merged.getLast().keys.size();
      }
      firstQueryStartNanos = context.getClock().readNanos();
      wasFirstQueryMerged = merged.size() > 1;
      setMergeDelay(MAX_MERGE_DELAY.toNanos());
      merged.sort(Comparator.comparingInt(read -> read.keys.size()));
      startQuery(
          merged,
          /* isDeferred= */ false,
          index ->
              new DeferredRead(
                  merged.get(index),
                  context.getClock().readNanos() + MAX_DEFERRAL.toNanos(),
                  false));
    }

    private void startDeferredQuery() {
      var merged = new ArrayList<>(List.of(deferredReads.remove()));
      int keyCount = merged.getFirst().read.keys.size();
      while (!merged.getFirst().mustRunAlone
          && !deferredReads.isEmpty()
          && keyCount < MAX_KEYS_PER_QUERY) {
        merged.add(deferredReads.remove());
        keyCount += merged.getLast().read.keys.size();
      }
      startQuery(
          merged.stream().map(DeferredRead::read).toList(),
          /* isDeferred= */ true,
          index ->
              new DeferredRead(
                  merged.get(index).read, merged.get(index).deadlineNanos, index == 0));
    }

    /** {@code deferralFactory} receives the index of each read that remains incomplete. */
    private void startQuery(
        List<Read> merged, boolean isDeferred, IntFunction<DeferredRead> deferralFactory) {
      List<Key> keys = merged.stream().flatMap(read -> read.keys.stream()).toList();
      queryCount++;
      deferredQueryCount += isDeferred ? 1 : 0;
      wasLastQueryDeferred = isDeferred;
      executor.submitTask(
          connection -> {
            if (merged.stream().anyMatch(Read::isRetry)) {
              catalogCache.refreshCatalog(connection);
            }
            return isDeferred
                ? query.readRows(
                    connection,
                    keys,
                    merged.size() == 1 ? ReadLimit.MAX_VALUE_BYTES : MAX_MERGED_QUERY_BYTES)
                : query.readSmallRows(connection, keys, MAX_FIRST_QUERY_BYTES);
          },
          results -> {
            updateRefusals(results);
            var completions = new ArrayList<Runnable>();
            for (int index = 0; index < merged.size(); index++) {
              Read read = merged.get(index);
              List<Result> readResults = findResults(read, results);
              if (readResults != null) {
                completions.add(() -> handleResults(this, read, readResults));
              } else if (isDeferred && merged.size() == 1) {
                completions.add(() -> read.callback.onFailure(ReadLimit.ERROR));
              } else if (deferredReads.size() < SHARED_CAPACITY) {
                deferredReads.add(deferralFactory.apply(index));
              } else {
                completions.add(() -> refuseDeferredRead(read));
              }
            }
            finishQuery(isDeferred);
            completions.forEach(Runnable::run);
          },
          exception -> {
            finishQuery(isDeferred);
            merged.forEach(read -> handleFailure(read, exception));
          });
    }

    /** Returns a result per key, or null if {@code read} needs keys that the query omitted. */
    private static @Nullable List<Result> findResults(Read read, Map<Key, Result> resultsByKey) {
      List<Result> results =
          read.keys.stream().map(resultsByKey::get).filter(Objects::nonNull).toList();
      if (results.size() == read.keys.size()) {
        return results;
      }
      for (Result result : results) {
        if (!(result instanceof Sequenced
            || result instanceof Unsequenced
            || result instanceof Behind)) {
          return Collections.nCopies(read.keys.size(), result);
        }
      }
      return null;
    }

    private void finishQuery(boolean isDeferred) {
      queryCount--;
      deferredQueryCount -= isDeferred ? 1 : 0;
      if (!isDeferred && queryCount == deferredQueryCount) {
        long elapsedNanos = context.getClock().readNanos() - firstQueryStartNanos;
        setMergeDelay(wasFirstQueryMerged ? Math.min(mergeDelayNanos, 2 * elapsedNanos) : 0);
      }
      startQueries();
      isolatedQueuesByPrefix.values().removeIf(ReadQueue::isIdle);
    }
  }
}
