package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.link.FeedLink;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Subscribes the near cache to the feed while that pays. Confined to the event loop. */
public final class NearCacheFeed {

  // For the background queue, whose unit is about a microsecond.
  private static final int FENCES_PER_UNIT_COST = 8;
  private static final int COST_PER_ENTRY = 1;

  private final NodeContext context;
  private final Prober prober;
  private final Router router;
  private final NearCache cache;
  private final FeedBudget budget;
  private final BackgroundQueue tasks;
  private final boolean enabled;
  private @Nullable Timer timer;
  private @Nullable Subscription subscription;

  public NearCacheFeed(
      NodeContext context,
      Prober prober,
      Router router,
      NearCache cache,
      ClientCounters counters,
      NearCacheSettings settings) {
    this.context = context;
    this.prober = prober;
    this.router = router;
    this.cache = cache;
    budget = new FeedBudget(counters, settings, context);
    tasks = new BackgroundQueue(context);
    enabled = settings.maxBytes() > 0;
  }

  public void start() {
    if (enabled) {
      timer =
          context.scheduleRepeating(FeedBudget.CHECK_INTERVAL.toNanos(), this::checkSubscription);
    }
  }

  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    unsubscribe();
  }

  private void checkSubscription() {
    boolean pays = budget.checkGain(cache.takeRefetchCount());
    long historyId = prober.getWindow().historyId;
    if (!pays || (subscription != null && subscription.historyId != historyId)) {
      unsubscribe();
    }
    if (pays && subscription == null && historyId != LogPosition.NO_HISTORY) {
      context.getMetrics().getCounter("near_cache_subscriptions_total").increment();
      subscription = new Subscription(historyId);
    }
  }

  private void unsubscribe() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private final class Subscription implements FeedLink.Listener {
    final long historyId;
    private final FeedLink link;
    private final HotSetLoader loader;
    private final Timer tickTimer;
    private long sampledReadCount = budget.countReads();
    private int reportedSlotCount;

    Subscription(long historyId) {
      this.historyId = historyId;
      link = new FeedLink(context, historyId, this, /* resuming= */ false);
      loader = new HotSetLoader(context, router, cache, budget, historyId);
      tickTimer = context.scheduleRepeating(FeedMessage.TICK.toNanos(), link::handleTick);
      cache.enterHistory(historyId);
    }

    void close() {
      tickTimer.cancel();
      link.close();
      loader.close();
    }

    @Override
    public List<Member> listSources() {
      Peer[] nodes = router.getPreferenceList(context.getRandom().nextInt(Key.SLOT_COUNT));
      return Arrays.stream(nodes)
          .filter(Peer::isAvailable)
          .sorted(Comparator.comparing(node -> !node.isResponsive() || node.mayLackDeletes()))
          .map(node -> node.member)
          .toList();
    }

    @Override
    public Subscribe createRequest(int replayTickCount) {
      long readCount = budget.countReads() - sampledReadCount;
      sampledReadCount += readCount;
      return new Subscribe(
          historyId,
          Scope.CLUSTER,
          replayTickCount,
          FeedMessage.MAX_DEMAND_TICK_COUNT,
          budget.computeDemand(),
          cache.sampler.takeSamples(readCount));
    }

    /** A node that hears only a few others makes too little progress, and is replaced. */
    @Override
    public boolean onFrame(Frame frame) {
      for (Segment segment : frame.segments()) {
        budget.chargeSegment(segment);
        for (Range range : segment.ranges()) {
          reportedSlotCount += range.slots().length;
        }
        tasks.addTask(
            1
                + segment.getFenceCount() / FENCES_PER_UNIT_COST
                + COST_PER_ENTRY * segment.entries().size(),
            () -> cache.applySegment(historyId, segment, loader::addSlot));
      }
      if (reportedSlotCount < Key.SLOT_COUNT) {
        return false;
      }
      reportedSlotCount = 0;
      return true;
    }
  }
}
