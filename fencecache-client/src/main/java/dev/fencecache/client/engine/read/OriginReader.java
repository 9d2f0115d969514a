package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.CacheUpdater;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Invariants;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.runtime.NodeContext;

/** Creates the reads that go to the database. Confined to the event loop. */
public final class OriginReader {
  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final Router router;
  private final ClientCounters counters;
  private final CacheUpdater cacheUpdater;
  private final NearCache nearCache;

  public OriginReader(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      ClientCounters counters,
      CacheUpdater cacheUpdater,
      NearCache nearCache) {
    this.context = context;
    this.deadlines = deadlines;
    this.prober = prober;
    this.router = router;
    this.counters = counters;
    this.cacheUpdater = cacheUpdater;
    this.nearCache = nearCache;
  }

  OriginRead createRead(
      Key key, LogPosition floor, ReadPriority priority, Callback<OriginRead.Result> callback) {
    return new OriginRead(
        context, deadlines, prober, router, counters, key, floor, priority, callback);
  }

  /**
   * Ends a lease with a fill or a release. Other readers wait on the lease, so this runs to its end
   * even if the read that obtained it has finished.
   *
   * @param historyId that of the request that obtained {@code grant}
   */
  void fillLease(
      Peer cacheNode,
      Key key,
      long historyId,
      CacheMessage.LeaseGrant grant,
      ReadPriority priority,
      Callback<Answer> callback) {
    Callback<OriginRead.Result> filler =
        Callback.of(
            result -> {
              Answer answer = result.signed().answer();
              Invariants.requireAtLeast(
                  "validThrough", answer.validThrough(), "leaseFloor", grant.leaseFloor());
              cacheUpdater.sendFills(key, result.signed(), cacheNode, grant);
              callback.onSuccess(answer.extendThrough(grant.promisedThrough()));
            },
            error -> {
              cacheNode.sendMessage(new CacheMessage.ReleaseLease(key, grant.leaseId(), error));
              callback.onFailure(error);
            });
    OriginRead read =
        createRead(key, new LogPosition(historyId, grant.leaseFloor()), priority, filler);
    if (priority == ReadPriority.NORMAL && nearCache.findAnswer(key) != null) {
      read.startPopularFill();
    } else {
      read.start();
    }
  }
}
