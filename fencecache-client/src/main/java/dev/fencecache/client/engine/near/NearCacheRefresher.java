package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayDeque;

/**
 * Fetches the new value of an invalidated near entry before a caller needs it. The request joins a
 * write that goes to the node anyway, so it replaces a read's system calls and wake-ups with a few
 * bytes. It takes no lease, and so never causes a database read. Confined to the event loop.
 */
final class NearCacheRefresher extends DeadlineQueue.Entry {
  private static final int MAX_QUEUED_COUNT = 8192;
  private static final int CHECKS_PER_LEAD_TIME = 4;

  private record Invalidation(NearEntry entry, long position, long dueAtNanos) {}

  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final Router router;
  private final NearCache nearCache;
  private final Clock clock;
  private final Counter refreshCounter;
  // A refresh is due this long before the entry's reuse ends. The wait until then merges the edits
  // of one key, and lets the writer's value reach the node.
  private final long leadNanos;
  private final ArrayDeque<Invalidation> invalidations = new ArrayDeque<>();

  NearCacheRefresher(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      NearCache nearCache,
      NearCacheSettings settings) {

    this.deadlines = deadlines;
    this.prober = prober;
    this.router = router;
    this.nearCache = nearCache;
    this.clock = context.getClock();
    this.refreshCounter = context.getMetrics().getCounter("near_cache_refreshes_total");
    this.leadNanos = settings.reuseDuration().toNanos() / 2;
  }

  /** Schedules the refresh of an entry that a write at {@code position} has outdated. */
  void scheduleRefresh(NearEntry entry, long position, long reuseEndNanos) {
    long dueAtNanos = reuseEndNanos - leadNanos;
    if (invalidations.isEmpty()) {
      deadlines.schedule(this, dueAtNanos);
    }
    if (invalidations.size() < MAX_QUEUED_COUNT) {
      invalidations.add(new Invalidation(entry, position, dueAtNanos));
    }
  }

  @Override
  protected void onDeadline() {
    long nowNanos = clock.readNanos();
    while (!invalidations.isEmpty() && invalidations.element().dueAtNanos() - nowNanos <= 0) {
      Invalidation due = invalidations.remove();
      requestRefresh(due.entry(), due.position());
    }
    if (!invalidations.isEmpty()) {
      deadlines.schedule(this, nowNanos + leadNanos / CHECKS_PER_LEAD_TIME);
    }
  }

  /** Each refresh spends one recorded read, so refreshes never outnumber reads. */
  private void requestRefresh(NearEntry entry, long position) {
    if (entry.evictionIndex == NearEntry.REMOVED || !entry.trySpendRefreshCredit()) {
      return;
    }
    Key key = entry.createKey();
    Peer[] nodes = router.getPreferenceList(key);
    int rank = router.findResponsiveCopy(nodes, 0);
    if (rank != Router.NO_RANK) {
      nodes[rank].piggybackCall(new RefreshCall(nodes[rank], key, position));
    }
  }

  private final class RefreshCall extends Call {
    private final Key key;
    private final long floor;

    RefreshCall(Peer cacheNode, Key key, long floor) {
      super(cacheNode);
      this.key = key;
      this.floor = floor;
    }

    @Override
    protected Message createRequest() {
      return new CacheMessage.Get(
          callId,
          key,
          prober.getWindow().historyId,
          floor,
          LargeValueLink.MAX_SMALL_VALUE_BYTES,
          /* hitOnly= */ true);
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof CacheMessage.Hit hit) {
        refreshCounter.increment();
        nearCache.refreshEntry(key, hit.answer());
      }
    }

    @Override
    protected void onError(RequestError error) {
      // The next read of the key fetches it.
    }

    @Override
    protected boolean onSlow() {
      return true;
    }
  }
}
