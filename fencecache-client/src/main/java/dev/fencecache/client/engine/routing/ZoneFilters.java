package dev.fencecache.client.engine.routing;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Predicts misses in this zone's copies from their {@link KeyFilter}s, so that such a read takes
 * one round trip, to the owner, instead of two. A wrong prediction costs time only. The filters are
 * fetched while the misses repay that. Confined to the event loop.
 */
final class ZoneFilters {
  // A key that is filled meanwhile is read from the owner once more by each other client.
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long MAX_AGE_NANOS = 2 * MAX_INTERVAL_NANOS;
  // Fetching a filter costs about as much as three round trips.
  private static final int MIN_MISSES_PER_FETCH = 8;
  // Limits the heap to about 4 MiB.
  private static final int MAX_FILTER_COUNT = 256;

  private record Snapshot(KeyFilter filter, long fetchedAtNanos) {}

  private final Clock clock;
  private final Router router;
  private final Counter skipCounter;
  private @Nullable Snapshot[] snapshots = {};
  private int nodeCount;
  private int filtersPerNode = 1;
  private long intervalNanos = Long.MAX_VALUE;
  private long countedSinceNanos;
  private long missCount;
  private boolean fetching;

  ZoneFilters(NodeContext context, Router router) {
    this.clock = context.getClock();
    this.router = router;
    skipCounter = context.getMetrics().getCounter("skipped_zone_copies_total");
    countedSinceNanos = clock.readNanos();
  }

  /** Discards the filters. {@code localNodeCount} is 0 without zones. */
  void setNodeCount(int localNodeCount) {
    nodeCount = localNodeCount;
    snapshots = new Snapshot[nodeCount == 0 ? 0 : Key.SLOT_COUNT];
  }

  /**
   * Returns whether {@code copy} lacks the key. The caller then fills it, so the next call says no.
   */
  boolean takePredictedMiss(Key key, Peer copy) {
    Snapshot snapshot = snapshots[key.getSlot()];
    if (snapshot == null
        || clock.readNanos() - snapshot.fetchedAtNanos() > MAX_AGE_NANOS
        || !snapshot.filter().addKey(key.getSlot(), (int) key.getHash())) {
      return false;
    }
    skipCounter.increment();
    recordMiss(key, copy);
    return true;
  }

  /** Counts a miss in {@code copy}, which is in this zone and does not own the key. */
  void recordMiss(Key key, Peer copy) {
    long nowNanos = clock.readNanos();
    missCount++;
    if (nowNanos - countedSinceNanos >= MIN_INTERVAL_NANOS) {
      long filterCount = (long) nodeCount * filtersPerNode;
      long repaidNanos = (nowNanos - countedSinceNanos) / missCount * MIN_MISSES_PER_FETCH;
      intervalNanos =
          filterCount > MAX_FILTER_COUNT || repaidNanos > MAX_INTERVAL_NANOS / filterCount
              ? Long.MAX_VALUE
              : Math.max(MIN_INTERVAL_NANOS, repaidNanos * filterCount);
      countedSinceNanos = nowNanos;
      missCount = 0;
    }
    Snapshot snapshot = snapshots[key.getSlot()];
    if (!fetching
        && intervalNanos != Long.MAX_VALUE
        && (snapshot == null || nowNanos - snapshot.fetchedAtNanos() >= intervalNanos)
        && copy.isResponsive()) {
      fetching = true;
      copy.sendBackgroundCall(new FilterCall(copy, key.getSlot()));
    }
  }

  private final class FilterCall extends Call {
    private final int slot;

    FilterCall(Peer peer, int slot) {
      super(peer);
      this.slot = slot;
    }

    @Override
    protected Message createRequest() {
      return new CacheMessage.KeyFilterRequest(callId, slot);
    }

    @Override
    protected void onReply(Message reply) {
      if (!(reply instanceof CacheMessage.KeyFilterReply filterReply)) {
        rejectReply(reply);
        return;
      }
      fetching = false;
      KeyFilter filter = filterReply.filter();
      filtersPerNode = Key.SLOT_COUNT / filter.slotCount();
      // The reply's array must not be modified.
      var snapshot =
          new Snapshot(
              new KeyFilter(filter.firstSlot(), filter.slotCount(), filter.words().clone()),
              sentAtNanos);
      for (int index = 0; snapshots.length > 0 && index < filter.slotCount(); index++) {
        int filteredSlot = filter.firstSlot() + index;
        if (router.getPreferenceList(filteredSlot)[0].equals(peer)) {
          snapshots[filteredSlot] = snapshot;
        }
      }
    }

    /** The next interval tries again. */
    @Override
    protected void onError(RequestError error) {
      fetching = false;
      intervalNanos = Long.MAX_VALUE;
    }

    @Override
    protected boolean onSlow() {
      return true;
    }
  }
}
