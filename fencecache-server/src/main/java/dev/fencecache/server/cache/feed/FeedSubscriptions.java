package dev.fencecache.server.cache.feed;

import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends each tick's segments to this node's subscribers. A subscriber is a cursor into the recent
 * ticks, so a slow one costs no memory and delays no other. It misses entries, but no fence.
 */
final class FeedSubscriptions {

  private static final int EXPIRY_TICK_COUNT = 200;

  /** A segment, with the smallest scope that includes it. */
  private record ScopedSegment(Scope scope, Segment segment) {}

  private static final class Subscriber {
    Subscribe request;
    long renewedTick;
    long nextTick;

    Subscriber(Subscribe request, long nextTick) {
      this.request = request;
      this.nextTick = nextTick;
    }
  }

  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  // The ticks before the current one, oldest first, without entries.
  private final List<List<ScopedSegment>> pastTicks = new ArrayList<>();
  private final Counter sentEntryCounter;
  private List<ScopedSegment> currentTick = new ArrayList<>();
  private long tick;

  FeedSubscriptions(Metrics metrics) {
    sentEntryCounter = metrics.getCounter("feed_sent_entries_total");
  }

  void addSubscriber(Connection connection, Subscribe request) {
    Subscriber subscriber =
        subscribers.computeIfAbsent(
            connection, _ -> new Subscriber(request, tick - request.replayTickCount()));
    subscriber.request = request;
    subscriber.renewedTick = tick;
  }

  void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
  }

  /** Returns the demand that covers every client of this node. */
  Demand computeClientDemand() {
    Demand demand = Demand.NONE;
    for (Subscriber subscriber : subscribers.values()) {
      if (subscriber.request.scope() == Scope.CLUSTER) {
        demand = demand.mergeWith(subscriber.request.demand());
      }
    }
    return demand;
  }

  void addSegment(Scope scope, Segment segment) {
    currentTick.add(new ScopedSegment(scope, segment));
  }

  /** Sends the frames of the current tick, and starts the next. */
  void sendFrames() {
    subscribers.forEach(
        (connection, subscriber) -> {
          if (tick - subscriber.renewedTick > EXPIRY_TICK_COUNT) {
            connection.close();
          } else if (connection.isWritable()) {
            connection.send(createFrame(subscriber));
            subscriber.nextTick = tick + 1;
          }
        });
    currentTick.replaceAll(
        scoped -> new ScopedSegment(scoped.scope(), scoped.segment().withEntries(List.of())));
    pastTicks.add(currentTick);
    if (pastTicks.size() > FeedMessage.RETAINED_TICK_COUNT) {
      pastTicks.removeFirst();
    }
    currentTick = new ArrayList<>();
    tick++;
  }

  void close() {
    subscribers.keySet().forEach(Connection::close);
  }

  private Frame createFrame(Subscriber subscriber) {
    var segments = new ArrayList<Segment>();
    int missedCount = (int) Math.min(pastTicks.size(), tick - subscriber.nextTick);
    for (int index = pastTicks.size() - missedCount; index < pastTicks.size(); index++) {
      selectSegments(pastTicks.get(index), subscriber.request, segments);
    }
    selectSegments(currentTick, subscriber.request, segments);
    return new Frame(subscriber.request.historyId(), segments);
  }

  private void selectSegments(
      List<ScopedSegment> candidates, Subscribe request, List<Segment> target) {
    for (ScopedSegment candidate : candidates) {
      if (candidate.scope().compareTo(request.scope()) > 0) {
        continue;
      }
      Segment segment = candidate.segment();
      var entries = new ArrayList<HotEntry>(segment.entries().size());
      for (HotEntry entry : segment.entries()) {
        // A member of this node's group passes the entries on to the other groups.
        if (request.scope() == Scope.NODE || request.demand().covers(entry.minDemand())) {
          entries.add(entry);
        }
      }
      sentEntryCounter.add(entries.size());
      target.add(
          request.scope() == Scope.CLUSTER
              ? segment.withEntries(entries)
              : new Segment(
                  segment.ranges(),
                  segment.fences(),
                  entries,
                  segment.demand(),
                  segment.samples()));
    }
  }
}
