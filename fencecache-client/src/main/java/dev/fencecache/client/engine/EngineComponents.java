package dev.fencecache.client.engine;

import dev.fencecache.client.engine.freshness.FreshnessRule;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.near.NearHitReporter;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.operation.SubmissionQueue;
import dev.fencecache.client.engine.read.BypassReads;
import dev.fencecache.client.engine.read.LargeKeys;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOperation;
import dev.fencecache.client.engine.read.Revalidator;
import dev.fencecache.client.engine.routing.CacheUpdater;
import dev.fencecache.client.engine.routing.HedgeBudget;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The parts of one engine that its operations share. */
public final class EngineComponents {
  // Polling made reads slower and no cheaper; see journal/client-engine.md.
  private static final Duration READ_POLL_INTERVAL = Duration.ZERO;
  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(1);

  public final NodeContext context;
  public final Clock clock;
  public final long timeoutNanos;
  public final ClientCounters counters;
  public final DeadlineQueue deadlines;
  public final BackgroundQueue nearCacheTasks;
  // Separate, because the near cache queues about 100 ms of paced work when a backlog ends.
  public final BackgroundQueue commitTasks;
  public final Prober prober;
  public final FreshnessRule rule;
  public final NearCache nearCache;
  public final Router router;
  public final Revalidator revalidator = new Revalidator();
  public final BypassReads bypassReads = new BypassReads();
  public final LargeKeys largeKeys = new LargeKeys();
  public final HedgeBudget hedgeBudget;
  public final CacheUpdater cacheUpdater;
  public final OperationScheduler readScheduler;
  public final OperationScheduler commitScheduler;
  public final SubmissionQueue readQueue;
  final SubmissionQueue commitQueue;
  private final NearHitReporter nearHitReporter;

  public EngineComponents(NodeContext context, ClientSettings settings) {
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
  public Operation createRead(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long startedAtNanos,
      ReadCallback callback) {
    nearCache.recordFetch(key, startedAtNanos);
    return new ReadOperation(this, session, key, requirement, startedAtNanos, callback);
  }

  /** Returns the near cache's answer, which has not passed the freshness rule yet. Thread-safe. */
  public @Nullable Answer findNearAnswer(Key key, ReadRequirement requirement, long nowNanos) {
    return requirement.primaryOnly() ? null : nearCache.findCurrentAnswer(key, nowNanos);
  }

  /** Applies {@link FreshnessRule#accept} to a near answer, and counts the hit. Thread-safe. */
  public long acceptNearAnswer(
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
