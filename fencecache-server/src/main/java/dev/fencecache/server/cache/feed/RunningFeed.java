package dev.fencecache.server.cache.feed;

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
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** A cache node's part of the feed, for as long as any client of the cluster subscribes. */
final class RunningFeed implements FeedExchange.Listener {

  // Limits for the whole cluster, of which each node has an equal share.
  private static final double MAX_ENTRY_BYTES_PER_SECOND = 16 << 20;
  private static final double MAX_SAMPLES_PER_SECOND = 65_536;

  private static final int MAX_SAMPLE_LISTS_PER_TICK = 64;
  private static final int PAGE_BYTES = 64 * 1024;
  private static final int DEMAND_WINDOW_TICK_COUNT = 40;
  // Each hop shortens a demand, so that nodes do not keep each other running.
  private static final int DEMAND_TICKS_PER_HOP = 20;

  private final NodeContext context;
  private final long historyId;
  private final ObjIntConsumer<Key> readListener;
  private final SlotReporter reporter;
  private final HotSet hotSet;
  private final FeedSubscriptions subscriptions;
  private final FeedExchange exchange;
  private List<ReadSamples> clientSamples = new ArrayList<>();
  private int[] ranks;
  private TokenBucket entryBudget;
  private TokenBucket sampleBudget;
  // The highest demand on any node: in this window, and in this and the previous one.
  private Demand windowDemand = Demand.NONE;
  private Demand clusterDemand = Demand.NONE;
  private int remainingTickCount;
  private long tick;

  RunningFeed(
      NodeContext context, FeedSource source, ObjIntConsumer<Key> readListener, FeedLayout layout) {
    this.context = context;
    this.historyId = source.getHistoryId();
    this.readListener = readListener;
    reporter = new SlotReporter(source);
    hotSet = new HotSet(source);
    subscriptions = new FeedSubscriptions(context);
    exchange = new FeedExchange(context, historyId, this);
    setLayout(layout);
  }

  void setLayout(FeedLayout layout) {
    int nodeCount = Math.max(1, layout.nodes().size());
    double bytesPerSecond = MAX_ENTRY_BYTES_PER_SECOND / nodeCount;
    double samplesPerSecond = MAX_SAMPLES_PER_SECOND / nodeCount;
    entryBudget =
        new TokenBucket(
            context.getClock(), bytesPerSecond, 2 * HotSet.MAX_ENTRY_BYTES + bytesPerSecond / 10);
    sampleBudget = new TokenBucket(context.getClock(), samplesPerSecond, samplesPerSecond);
    ranks = layout.ranks();
    reporter.setRanks(ranks, layout.copyCount());
    hotSet.setStoredSlotCount(layout.storedSlotCount());
    exchange.setNodes(layout.nodes());
  }

  void addSubscriber(Connection connection, Subscribe request) {
    subscriptions.addSubscriber(connection, request);
    remainingTickCount = Math.max(remainingTickCount, request.demandTickCount());
    ReadSamples samples = request.samples();
    if (samples != null && clientSamples.size() < MAX_SAMPLE_LISTS_PER_TICK) {
      int count = (int) Math.min(samples.keyHashes().length, sampleBudget.getAvailableTokens());
      // A few samples for many reads would make their keys look hot.
      if (count > samples.keyHashes().length / 8 && sampleBudget.tryAcquire(count)) {
        clientSamples.add(
            new ReadSamples(samples.readCount(), Arrays.copyOf(samples.keyHashes(), count)));
      }
    }
  }

  void removeSubscriber(Connection connection) {
    subscriptions.removeSubscriber(connection);
  }

  void recordFill(Key key) {
    hotSet.recordFill(key);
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
    Demand clientDemand = subscriptions.computeClientDemand();
    addStatistics(clientDemand, clientSamples);
    hotSet.continuePass(clusterDemand);
    SlotReporter.Report report = reporter.createReport();
    List<HotEntry> entries =
        hotSet.takeChangedEntries(reporter::isReported, clusterDemand, entryBudget);
    subscriptions.addSegment(
        Scope.NODE,
        new Segment(report.ranges(), report.fences(), entries, clientDemand, clientSamples));
    clientSamples = new ArrayList<>();
    subscriptions.sendFrames();
    exchange.handleTick();
    return --remainingTickCount > 0;
  }

  void close() {
    subscriptions.close();
    exchange.close();
  }

  @Override
  public Subscribe createRequest(Scope scope, int replayTickCount) {
    return new Subscribe(
        historyId,
        scope,
        replayTickCount,
        Math.max(0, remainingTickCount - DEMAND_TICKS_PER_HOP),
        subscriptions.computeClientDemand(),
        null);
  }

  @Override
  public void onSegment(Scope scope, Segment segment) {
    subscriptions.addSegment(scope, segment);
    segment.ranges().forEach(reporter::observeRange);
    addStatistics(segment.demand(), segment.samples());
  }

  private void addStatistics(Demand demand, List<ReadSamples> sampleLists) {
    windowDemand = windowDemand.mergeWith(demand);
    clusterDemand = clusterDemand.mergeWith(demand);
    for (ReadSamples samples : sampleLists) {
      hotSet.addTotalReads(samples.readCount());
      float weight = (float) samples.readCount() / samples.keyHashes().length;
      for (long keyHash : samples.keyHashes()) {
        int slot = Key.computeSlot(keyHash);
        Key key = ranks[slot] < 0 ? null : hotSet.addSample(keyHash, weight, clusterDemand);
        if (key != null && reporter.isReported(slot)) {
          readListener.accept(key, Math.round(weight));
        }
      }
    }
  }
}
