package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.CacheUpdater;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;

/** Creates the reads that go to the database. Confined to the event loop. */
public final class OriginReader {
  final Router router;
  final CacheUpdater cacheUpdater;
  final Clock clock;
  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final ClientCounters counters;
  private final NearCache nearCache;
  private final PrimaryReadWindow primaryWindow = new PrimaryReadWindow();

  public OriginReader(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      ClientCounters counters,
      CacheUpdater cacheUpdater,
      NearCache nearCache) {
    this.context = context;
    this.clock = context.getClock();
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
        context,
        deadlines,
        prober,
        router,
        counters,
        primaryWindow,
        key,
        floor,
        priority,
        callback);
  }

  /** Starts the read of a {@link LeaseFill}. */
  void startFillRead(
      Key key, LogPosition floor, ReadPriority priority, Callback<OriginRead.Result> callback) {
    OriginRead read = createRead(key, floor, priority, callback);
    if (priority == ReadPriority.NORMAL && nearCache.findAnswer(key) != null) {
      read.startPopularFill();
    } else {
      read.start();
    }
  }
}
