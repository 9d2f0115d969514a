package dev.fencecache.client.engine;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;

/** The parts of one engine that its operations share. */
final class EngineComponents {
  final NodeContext context;
  final Clock clock;
  final long timeoutNanos;
  final ClientCounters counters;
  final DeadlineQueue deadlines;
  final Prober prober;
  final FreshnessRule rule;
  final Router router;
  final Revalidator revalidator = new Revalidator();
  final BypassReads bypassReads = new BypassReads();
  final HedgeBudget hedgeBudget;
  final CacheUpdater cacheUpdater;
  final SubmissionQueue readQueue;
  final SubmissionQueue commitQueue;

  EngineComponents(NodeContext context, ClientSettings settings) {
    this.context = context;
    clock = context.getClock();
    timeoutNanos = settings.timeout().toNanos();
    counters = new ClientCounters(context.getMetrics());
    deadlines = new DeadlineQueue(context);
    prober = new Prober(context, settings);
    rule = new FreshnessRule(clock, prober);
    router = new Router(context, deadlines, settings.minHedgeDelay());
    hedgeBudget = new HedgeBudget(context.getMetrics());
    cacheUpdater = new CacheUpdater(router);
    readQueue =
        new SubmissionQueue(context, "max_pending_read_count", settings.maxPendingReadCount());
    commitQueue =
        new SubmissionQueue(context, "max_pending_commit_bytes", settings.maxPendingCommitBytes());
  }
}
