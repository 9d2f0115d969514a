package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.CommitRunner.Attempt;
import dev.fencecache.postgres.CommitStatement.Outcome;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.jdbc.IsolationLevel;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs API transactions in groups that share a database transaction. A commit runs alone if its
 * tables require that, or after its group has failed, so that an invalid value or a row locked by
 * another program fails or delays only its own transaction. A commit stays in the queue until its
 * last attempt has ended, and no later commit of one of its keys overtakes it. Confined to the
 * event loop.
 */
final class CommitQueue {
  private static final int TARGET_GROUP_ROW_COUNT = 96;
  private static final int MAX_GROUP_ROW_COUNT = 256;
  private static final int MAX_SERIES_LENGTH = 64;
  private static final int MAX_QUEUED_COMMIT_COUNT = 8192;
  private static final long MAX_QUEUED_BYTES = 64L * 1024 * 1024;
  private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(2);

  /** A commit runs alone after this many isolation conflicts, which can be due to other rows. */
  private static final int MAX_GROUP_CONFLICT_COUNT = 3;

  /** A group plans each ordered write anew, which for more rows could outlast a timeout. */
  private static final int MAX_SHARING_ROW_COUNT = 1000;

  /** After this time a group finds out again whether a table's commits must run alone. */
  private static final Duration EXCLUSIVE_PREFIX_LIFETIME = Duration.ofSeconds(10);

  /** So few commits cost less apart, with their plans, than in a group. */
  private static final int MAX_UNGROUPED_COMMIT_COUNT = 4;

  /** Applies while a group runs. Each costs a WAL flush on every instance and a round. */
  private static final Duration MIN_GROUP_INTERVAL = Duration.ofMillis(8);

  /**
   * The commits that waited for a slow group get one new group per this much waiting. In a single
   * group its frequently written keys would again run one after another, and be as slow.
   */
  private static final Duration QUEUE_TIME_PER_GROUP = Duration.ofMillis(16);

  /** A kind of attempt, with its own limit of connections. */
  private enum Pool {
    GROUP(12, Duration.ofMillis(50)),

    /** One commit, which fails if it does not get its locks. */
    WAITING(6, Duration.ofMillis(900)),

    /** One commit while {@link #WAITING} is full, so that blocked commits delay no others. */
    NON_WAITING(6, Duration.ofMillis(2));

    final int connectionCount;
    final Duration lockTimeout;

    Pool(int connectionCount, Duration lockTimeout) {
      this.connectionCount = connectionCount;
      this.lockTimeout = lockTimeout;
    }
  }

  private static final class Entry {
    final PendingCommit commit;
    final long byteCount;
    final long arrivalNanos;
    long queuedAtNanos;
    boolean isRunning;
    boolean hasFailedAlone;
    boolean mustRunAlone;
    boolean wasBlocked;
    int conflictCount;

    /** Whether another call with the same request id was queued when this one arrived. */
    boolean isRepeat;

    /** The earliest start of another {@link Pool#NON_WAITING} attempt. */
    long backoffEndNanos;

    Entry(PendingCommit commit, long nowNanos) {
      this.commit = commit;
      this.byteCount = commit.getByteCount();
      this.arrivalNanos = nowNanos;
      this.queuedAtNanos = nowNanos;
      this.backoffEndNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final CatalogCache catalogCache;
  private final CommitRunner runner;

  /** In the order of arrival. */
  private final Set<Entry> entries = new LinkedHashSet<>();

  private final DependencyIndex<Entry> dependencyIndex = new DependencyIndex<>();

  /** The key prefixes whose commits must run alone, with their bytes. */
  private final Map<String, byte[]> exclusivePrefixes = new HashMap<>();

  private final Map<RequestId, Integer> entryCountsByRepeatableId = new HashMap<>();
  private final Map<Pool, Integer> attemptCounts = new EnumMap<>(Pool.class);

  /** The entries with {@link Entry#mustRunAlone}. */
  private int singleEntryCount;

  private long queuedBytes;
  private long groupStartNanos;
  private boolean isGroupStartScheduled;
  private boolean isGroupStartQueued;
  private boolean isSingleStartScheduled;

  CommitQueue(
      NodeContext context,
      SqlExecutor executor,
      CatalogCache catalogCache,
      Duration requestRetention) {
    this.context = context;
    this.catalogCache = catalogCache;
    this.runner = new CommitRunner(context.getClock(), executor, catalogCache, requestRetention);
    this.groupStartNanos = context.getClock().readNanos();
  }

  void addCommit(PendingCommit commit) {
    var entry = new Entry(commit, context.getClock().readNanos());
    RequestId repeatableId = commit.findRepeatableId();
    entry.isRepeat = repeatableId != null && entryCountsByRepeatableId.containsKey(repeatableId);
    if (entries.size() >= MAX_QUEUED_COMMIT_COUNT || queuedBytes >= MAX_QUEUED_BYTES) {
      refuseCommit(entry);
      return;
    }
    if (repeatableId != null) {
      entryCountsByRepeatableId.merge(repeatableId, 1, Integer::sum);
    }
    if (commit.getKeys().size() > MAX_SHARING_ROW_COUNT || hasExclusivePrefix(commit)) {
      excludeFromGroups(entry);
    }
    entries.add(entry);
    dependencyIndex.addCommit(entry, commit.getDependencies());
    queuedBytes += entry.byteCount;
    if (entry.mustRunAlone) {
      scheduleSingleStart();
    } else {
      scheduleGroupStart();
    }
  }

  private void excludeFromGroups(Entry entry) {
    singleEntryCount += entry.mustRunAlone ? 0 : 1;
    entry.mustRunAlone = true;
  }

  private boolean hasExclusivePrefix(PendingCommit commit) {
    for (byte[] prefix : exclusivePrefixes.values()) {
      if (commit.getKeys().stream().anyMatch(key -> key.startsWith(prefix))) {
        return true;
      }
    }
    return false;
  }

  private void addExclusivePrefix(String prefix) {
    if (exclusivePrefixes.put(prefix, prefix.getBytes(StandardCharsets.UTF_8)) == null) {
      context.schedule(EXCLUSIVE_PREFIX_LIFETIME.toNanos(), () -> exclusivePrefixes.remove(prefix));
      entries.stream()
          .filter(entry -> hasExclusivePrefix(entry.commit))
          .forEach(this::excludeFromGroups);
    }
  }

  /** The earlier call of a repeated request id can commit, so the client must ask again. */
  private void refuseCommit(Entry entry) {
    entry.commit.fail(
        entry.isRepeat ? ErrorCode.INDETERMINATE : ErrorCode.OVERLOADED,
        "commit_count=" + entries.size() + " commits await PostgreSQL");
  }

  private void refuseOverdueCommits(long nowNanos) {
    List<Entry> overdueEntries =
        entries.stream()
            // No entry is overdue if one that arrived before it is still young.
            .takeWhile(
                entry ->
                    nowNanos - entry.arrivalNanos > MAX_QUEUE_TIME.toNanos()
                        || entry.commit.isExpired())
            .filter(
                entry ->
                    !entry.isRunning
                        && (nowNanos - entry.queuedAtNanos > MAX_QUEUE_TIME.toNanos()
                            || entry.commit.isExpired()))
            .toList();
    for (Entry entry : overdueEntries) {
      if (entry.commit.isExpired()) {
        entry.commit.fail(ErrorCode.UNAVAILABLE, "the commit waited too long at the origin");
      } else {
        refuseCommit(entry);
      }
      releaseEntry(entry);
    }
  }

  /**
   * Concurrent SERIALIZABLE attempts would abort each other, because all read and write the same
   * index pages of the outbox. So one runs at a time, and none waits long for a lock.
   */
  private boolean isSerial() {
    return catalogCache.getCatalog().defaultIsolation() == IsolationLevel.SERIALIZABLE;
  }

  private int countFreeConnections(Pool pool) {
    if (isSerial()) {
      return pool == Pool.WAITING || attemptCounts.values().stream().anyMatch(count -> count > 0)
          ? 0
          : 1;
    }
    return pool.connectionCount - attemptCounts.getOrDefault(pool, 0);
  }

  private void scheduleSingleStart() {
    if (!isSingleStartScheduled && singleEntryCount > 0) {
      isSingleStartScheduled = true;
      context.execute(this::startSingleCommits);
    }
  }

  private void startSingleCommits() {
    isSingleStartScheduled = false;
    if (entries.stream().noneMatch(entry -> entry.mustRunAlone && !entry.isRunning)) {
      return;
    }
    long nowNanos = context.getClock().readNanos();
    refuseOverdueCommits(nowNanos);
    for (Entry entry : entries) {
      Pool pool = countFreeConnections(Pool.WAITING) > 0 ? Pool.WAITING : Pool.NON_WAITING;
      if (countFreeConnections(pool) == 0) {
        return;
      }
      if (isSerial() && !entry.mustRunAlone && !isBlocked(entry, List.of())) {
        // The next attempt is the group of this older commit.
        return;
      }
      if (entry.mustRunAlone
          && !entry.isRunning
          && (pool == Pool.WAITING || nowNanos - entry.backoffEndNanos >= 0)
          && !isBlocked(entry, List.of())) {
        List<Entry> series = pool == Pool.WAITING ? listSeries(entry) : List.of(entry);
        startSeries(series.stream().map(List::of).toList(), pool);
      }
    }
  }

  /** Returns whether {@code entry} must wait for an earlier commit outside {@code series}. */
  private boolean isBlocked(Entry entry, List<Entry> series) {
    return dependencyIndex.isBlocked(entry, entry.commit.getDependencies(), series::contains);
  }

  /** Returns {@code first} and the successors in its pipeline that wait for nothing else. */
  private List<Entry> listSeries(Entry first) {
    var series = new ArrayList<Entry>();
    for (Entry next = first;
        next != null && series.size() < MAX_SERIES_LENGTH;
        next = findSuccessor(series)) {
      series.add(next);
    }
    return series;
  }

  private @Nullable Entry findSuccessor(List<Entry> series) {
    PendingCommit last = series.getLast().commit;
    for (Entry entry : dependencyIndex.getCommits(last.getRequestId())) {
      if (entry.commit.follows(last) && !series.contains(entry)) {
        return entry.mustRunAlone && !entry.isRunning && !isBlocked(entry, series) ? entry : null;
      }
    }
    return null;
  }

  private void scheduleGroupStart() {
    if (singleEntryCount == entries.size()) {
      return;
    }
    if (isLightlyLoaded() || attemptCounts.getOrDefault(Pool.GROUP, 0) == 0) {
      if (!isGroupStartQueued) {
        isGroupStartQueued = true;
        context.execute(
            () -> {
              isGroupStartQueued = false;
              startGroups();
            });
      }
    } else if (!isGroupStartScheduled) {
      isGroupStartScheduled = true;
      long delayNanos =
          groupStartNanos + MIN_GROUP_INTERVAL.toNanos() - context.getClock().readNanos();
      context.schedule(
          Math.max(0, delayNanos),
          () -> {
            isGroupStartScheduled = false;
            startGroups();
          });
    }
  }

  private boolean isLightlyLoaded() {
    return entries.size() <= MAX_UNGROUPED_COMMIT_COUNT;
  }

  private void startGroups() {
    if (entries.stream().allMatch(entry -> entry.mustRunAlone || entry.isRunning)) {
      return;
    }
    long nowNanos = context.getClock().readNanos();
    refuseOverdueCommits(nowNanos);
    List<Entry> readyEntries = listGroupableEntries();
    int newGroupCount = countNewGroups(readyEntries, nowNanos);
    if (newGroupCount == 0) {
      return;
    }
    groupStartNanos = nowNanos;
    var planner = new GroupPlanner<Entry>(newGroupCount, MAX_GROUP_ROW_COUNT);
    readyEntries.forEach(
        entry ->
            planner.tryAddCommit(
                entry,
                entry.commit.getDependencies(),
                entry.commit.getKeys().size(),
                entry.byteCount));
    planner.listGroups().forEach(group -> startSeries(List.of(group), Pool.GROUP));
  }

  /** Returns the commits that can join a group, as can all earlier commits of their keys. */
  private List<Entry> listGroupableEntries() {
    var groupableEntries = new ArrayList<Entry>();
    var blockedKeys = new HashSet<Object>();
    for (Entry entry : entries) {
      List<Object> keys = entry.commit.getDependencies();
      if (entry.isRunning || entry.mustRunAlone || !Collections.disjoint(blockedKeys, keys)) {
        blockedKeys.addAll(keys);
      } else {
        groupableEntries.add(entry);
      }
    }
    return groupableEntries;
  }

  private int countNewGroups(List<Entry> readyEntries, long nowNanos) {
    int readyRowCount = 0;
    long maxWaitNanos = 0;
    for (Entry entry : readyEntries) {
      readyRowCount += entry.commit.getKeys().size();
      maxWaitNanos = Math.max(maxWaitNanos, nowNanos - entry.queuedAtNanos);
    }
    long targetCount =
        isLightlyLoaded()
            ? readyEntries.size()
            : Math.max(
                Math.ceilDiv(readyRowCount, TARGET_GROUP_ROW_COUNT),
                Math.ceilDiv(maxWaitNanos, QUEUE_TIME_PER_GROUP.toNanos()));
    return Math.clamp(targetCount, 0, countFreeConnections(Pool.GROUP));
  }

  /** Runs each of {@code groups} as one database transaction, in their order. */
  private void startSeries(List<List<Entry>> groups, Pool pool) {
    attemptCounts.merge(pool, 1, Integer::sum);
    runner.startSeries(
        groups.stream().map(CommitQueue::startAttempt).toList(),
        pool.lockTimeout,
        (results, failure) -> {
          attemptCounts.merge(pool, -1, Integer::sum);
          for (int index = 0; index < groups.size(); index++) {
            List<Entry> group = groups.get(index);
            if (index < results.size()) {
              countAttempt("succeeded");
              Iterator<Result> groupResults = results.get(index).iterator();
              group.forEach(entry -> handleResult(entry, groupResults.next()));
            } else if (index == results.size() && failure != null) {
              countAttempt("failed");
              group.getFirst().hasFailedAlone |= group.size() == 1;
              group.forEach(entry -> handleFailure(entry, pool, failure));
            } else {
              group.forEach(this::releaseEntry);
            }
          }
        });
  }

  private static Attempt startAttempt(List<Entry> group) {
    group.forEach(entry -> entry.isRunning = true);
    Entry first = group.getFirst();
    return new Attempt(
        group.stream().map(entry -> entry.commit.startAttempt()).toList(),
        /* mayUsePlan= */ group.size() == 1 && !first.hasFailedAlone && !first.commit.isLate(),
        /* isRetry= */ first.commit.hasFailedAttempt(),
        first.wasBlocked);
  }

  private void countAttempt(String outcome) {
    context.getMetrics().getCounter("postgres_commit_groups_total", "outcome", outcome).add(1);
  }

  private void handleResult(Entry entry, Result result) {
    if (result.outcome() == Outcome.NOT_SHAREABLE && result.detail() != null) {
      if (result.detail().isEmpty()) {
        excludeFromGroups(entry);
      } else {
        addExclusivePrefix(result.detail());
      }
    }
    entry.commit.handleResult(result);
    releaseEntry(entry);
  }

  private void handleFailure(Entry entry, Pool pool, SQLException exception) {
    if (Sql.hasState(exception, CommitFailure.SUPERSEDED_INDIRECT_WRITE_STATE)) {
      entry.commit.setRefusal(Outcome.SUPERSEDED_INDIRECT_WRITE);
      requeueEntry(entry);
      return;
    }
    if (Sql.hasState(exception, CommitFailure.EXPIRED_INDIRECT_WRITE_STATE)) {
      entry.commit.setRefusal(Outcome.EXPIRED_PERMIT);
      requeueEntry(entry);
      return;
    }
    if (CommitFailure.isIsolationConflict(exception)
        || Sql.hasState(exception, CommitFailure.SUPERSEDED_STATE)) {
      // Only MAX_QUEUE_TIME limits these attempts.
      if (++entry.conflictCount >= MAX_GROUP_CONFLICT_COUNT) {
        excludeFromGroups(entry);
      }
      releaseEntry(entry);
      return;
    }
    boolean isBlocked = Sql.hasState(exception, CommitFailure.LOCK_TIMEOUT_STATE);
    excludeFromGroups(entry);
    entry.wasBlocked |= isBlocked;
    if (!isBlocked || pool == Pool.WAITING) {
      entry.commit.handleFailure(exception, () -> requeueEntry(entry));
    } else if (pool == Pool.GROUP) {
      requeueEntry(entry);
    } else {
      long nowNanos = context.getClock().readNanos();
      long backoffNanos = nowNanos - entry.queuedAtNanos;
      entry.backoffEndNanos = nowNanos + backoffNanos;
      context.schedule(backoffNanos, this::scheduleSingleStart);
      releaseEntry(entry);
    }
  }

  private void requeueEntry(Entry entry) {
    entry.queuedAtNanos = context.getClock().readNanos();
    releaseEntry(entry);
  }

  private void releaseEntry(Entry entry) {
    entry.isRunning = false;
    if (entry.commit.isFinished()) {
      entries.remove(entry);
      singleEntryCount -= entry.mustRunAlone ? 1 : 0;
      dependencyIndex.removeCommit(entry, entry.commit.getDependencies());
      queuedBytes -= entry.byteCount;
      RequestId repeatableId = entry.commit.findRepeatableId();
      if (repeatableId != null) {
        entryCountsByRepeatableId.computeIfPresent(
            repeatableId, (_, count) -> count > 1 ? count - 1 : null);
      }
    }
    scheduleSingleStart();
    scheduleGroupStart();
  }
}
