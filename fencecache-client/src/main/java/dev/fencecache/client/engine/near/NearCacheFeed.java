package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.StreamListener;
import dev.fencecache.core.link.StreamSubscriber;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the near cache from the invalidation stream while that pays. Each key read earns the client
 * a few records, and it unsubscribes when it has spent them. The relays' fan-out to all clients is
 * therefore bounded by the read rate, not by clients times writes. Confined to the event loop.
 */
public final class NearCacheFeed {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_SAVED_CHECK_COUNT = 10;
  private static final int MIN_PAUSE_CHECK_COUNT = 20;

  /** A subscription's wake-ups cost as much per check as this many records. */
  private static final int FIXED_COST = 200;

  // A backlog that is this old and this large is skipped. It would arrive all at once when the
  // pipeline recovers, and delay the reads on the event loop.
  private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BACKLOG_RECORD_COUNT = 4096;

  private final NodeContext context;
  private final Prober prober;
  private final Router router;
  private final NearCache nearCache;
  private final ClientCounters counters;
  private final Clock clock;
  private final NearCacheSettings settings;
  private final FencePoller poller;
  private @Nullable Timer timer;
  private @Nullable StreamSubscriber subscriber;
  private long subscribedHistoryId;
  private long previousReadCount;
  private long recordCredit;
  private int remainingPauseCount;
  private long previousPosition;
  // What the latest subscription to all slots has delivered.
  private long receivedRecordCount;
  private long receivedPositionCount;
  // The subscriber has no slots, and only shows when the relays have caught up.
  private boolean skippingBacklog;

  public NearCacheFeed(
      NodeContext context,
      Prober prober,
      Router router,
      NearCache nearCache,
      ClientCounters counters,
      DeadlineQueue deadlines,
      BackgroundQueue backgroundQueue,
      NearCacheSettings settings) {
    this.context = context;
    this.prober = prober;
    this.router = router;
    this.nearCache = nearCache;
    this.counters = counters;
    this.clock = context.getClock();
    this.settings = settings;
    this.poller = new FencePoller(context, deadlines, prober, router, nearCache, backgroundQueue);
  }

  public void start() {
    if (settings.maxBytes() > 0) {
      timer = context.scheduleRepeating(CHECK_INTERVAL_NANOS, this::checkSubscription);
    }
  }

  public void updateView(ClusterView view) {
    if (subscriber != null) {
      subscriber.setSources(view.getMembers(Role.RELAY));
    }
  }

  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    unsubscribe();
  }

  /** Counts failed reads too, or an overloaded client would unsubscribe and double its load. */
  private long countReads() {

    return counters.nearCacheHits.getCount()
        + counters.cacheHits.getCount()
        + counters.databaseReads.getCount()
        + counters.failedReads.getCount();
  }

  /** Without a stream, charges the records that one would have delivered. */
  private void updateCredit() {
    long readCount = countReads();
    long earnedCredit = (readCount - previousReadCount) * settings.maxRecordsPerRead() - FIXED_COST;
    previousReadCount = readCount;
    poller.setBudget(earnedCredit, CHECK_INTERVAL_NANOS);
    ProbeWindow window = prober.getWindow();
    if (subscriber == null || skippingBacklog) {
      // The limit keeps a past bulk transaction from preventing all later subscriptions.
      earnedCredit -=
          (long)
              ((double) Math.max(0, window.getNewestPosition() - previousPosition)
                  * Math.min(1, estimateRecordsPerPosition()));
    }
    previousPosition = window.getNewestPosition();
    long savedCredit = subscriber == null ? Math.max(0, recordCredit) : recordCredit;
    recordCredit =
        Math.min(
            savedCredit + earnedCredit,
            Math.max(savedCredit, earnedCredit * MAX_SAVED_CHECK_COUNT));
  }

  private void checkSubscription() {
    updateCredit();
    ProbeWindow window = prober.getWindow();
    if (recordCredit <= 0 || window.historyId != subscribedHistoryId) {
      unsubscribe();
    }
    if (remainingPauseCount > 0) {
      remainingPauseCount--;
    } else if (subscriber != null) {
      poller.checkLag();
      checkBacklog(window, subscriber.getPosition());
    } else if (recordCredit > 0) {
      startStream(window);
    }
  }

  private void checkBacklog(ProbeWindow window, long position) {
    long lagNanos = window.estimateLagNanos(position, clock.readNanos());
    double recordCount =
        (double) (window.getNewestPosition() - position) * estimateRecordsPerPosition();
    if (skippingBacklog) {
      if (lagNanos < CHECK_INTERVAL_NANOS) {
        resumeStream(window);
      }
    } else if (lagNanos > MAX_BACKLOG_NANOS && recordCount > MAX_BACKLOG_RECORD_COUNT) {
      subscribe(new LogPosition(window.historyId, position), SlotSet.of());
      if (!poller.isPolling()) {
        nearCache.endStream();
      }
    }
  }

  /** Continues the stream where the polls have brought it, or else starts a new one. */
  private void resumeStream(ProbeWindow window) {
    NearStream stream = nearCache.getStream();
    long nowNanos = clock.readNanos();
    OptionalLong position =
        stream == null
            ? OptionalLong.empty()
            : IntStream.range(0, Key.SLOT_COUNT)
                .mapToLong(stream::getPosition)
                .filter(reached -> window.estimateLagNanos(reached, nowNanos) <= MAX_BACKLOG_NANOS)
                .min();
    if (stream == null || position.isEmpty()) {
      startStream(window);
    } else {
      nearCache.skipRecords(stream, position.getAsLong());
      subscribe(new LogPosition(subscribedHistoryId, position.getAsLong()), SlotSet.ALL);
    }
  }

  private double estimateRecordsPerPosition() {
    return (double) receivedRecordCount / (double) Math.max(1, receivedPositionCount);
  }

  private void startStream(ProbeWindow window) {
    var start =
        new LogPosition(
            window.historyId, Math.max(window.openingPosition, window.getNewestPosition()));
    subscribe(start, SlotSet.ALL);
    context.getMetrics().getCounter("near_cache_subscriptions_total").increment();
    nearCache.startStream(start);
    receivedRecordCount = 0;
    receivedPositionCount = 0;
  }

  private void subscribe(LogPosition start, SlotSet slots) {
    if (subscriber != null) {
      subscriber.close();
    }
    subscribedHistoryId = start.historyId();
    skippingBacklog = slots.size() == 0;
    subscriber =
        new StreamSubscriber(
            context,
            router.getView().getMembers(Role.RELAY),
            start,
            slots,
            skippingBacklog ? new ProgressListener() : new RecordListener());
  }

  private void unsubscribe() {
    if (subscriber != null) {
      subscriber.close();
      subscriber = null;
      nearCache.endStream();
    }
  }

  /** Ignores batches, which prove nothing about the slots that they omit. */
  private class ProgressListener implements StreamListener {
    @Override
    public void onStreamStart(long position) {}

    @Override
    public void onBatch(OutboxBatch batch) {}

    @Override
    public void onHistoryMismatch() {
      prober.reportHistoryMismatch();
    }

    @Override
    public boolean needsSlotCounts() {
      return false;
    }
  }

  private final class RecordListener extends ProgressListener {
    @Override
    public void onStreamStart(long position) {
      nearCache.startStream(new LogPosition(subscribedHistoryId, position));
    }

    @Override
    public void onBatch(OutboxBatch batch) {
      poller.checkLag();
      nearCache.addBatch(batch);
      receivedRecordCount += batch.records().size();
      receivedPositionCount += batch.completeThrough() - batch.after();
      recordCredit -= batch.records().size();
      if (recordCredit + (countReads() - previousReadCount) * settings.maxRecordsPerRead() < 0) {
        remainingPauseCount =
            context.getRandom().nextInt(MIN_PAUSE_CHECK_COUNT, 3 * MIN_PAUSE_CHECK_COUNT);
        unsubscribe();
      }
    }
  }
}
