package dev.fencecache.client.engine;

import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import java.util.ArrayDeque;

/**
 * Fetches the new value of an invalidated near entry before a caller needs it. The request joins a
 * write that goes to the node anyway, so it replaces a read's system calls and wake-ups with a few
 * bytes. It takes no lease, and so never causes a database read. Confined to the event loop.
 */
final class NearCacheRefresher extends DeadlineQueue.Entry {
  private static final int MAX_QUEUED_COUNT = 8192;
  private static final int CHECKS_PER_DELAY = 4;

  private record Invalidation(OutboxRecord record, long dueAtNanos) {}

  private final EngineComponents engine;
  private final Counter refreshCounter;
  // The delay merges the edits of one key, and lets the writer's value reach the node.
  private final long delayNanos;
  private final ArrayDeque<Invalidation> invalidations = new ArrayDeque<>();

  NearCacheRefresher(EngineComponents engine, NearCacheSettings settings) {
    this.engine = engine;
    this.refreshCounter = engine.context.getMetrics().getCounter("near_cache_refreshes_total");
    this.delayNanos = settings.reuseDuration().toNanos() / 2;
  }

  void scheduleRefresh(OutboxRecord record, long nowNanos) {

    if (invalidations.isEmpty()) {
      engine.deadlines.schedule(this, nowNanos + delayNanos);
    }
    if (invalidations.size() < MAX_QUEUED_COUNT) {
      invalidations.add(new Invalidation(record, nowNanos + delayNanos));
    }
  }

  @Override
  void onDeadline() {
    long nowNanos = engine.clock.readNanos();
    while (!invalidations.isEmpty() && invalidations.element().dueAtNanos() - nowNanos <= 0) {
      requestRefresh(invalidations.remove().record());
    }
    if (!invalidations.isEmpty()) {
      engine.deadlines.schedule(this, nowNanos + delayNanos / CHECKS_PER_DELAY);
    }
  }

  private void requestRefresh(OutboxRecord record) {
    if (!engine.nearCache.tryJustifyRefresh(record)) {
      return;
    }
    Peer[] nodes = engine.router.getPreferenceList(record.key());
    int rank = engine.router.findResponsiveCopy(nodes, 0);
    if (rank != Router.NO_RANK) {
      nodes[rank].piggybackCall(new RefreshCall(nodes[rank], record));
    }
  }

  private final class RefreshCall extends Call {
    private final OutboxRecord record;

    RefreshCall(Peer cacheNode, OutboxRecord record) {
      super(cacheNode);
      this.record = record;
    }

    @Override
    Message createRequest() {
      return new CacheMessage.Get(
          callId,
          record.key(),
          engine.prober.getWindow().historyId,
          record.position(),
          LargeValueLink.MAX_SMALL_VALUE_BYTES,
          /* hitOnly= */ true);
    }

    @Override
    void onReply(Message reply) {
      if (reply instanceof CacheMessage.Hit hit) {
        refreshCounter.increment();
        engine.nearCache.refreshEntry(record.key(), hit.answer());
      }
    }

    @Override
    void onError(RequestError error) {
      // The next read of the key fetches it.
    }

    @Override
    boolean onSlow() {
      return true;
    }
  }
}
