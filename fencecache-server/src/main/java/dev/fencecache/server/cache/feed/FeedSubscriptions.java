package dev.fencecache.server.cache.feed;

import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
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

  // A client's frame can occupy the link for over a millisecond, so replies to reads go in between.
  private static final long CLIENT_FRAME_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();
  private static final int MAX_FRAME_INTERVAL_COUNT = 8;

  private static final List<Scope> SCOPES = List.of(Scope.values());

  /** The segments of one tick, by the smallest scope that includes them. */
  private record Tick(List<Segment> own, List<Segment> group, List<Segment> others) {
    Tick() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    List<Segment> getSegments(Scope scope) {
      return switch (scope) {
        case NODE -> own;
        case GROUP -> group;
        case CLUSTER -> others;
      };
    }
  }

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
  private final List<Tick> pastTicks = new ArrayList<>();
  private final NodeContext context;
  private final Counter sentEntryCounter;
  private Tick currentTick = new Tick();
  private long tick;

  FeedSubscriptions(NodeContext context) {
    this.context = context;
    sentEntryCounter = context.getMetrics().getCounter("feed_sent_entries_total");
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
    currentTick.getSegments(scope).add(segment);
  }

  /** Sends the frames of the current tick, and starts the next. */
  void sendFrames() {
    int clientCount = 0;
    for (Map.Entry<Connection, Subscriber> entry : subscribers.entrySet()) {
      Connection connection = entry.getKey();
      Subscriber subscriber = entry.getValue();
      if (tick - subscriber.renewedTick > EXPIRY_TICK_COUNT) {
        connection.close();
      } else if (connection.isWritable()) {
        Frame frame = createFrame(subscriber);
        subscriber.nextTick = tick + 1;
        if (subscriber.request.scope() == Scope.CLUSTER) {
          int intervalCount = 1 + clientCount++ % MAX_FRAME_INTERVAL_COUNT;
          context.schedule(
              intervalCount * CLIENT_FRAME_INTERVAL_NANOS, () -> connection.send(frame));
        } else {
          connection.send(frame);
        }
      }
    }
    for (Scope scope : SCOPES) {
      currentTick.getSegments(scope).replaceAll(segment -> segment.withEntries(List.of()));
    }
    pastTicks.add(currentTick);
    if (pastTicks.size() > FeedMessage.RETAINED_TICK_COUNT) {
      pastTicks.removeFirst();
    }
    currentTick = new Tick();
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

  private void selectSegments(Tick source, Subscribe request, List<Segment> target) {
    for (Scope scope : SCOPES.subList(0, SCOPES.indexOf(request.scope()) + 1)) {
      for (Segment segment : source.getSegments(scope)) {
        target.add(selectEntries(segment, request));
      }
    }
  }

  private Segment selectEntries(Segment segment, Subscribe request) {
    List<HotEntry> entries = segment.entries();
    if (!entries.isEmpty()) {
      // A member of this node's group passes all entries on to the other groups.
      if (request.scope() != Scope.NODE) {
        entries = new ArrayList<>(entries);
        entries.removeIf(entry -> !request.demand().covers(entry.minDemand()));
      }
      sentEntryCounter.add(entries.size());
    }
    if (request.scope() == Scope.CLUSTER) {
      return segment.withEntries(entries);
    }
    return entries.size() == segment.entries().size()
        ? segment
        : new Segment(
            segment.ranges(), segment.fences(), entries, segment.demand(), segment.samples());
  }
}
