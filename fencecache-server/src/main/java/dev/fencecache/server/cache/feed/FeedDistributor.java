package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.link.FeedLink;
import dev.fencecache.core.link.FeedTree;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves the whole cluster's segments to clients and to nodes lower in the {@link FeedTree}. A root
 * collects them. Any other node forwards its source's frames, and collects only while it has none.
 *
 * <p>Invariant: each subscriber reports a greater depth than this node has. The links therefore
 * form no cycle, even among nodes with different member lists.
 */
final class FeedDistributor implements FeedCollector.Listener, FeedLink.Listener {

  // The subscribers of a failed node arrive within this time, and all need its last ticks.
  private static final int ARRIVAL_TICK_COUNT = 12;
  // Grows with the depth, so that a node's ancestors start to collect before it does.
  private static final int MAX_SILENT_TICKS_PER_LEVEL = 20;
  private static final int MAX_IDLE_TICK_COUNT = 20;
  private static final RequestError FULL_ERROR =
      RequestError.of(ErrorCode.OVERLOADED, "the feed has max_client_count subscribers");

  private final NodeContext context;
  private final long historyId;
  private final FeedSubscriptions subscriptions;
  private final TokenBucket sampleListBudget;
  private final SampleQueue samples = new SampleQueue();
  private FeedLayout layout;
  private @Nullable FeedLink link;
  private @Nullable FeedCollector collector;
  private int attemptCount;
  private int idleTickCount;

  /** {@code replayTickCount} is that of the first subscriber. */
  FeedDistributor(NodeContext context, long historyId, FeedLayout layout, int replayTickCount) {
    this.context = context;
    this.historyId = historyId;
    this.layout = layout;
    subscriptions = new FeedSubscriptions(context);
    sampleListBudget =
        new TokenBucket(
            context.getClock(),
            FeedMessage.MAX_SAMPLE_LIST_COUNT,
            FeedMessage.MAX_SAMPLE_LIST_COUNT);
    openSource(replayTickCount + ARRIVAL_TICK_COUNT);
  }

  void setLayout(FeedLayout newLayout) {
    boolean moved =
        !newLayout.sources().equals(layout.sources()) || newLayout.depth() != layout.depth();
    layout = newLayout;
    subscriptions.closeSubscribers(request -> !isDescendant(request));
    if (moved) {
      closeSource();
      openSource(ARRIVAL_TICK_COUNT);
    } else if (collector != null) {
      collector.setPlacement(layout.placement());
    }
  }

  void addSubscriber(Connection connection, Subscribe request) {
    if (!isDescendant(request)) {
      connection.close();
      return;
    }
    if (!subscriptions.tryAddSubscriber(connection, request)) {
      connection.send(new ControlMessage.Failure(0, FULL_ERROR));
      return;
    }
    for (ReadSamples list : request.samples()) {
      if (sampleListBudget.tryAcquire(1)) {
        if (collector == null) {
          samples.addList(list);
        } else {
          collector.addSamples(list);
        }
      }
    }
  }

  void removeSubscriber(Connection connection) {
    subscriptions.removeSubscriber(connection);
  }

  /** Returns whether the node has had a subscriber recently. */
  boolean handleTick() {
    subscriptions.expireSubscribers();
    if (link != null) {
      link.handleTick();
      long silentTickCount = link.countSilentTicks();
      if (collector == null
          && silentTickCount > (long) MAX_SILENT_TICKS_PER_LEVEL * layout.depth()) {
        startCollector(FeedMessage.RETAINED_TICK_COUNT);
      }
    }
    if (collector != null) {
      collector.handleTick();
      subscriptions.sendFrames();
    }
    idleTickCount = subscriptions.isEmpty() ? idleTickCount + 1 : 0;
    return idleTickCount < MAX_IDLE_TICK_COUNT;
  }

  void close() {
    subscriptions.close();
    closeSource();
  }

  @Override
  public Demand computeDemand() {
    return subscriptions.computeDemand();
  }

  @Override
  public void onSegment(Segment segment) {
    subscriptions.addSegment(segment);
  }

  /** The parent comes first, and after each failure the next source. */
  @Override
  public List<Member> listSources() {
    var sources = new ArrayList<>(layout.sources());
    Collections.rotate(sources, -attemptCount++);
    return sources;
  }

  @Override
  public boolean shouldReplace(Member source) {
    return !source.location().zone().equals(layout.zone());
  }

  @Override
  public Subscribe createRequest(int replayTickCount) {
    return new Subscribe(
        historyId,
        Scope.CLUSTER,
        replayTickCount,
        /* maxClientCount= */ 0,
        computeDemand(),
        samples.takeLists(),
        List.of(),
        layout.depth());
  }

  @Override
  public void onFrame(Frame frame) {
    frame.segments().forEach(subscriptions::addSegment);
    subscriptions.sendFrames();
    if (link != null && link.countSilentTicks() == 0) {
      attemptCount = 0;
      closeCollector();
    }
  }

  private boolean isDescendant(Subscribe request) {
    return request.depth() > layout.depth();
  }

  private void openSource(int replayTickCount) {
    int tickCount = Math.min(FeedMessage.RETAINED_TICK_COUNT, replayTickCount);
    if (layout.sources().isEmpty()) {
      startCollector(tickCount);
    } else {
      attemptCount = 0;
      link = new FeedLink(context, historyId, this, tickCount);
      link.start();
    }
  }

  private void startCollector(int replayTickCount) {
    context.getMetrics().getCounter("feed_collector_starts_total").increment();
    collector = new FeedCollector(context, historyId, this, layout.placement(), replayTickCount);
  }

  private void closeSource() {
    closeCollector();
    if (link != null) {
      link.close();
      link = null;
    }
  }

  private void closeCollector() {
    if (collector != null) {
      collector.close();
      collector = null;
    }
  }
}
