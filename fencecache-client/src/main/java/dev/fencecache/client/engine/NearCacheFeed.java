package dev.fencecache.client.engine;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.StreamListener;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the near cache from the invalidation stream while that pays. Each key read earns the client
 * a few records, and it unsubscribes when it has spent them. The relays' fan-out to all clients is
 * therefore bounded by the read rate, not by clients times writes. Confined to the event loop.
 */
final class NearCacheFeed {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_SAVED_CHECK_COUNT = 10;
  private static final int MIN_PAUSE_CHECK_COUNT = 20;

  /** A subscription's wake-ups cost as much per check as this many records. */
  private static final int FIXED_COST = 200;

  private final EngineComponents engine;
  private final NearCacheSettings settings;
  private @Nullable Timer timer;
  private @Nullable StreamSubscriber subscriber;
  private long subscribedHistoryId;
  private long previousReadCount;
  private long recordCredit;
  private int remainingPauseCount;

  NearCacheFeed(EngineComponents engine, NearCacheSettings settings) {
    this.engine = engine;
    this.settings = settings;
  }

  void start() {
    if (settings.maxBytes() > 0) {
      timer = engine.context.scheduleRepeating(CHECK_INTERVAL_NANOS, this::checkSubscription);
    }
  }

  void updateView(ClusterView view) {
    if (subscriber != null) {
      subscriber.setSources(view.getMembers(Role.RELAY));
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
    unsubscribe();
  }

  private void checkSubscription() {
    ClientCounters counters = engine.counters;
    long readCount =
        counters.nearCacheHits.getCount()
            + counters.cacheHits.getCount()
            + counters.databaseReads.getCount();
    long earnedCredit = (readCount - previousReadCount) * settings.maxRecordsPerRead() - FIXED_COST;
    previousReadCount = readCount;
    long savedCredit = Math.max(0, recordCredit);
    recordCredit =
        Math.min(
            savedCredit + earnedCredit,
            Math.max(savedCredit, earnedCredit * MAX_SAVED_CHECK_COUNT));
    ProbeWindow window = engine.prober.getWindow();
    if (recordCredit <= 0 || window.historyId != subscribedHistoryId) {
      unsubscribe();
    }
    if (remainingPauseCount > 0) {
      remainingPauseCount--;
    } else if (subscriber == null && recordCredit > 0) {
      subscribe(
          new LogPosition(
              window.historyId, Math.max(window.openingPosition, window.getNewestPosition())));
    }
  }

  private void subscribe(LogPosition start) {
    engine.context.getMetrics().getCounter("near_cache_subscriptions_total").increment();
    subscribedHistoryId = start.historyId();
    engine.nearCache.startStream(start);
    subscriber =
        new StreamSubscriber(
            engine.context,
            engine.router.getView().getMembers(Role.RELAY),
            start,
            SlotSet.ALL,
            new Listener());
  }

  private void unsubscribe() {
    if (subscriber != null) {
      subscriber.close();
      subscriber = null;
      engine.nearCache.endStream();
    }
  }

  private final class Listener implements StreamListener {
    @Override
    public void onStreamStart(long position) {
      engine.nearCache.startStream(new LogPosition(subscribedHistoryId, position));
    }

    @Override
    public void onBatch(OutboxBatch batch) {
      engine.nearCache.applyBatch(batch);
      recordCredit -= batch.records().size();
      if (recordCredit < 0) {
        remainingPauseCount =
            engine.context.getRandom().nextInt(MIN_PAUSE_CHECK_COUNT, 3 * MIN_PAUSE_CHECK_COUNT);
        unsubscribe();
      }
    }

    @Override
    public void onHistoryMismatch() {
      engine.prober.reportHistoryMismatch();
    }

    @Override
    public boolean needsSlotCounts() {
      return false;
    }
  }
}
