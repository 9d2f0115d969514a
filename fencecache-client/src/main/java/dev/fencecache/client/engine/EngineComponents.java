package dev.fencecache.client.engine;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The parts of one engine that its operations share. */
final class EngineComponents {
  // Polling made reads slower and no cheaper; see journal/client-engine.md.
  private static final Duration READ_POLL_INTERVAL = Duration.ZERO;
  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(1);

  final NodeContext context;
  final Clock clock;
  final long timeoutNanos;
  final ClientCounters counters;
  final DeadlineQueue deadlines;
  final BackgroundQueue nearCacheTasks;
  // Separate, because the near cache queues about 100 ms of paced work when a backlog ends.
  final BackgroundQueue commitTasks;
  final Prober prober;
  final FreshnessRule rule;
  final NearCache nearCache;
  final Router router;
  final Revalidator revalidator = new Revalidator();
  final BypassReads bypassReads = new BypassReads();
  final LargeKeys largeKeys = new LargeKeys();
  final HedgeBudget hedgeBudget;
  final CacheUpdater cacheUpdater;
  final OperationScheduler readScheduler;
  final OperationScheduler commitScheduler;
  final SubmissionQueue readQueue;
  final SubmissionQueue commitQueue;
  private final NearHitReporter nearHitReporter;

  EngineComponents(NodeContext context, ClientSettings settings) {
    this.context = context;
    clock = context.getClock();
    timeoutNanos = settings.timeout().toNanos();
    counters = new ClientCounters(context.getMetrics());
    deadlines = new DeadlineQueue(context);
    nearCacheTasks = new BackgroundQueue(context);
    commitTasks = new BackgroundQueue(context);
    prober = new Prober(context, settings);
    rule = new FreshnessRule(clock, prober);
    nearCache = new NearCache(this, settings.nearCache());
    router = new Router(context, deadlines, settings.minHedgeDelay());
    hedgeBudget = new HedgeBudget(context.getMetrics());
    cacheUpdater = new CacheUpdater(clock, router);
    nearHitReporter = new NearHitReporter(context, router, counters.nearCacheHits);
    readScheduler =
        new OperationScheduler(
            context,
            deadlines.clock,
            "max_pending_read_count",
            settings.maxPendingReadCount(),
            READ_POLL_INTERVAL);
    commitScheduler =
        new OperationScheduler(
            context,
            deadlines.clock,
            "max_pending_commit_bytes",
            settings.maxPendingCommitBytes(),
            COMMIT_POLL_INTERVAL);
    readQueue = readScheduler.queue;
    commitQueue = commitScheduler.queue;
  }

  /** Returns a read of a key that the near cache did not answer, for submission. Thread-safe. */
  Operation createRead(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long startedAtNanos,
      ReadCallback callback) {
    nearCache.recordFetch(key, startedAtNanos);
    return new ReadOperation(this, session, key, requirement, startedAtNanos, callback);
  }

  /** Returns the near cache's answer, which has not passed the freshness rule yet. Thread-safe. */
  @Nullable Answer findNearAnswer(Key key, ReadRequirement requirement, long nowNanos) {
    return requirement.primaryOnly() ? null : nearCache.findCurrentAnswer(key, nowNanos);
  }

  /** Applies {@link FreshnessRule#accept} to a near answer, and counts the hit. Thread-safe. */
  long acceptNearAnswer(
      SessionState session,
      Key key,
      Answer answer,
      ReadRequirement requirement,
      long nowNanos,
      long nowWallMillis) {
    long ageNanos =
        rule.accept(session, key, answer, requirement, null, null, nowNanos, nowWallMillis);
    if (ageNanos != FreshnessRule.REJECTED) {
      nearHitReporter.recordHit(key, nowNanos);
    }
    return ageNanos;
  }
}
