package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs API transactions in groups that share a database transaction. Groups in flight have disjoint
 * keys, so they do not wait for each other's row locks. The members of a failed group move to a
 * second queue that runs each alone, so that an invalid value or a row locked by another program
 * fails or delays only its own transaction. Confined to the event loop.
 */
final class CommitQueue {
  private static final int MAX_GROUP_COUNT = 12;
  private static final int TARGET_GROUP_ROW_COUNT = 96;
  private static final int MAX_GROUP_ROW_COUNT = 256;
  private static final int MAX_QUEUED_COMMIT_COUNT = 8192;
  private static final long MAX_QUEUED_BYTES = 64L * 1024 * 1024;
  private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(2);
  private static final Duration GROUP_LOCK_TIMEOUT = Duration.ofMillis(50);
  private static final Duration RETRY_LOCK_TIMEOUT = Duration.ofMillis(900);

  /** Each group costs a WAL flush on every instance and a round, whatever its size. */
  private static final Duration MIN_GROUP_INTERVAL = Duration.ofMillis(8);

  /**
   * The commits that waited for a slow group get one new group per this much waiting. In a single
   * group its frequently written keys would again run one after another, and be as slow.
   */
  private static final Duration QUEUE_TIME_PER_GROUP = Duration.ofMillis(16);

  private record Entry(PendingCommit commit, long byteCount, long queuedAtNanos) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final CatalogCache catalogCache;
  private final Duration requestRetention;

  /** Null in the retry queue itself. */
  private final @Nullable CommitQueue retryQueue;

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Set<Key> keysInFlight = new HashSet<>();
  private long queuedBytes;
  private int groupCount;
  private long groupStartNanos;
  private boolean isStartScheduled;

  private CommitQueue(
      NodeContext context,
      SqlExecutor executor,
      CatalogCache catalogCache,
      Duration requestRetention,
      @Nullable CommitQueue retryQueue) {
    this.context = context;
    this.executor = executor;
    this.catalogCache = catalogCache;
    this.requestRetention = requestRetention;
    this.retryQueue = retryQueue;
    this.groupStartNanos = context.getClock().readNanos();
  }

  static CommitQueue create(
      NodeContext context,
      SqlExecutor executor,
      CatalogCache catalogCache,
      Duration requestRetention) {
    return new CommitQueue(
        context,
        executor,
        catalogCache,
        requestRetention,
        new CommitQueue(context, executor, catalogCache, requestRetention, null));
  }

  void addCommit(PendingCommit commit) {
    if (entries.size() >= MAX_QUEUED_COMMIT_COUNT || queuedBytes >= MAX_QUEUED_BYTES) {
      refuseCommit(commit);
      return;
    }
    var entry = new Entry(commit, commit.getByteCount(), context.getClock().readNanos());
    entries.add(entry);
    queuedBytes += entry.byteCount;
    scheduleStart();
  }

  private void refuseCommit(PendingCommit commit) {
    commit.fail(
        ErrorCode.OVERLOADED, "commit_count=" + entries.size() + " commits await PostgreSQL");
  }

  private void scheduleStart() {
    if (!isStartScheduled && !entries.isEmpty()) {
      isStartScheduled = true;
      long delayNanos =
          groupStartNanos + MIN_GROUP_INTERVAL.toNanos() - context.getClock().readNanos();
      context.schedule(Math.max(0, delayNanos), this::startGroups);
    }
  }

  private void startGroups() {
    isStartScheduled = false;
    long nowNanos = context.getClock().readNanos();
    while (!entries.isEmpty()
        && nowNanos - entries.getFirst().queuedAtNanos > MAX_QUEUE_TIME.toNanos()) {
      queuedBytes -= entries.getFirst().byteCount;
      refuseCommit(entries.removeFirst().commit);
    }
    int newGroupCount = countNewGroups(nowNanos);
    if (newGroupCount == 0) {
      return;
    }
    var planner =
        new GroupPlanner<PendingCommit>(
            newGroupCount, retryQueue == null ? 1 : MAX_GROUP_ROW_COUNT, keysInFlight);
    for (int remainingCount = entries.size(); remainingCount > 0; remainingCount--) {
      Entry entry = entries.removeFirst();
      if (entry.commit.isExpired()) {
        queuedBytes -= entry.byteCount;
        entry.commit.fail(ErrorCode.UNAVAILABLE, "the commit waited too long at the origin");
      } else if (planner.tryAddCommit(entry.commit, entry.commit.getKeys(), entry.byteCount)) {
        queuedBytes -= entry.byteCount;
      } else {
        entries.addLast(entry);
      }
    }
    planner.listGroups().forEach(this::startGroup);
  }

  private int countNewGroups(long nowNanos) {
    int readyRowCount = 0;
    long maxWaitNanos = 0;
    for (Entry entry : entries) {
      if (Collections.disjoint(keysInFlight, entry.commit.getKeys())) {
        readyRowCount += entry.commit.getKeys().size();
        maxWaitNanos = Math.max(maxWaitNanos, nowNanos - entry.queuedAtNanos);
      }
    }
    long targetCount =
        Math.max(
            Math.ceilDiv(readyRowCount, retryQueue == null ? 1 : TARGET_GROUP_ROW_COUNT),
            Math.ceilDiv(maxWaitNanos, QUEUE_TIME_PER_GROUP.toNanos()));
    return Math.clamp(targetCount, 0, MAX_GROUP_COUNT - groupCount);
  }

  private void startGroup(List<PendingCommit> group) {
    groupCount++;
    if (retryQueue != null) {
      groupStartNanos = context.getClock().readNanos();
    }
    group.forEach(commit -> keysInFlight.addAll(commit.getKeys()));
    List<Transaction> transactions = group.stream().map(PendingCommit::startAttempt).toList();
    boolean isRetry = retryQueue == null;
    CommitQueue nextQueue = retryQueue == null ? this : retryQueue;
    executor.submitTask(
        connection ->
            CommitStatement.applyTransactions(
                connection,
                isRetry ? catalogCache.reloadCatalog(connection) : catalogCache.getCatalog(),
                transactions,
                (isRetry ? RETRY_LOCK_TIMEOUT : GROUP_LOCK_TIMEOUT).toMillis(),
                requestRetention),
        results -> {
          finishGroup(group, "succeeded");
          for (int index = 0; index < group.size(); index++) {
            group.get(index).handleResult(results.get(index));
          }
        },
        exception -> {
          finishGroup(group, "failed");
          group.forEach(
              commit -> commit.handleFailure(exception, () -> nextQueue.addCommit(commit)));
        });
  }

  private void finishGroup(List<PendingCommit> group, String outcome) {
    context.getMetrics().getCounter("postgres_commit_groups_total", "outcome", outcome).add(1);
    groupCount--;
    group.forEach(commit -> commit.getKeys().forEach(keysInFlight::remove));
    scheduleStart();
  }
}
