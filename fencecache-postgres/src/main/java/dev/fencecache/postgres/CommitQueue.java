package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private static final int MAX_GROUP_ROW_COUNT = 128;
  private static final int MAX_GROUP_BYTES = 1024 * 1024;
  private static final int MAX_QUEUED_COMMIT_COUNT = 8192;
  private static final long MAX_QUEUED_BYTES = 64L * 1024 * 1024;
  private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(2);
  private static final Duration GROUP_LOCK_TIMEOUT = Duration.ofMillis(50);
  private static final Duration RETRY_LOCK_TIMEOUT = Duration.ofMillis(900);

  /** Each group costs a WAL flush on every instance and a round, whatever its size. */
  private static final Duration MIN_GROUP_INTERVAL = Duration.ofMillis(8);

  private record Entry(PendingCommit commit, long byteCount, long queuedAtNanos) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final CatalogCache catalogCache;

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
      @Nullable CommitQueue retryQueue) {
    this.context = context;
    this.executor = executor;
    this.catalogCache = catalogCache;
    this.retryQueue = retryQueue;
    this.groupStartNanos = context.getClock().readNanos();
  }

  static CommitQueue create(NodeContext context, SqlExecutor executor, CatalogCache catalogCache) {
    return new CommitQueue(
        context, executor, catalogCache, new CommitQueue(context, executor, catalogCache, null));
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
    while (groupCount < MAX_GROUP_COUNT) {
      List<PendingCommit> group = takeGroup();
      if (group.isEmpty()) {
        return;
      }
      startGroup(group);
    }
  }

  /** Takes the oldest commits that share no key with a group in flight or a skipped commit. */
  private List<PendingCommit> takeGroup() {
    var group = new ArrayList<PendingCommit>();
    var skippedEntries = new ArrayList<Entry>();
    var skippedKeys = new HashSet<Key>();
    long nowNanos = context.getClock().readNanos();
    int remainingRowCount = retryQueue == null ? 1 : MAX_GROUP_ROW_COUNT;
    long remainingBytes = MAX_GROUP_BYTES;
    while (!entries.isEmpty() && remainingRowCount > 0 && remainingBytes > 0) {
      Entry entry = entries.removeFirst();
      List<Key> keys = entry.commit.getKeys();
      if (nowNanos - entry.queuedAtNanos > MAX_QUEUE_TIME.toNanos()) {
        queuedBytes -= entry.byteCount;
        refuseCommit(entry.commit);
      } else if (Collections.disjoint(keysInFlight, keys)
          && Collections.disjoint(skippedKeys, keys)) {
        queuedBytes -= entry.byteCount;
        remainingBytes -= entry.byteCount;
        remainingRowCount -= keys.size();
        group.add(entry.commit);
      } else {
        skippedEntries.add(entry);
        skippedKeys.addAll(keys);
      }
    }
    skippedEntries.reversed().forEach(entries::addFirst);
    return group;
  }

  private void startGroup(List<PendingCommit> group) {
    groupCount++;
    if (retryQueue != null) {
      groupStartNanos = context.getClock().readNanos();
    }
    group.forEach(commit -> keysInFlight.addAll(commit.getKeys()));
    List<Transaction> transactions = group.stream().map(PendingCommit::getTransaction).toList();
    boolean isRetry = retryQueue == null;
    CommitQueue nextQueue = retryQueue == null ? this : retryQueue;
    executor.submitTask(
        connection ->
            CommitStatement.applyTransactions(
                connection,
                isRetry ? catalogCache.reloadCatalog(connection) : catalogCache.getCatalog(),
                transactions,
                (isRetry ? RETRY_LOCK_TIMEOUT : GROUP_LOCK_TIMEOUT).toMillis()),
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
