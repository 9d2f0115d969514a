package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.HotEntries;
import dev.fencecache.core.message.FeedMessage.HotEntriesRequest;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A cache node's part of the feed, for as long as any client of the cluster subscribes. It sends
 * its segments to the collectors, and serves the whole feed only while that has subscribers.
 */
final class RunningFeed {

  // For the whole cluster, of which each node has an equal share.
  private static final double MAX_ENTRY_BYTES_PER_SECOND = 16 << 20;

  private static final int PAGE_BYTES = 64 * 1024;
  private static final int DEMAND_WINDOW_TICK_COUNT = 40;
  // The segments continue meanwhile, so that the successor of a failed collector finds no gap.
  private static final int MAX_IDLE_TICK_COUNT = 160;

  private final NodeContext context;
  private final long historyId;
  private final ObjIntConsumer<Key> readListener;
  private final SlotReporter reporter;
  private final HotSet hotSet;
  private final FeedSubscriptions collectors;
  private @Nullable FeedDistributor distributor;
  private FeedLayout layout;
  private TokenBucket entryBudget;
  // The highest demand of any collector: in this window, and in this and the previous one.
  private Demand windowDemand = Demand.NONE;
  private Demand clusterDemand = Demand.NONE;
  private int idleTickCount;
  private long tick;

  RunningFeed(
      NodeContext context, FeedSource source, ObjIntConsumer<Key> readListener, FeedLayout layout) {
    this.context = context;
    this.historyId = source.getHistoryId();
    this.readListener = readListener;
    reporter = new SlotReporter(source);
    hotSet = new HotSet(source);
    collectors = new FeedSubscriptions(context);
    setLayout(layout);
  }

  void setLayout(FeedLayout newLayout) {
    layout = newLayout;
    double bytesPerSecond =
        MAX_ENTRY_BYTES_PER_SECOND / Math.max(1, layout.placement().getCacheNodes().size());
    entryBudget =
        new TokenBucket(
            context.getClock(), bytesPerSecond, 2 * HotSet.MAX_ENTRY_BYTES + bytesPerSecond / 10);
    reporter.setRanks(layout.ranks(), layout.placement().getCopyCount());
    hotSet.setCompleteSlots(layout.completeSlots());
    if (distributor != null) {
      distributor.setLayout(layout);
    }
  }

  void addSubscriber(Connection connection, Subscribe request) {
    if (request.scope() == Scope.CLUSTER) {
      if (distributor == null) {
        distributor = new FeedDistributor(context, historyId, layout, request.replayTickCount());
      }
      distributor.addSubscriber(connection, request);
    } else if (collectors.tryAddSubscriber(connection, request)) {
      windowDemand = windowDemand.mergeWith(request.demand());
      clusterDemand = clusterDemand.mergeWith(request.demand());
      request.samples().forEach(this::addSamples);
    }
  }

  void removeSubscriber(Connection connection) {
    collectors.removeSubscriber(connection);
    if (distributor != null) {
      distributor.removeSubscriber(connection);
    }
  }

  boolean isHot(Key key) {
    return hotSet.isHot(key);
  }

  boolean isReported(int slot) {
    return reporter.isReported(slot);
  }

  boolean isPushed(long keyHash) {
    return hotSet.isPushed(keyHash);
  }

  void recordFill(Key key, @Nullable AnswerDelta delta) {
    hotSet.recordFill(key, delta);
  }

  HotEntries listHotEntries(HotEntriesRequest request) {
    var entries = new ArrayList<HotEntry>();
    int byteCount = 0;
    for (int slot : request.slots().toArray()) {
      if (byteCount >= PAGE_BYTES) {
        return new HotEntries(request.callId(), historyId, slot, entries);
      }
      // Searching a slot is work even if it has no entry to send.
      byteCount += HotEntry.OVERHEAD_BYTES;
      for (HotEntry entry : hotSet.listEntries(slot, request.demand())) {
        entries.add(entry);
        byteCount += entry.computeCostBytes();
      }
    }
    return new HotEntries(request.callId(), historyId, Key.SLOT_COUNT, entries);
  }

  /** Sends this node's segment and its frames. Returns whether the feed is still in demand. */
  boolean handleTick() {
    if (++tick % DEMAND_WINDOW_TICK_COUNT == 0) {
      clusterDemand = windowDemand;
      windowDemand = Demand.NONE;
    }
    collectors.expireSubscribers();
    hotSet.continuePass(clusterDemand);
    SlotReporter.Report report = reporter.createReport(collectors.listVacancies());
    List<HotEntry> entries =
        hotSet.takeChangedEntries(reporter::isReported, clusterDemand, entryBudget);
    collectors.addSegment(new Segment(report.ranges(), report.fences(), entries));
    collectors.sendFrames();
    if (distributor != null && !distributor.handleTick()) {
      distributor.close();
      distributor = null;
    }
    idleTickCount = collectors.isEmpty() && distributor == null ? idleTickCount + 1 : 0;
    return idleTickCount < MAX_IDLE_TICK_COUNT;
  }

  void close() {
    collectors.close();
    if (distributor != null) {
      distributor.close();
    }
  }

  private void addSamples(ReadSamples samples) {
    hotSet.addTotalReads(samples.readCount());
    float weight = (float) samples.readCount() / samples.sampleCount();
    for (long keyHash : samples.keyHashes()) {
      int slot = Key.computeSlot(keyHash);
      Key key = layout.ranks()[slot] < 0 ? null : hotSet.addSample(keyHash, weight, clusterDemand);
      if (key != null && reporter.isReported(slot)) {
        readListener.accept(key, Math.round(weight));
      }
    }
  }
}
