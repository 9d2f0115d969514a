package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.link.FeedLink;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Subscribes the near cache to the feed while that pays. Confined to the event loop. */
public final class NearCacheFeed {

  // For the background queue, whose unit is about a microsecond.
  private static final int FENCES_PER_UNIT_COST = 8;
  private static final int COST_PER_ENTRY = 1;
  // A client takes one of the first nodes of its zone's feed tree that has fewer clients than this.
  private static final int MAX_CLIENTS_PER_NODE = 8;
  private static final int MIN_CANDIDATE_COUNT = 2;
  private static final int SILENT_TICKS_PER_CANDIDATE = 40;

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

  /**
   * Returns the available nodes in the order of the member list: local and healthy ones, if any.
   */
  private List<Member> listUsableNodes() {
    List<Peer> nodes = router.listCacheNodes().stream().filter(Peer::isAvailable).toList();
    nodes = preferNodes(nodes, node -> router.getLocation().containsMember(node.member));
    nodes = preferNodes(nodes, node -> !node.mayLackDeletes());
    return nodes.stream().map(node -> node.member).toList();
  }

  private static List<Peer> preferNodes(List<Peer> nodes, Predicate<Peer> condition) {
    List<Peer> preferred = nodes.stream().filter(condition).toList();
    return preferred.isEmpty() ? nodes : preferred;
  }

  private final class Subscription implements FeedLink.Listener {
    final long historyId;
    private final FeedLink link;
    private final HotSetLoader loader;
    private final Timer tickTimer;
    private long sampledReadCount = budget.countReads();
    private int candidateCount = MIN_CANDIDATE_COUNT;
    private int maxClientCount = MAX_CLIENTS_PER_NODE;

    Subscription(long historyId) {
      this.historyId = historyId;
      link = new FeedLink(context, historyId, this, /* replayTickCount= */ 0);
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
      List<Member> nodes = listUsableNodes();
      // The first nodes can be cut off from the others.
      long count = candidateCount + link.countSilentTicks() / SILENT_TICKS_PER_CANDIDATE;
      var candidates = new ArrayList<>(nodes.subList(0, (int) Math.min(count, nodes.size())));
      Collections.rotate(candidates, context.getRandom().nextInt(Math.max(1, candidates.size())));
      return candidates;
    }

    @Override
    public boolean shouldReplace(Member source) {
      return !router.getLocation().containsMember(source)
          && listUsableNodes().stream().anyMatch(router.getLocation()::containsMember);
    }

    /** Widens the choice, and raises the limit once the choice includes every node. */
    @Override
    public void onRefusal() {
      if (candidateCount < listUsableNodes().size()) {
        candidateCount *= 2;
      } else {
        maxClientCount += Math.min(maxClientCount, Integer.MAX_VALUE - maxClientCount);
      }
    }

    @Override
    public Subscribe createRequest(int replayTickCount) {
      long readCount = budget.countReads() - sampledReadCount;
      sampledReadCount += readCount;
      return new Subscribe(
          historyId,
          Scope.CLUSTER,
          replayTickCount,
          maxClientCount,
          budget.computeDemand(),
          List.of(cache.sampler.takeSamples(readCount)),
          List.of());
    }

    @Override
    public void onFrame(Frame frame) {
      for (Segment segment : frame.segments()) {
        budget.chargeSegment(segment);
        tasks.addTask(
            1
                + segment.getFenceCount() / FENCES_PER_UNIT_COST
                + COST_PER_ENTRY * segment.entries().size(),
            () -> cache.applySegment(historyId, segment, loader::addSlot));
      }
    }
  }
}
