package dev.fencecache.server.cache.feed;

import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.message.FeedMessage.Vacancy;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Sends each tick's segments to this node's subscribers. A subscriber is a cursor into the recent
 * ticks, so a slow one costs no memory and delays no other. It misses entries, but no fence unless
 * the missed ones exceed a frame.
 */
final class FeedSubscriptions {

  private static final int EXPIRY_TICK_COUNT = 200;

  // A client's frame can occupy the link for over a millisecond, so replies to reads go in between.
  private static final long CLIENT_FRAME_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();
  private static final int MAX_FRAME_INTERVAL_COUNT = 8;

  // Segments may be lost. The replays that a node receives become part of its own ticks, so their
  // sum has no other bound.
  private static final long MAX_FRAME_BYTES = 8 << 20;

  private static final class Subscriber {
    Subscribe request;
    int remainingTickCount;
    long nextTick;

    Subscriber(Subscribe request, long nextTick) {
      this.request = request;
      this.nextTick = nextTick;
    }
  }

  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  // The ticks before the current one, oldest first, without entries.
  private final List<List<Segment>> pastTicks = new ArrayList<>();
  private final NodeContext context;
  private final Counter sentEntryCounter;
  private List<Segment> currentTick = new ArrayList<>();
  private long tick;

  FeedSubscriptions(NodeContext context) {
    this.context = context;
    sentEntryCounter = context.getMetrics().getCounter("feed_sent_entries_total");
  }

  /** Adds or renews a subscriber. Returns false if it is one client too many. */
  boolean tryAddSubscriber(Connection connection, Subscribe request) {
    if (request.isFromClient()
        && !subscribers.containsKey(connection)
        && subscribers.values().stream().filter(other -> other.request.isFromClient()).count()
            >= request.maxClientCount()) {
      return false;
    }
    Subscriber subscriber =
        subscribers.computeIfAbsent(
            connection, _ -> new Subscriber(request, tick - request.replayTickCount()));
    subscriber.request = request;
    subscriber.remainingTickCount = EXPIRY_TICK_COUNT;
    return true;
  }

  void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
  }

  boolean isEmpty() {
    return subscribers.isEmpty();
  }

  /** Returns the demand that covers every subscriber. */
  Demand computeDemand() {
    Demand demand = Demand.NONE;
    for (Subscriber subscriber : subscribers.values()) {
      demand = demand.mergeWith(subscriber.request.demand());
    }
    return demand;
  }

  List<Vacancy> listVacancies() {
    var vacancies = new ArrayList<Vacancy>();
    for (Subscriber subscriber : subscribers.values()) {
      vacancies.addAll(subscriber.request.vacancies());
    }
    return vacancies;
  }

  /** Closes the subscribers that have stopped renewing. Called once per tick. */
  void expireSubscribers() {
    subscribers.forEach(
        (connection, subscriber) -> {
          if (--subscriber.remainingTickCount < 0) {
            connection.close();
          }
        });
  }

  void closeSubscribers(Predicate<Subscribe> condition) {
    subscribers.forEach(
        (connection, subscriber) -> {
          if (condition.test(subscriber.request)) {
            connection.close();
          }
        });
  }

  void addSegment(Segment segment) {
    currentTick.add(segment);
  }

  /** Sends the frames of the current tick, and starts the next. */
  void sendFrames() {
    int clientCount = 0;
    for (Map.Entry<Connection, Subscriber> entry : subscribers.entrySet()) {
      Connection connection = entry.getKey();
      Subscriber subscriber = entry.getValue();
      int intervalCount =
          subscriber.request.isFromClient() ? 1 + clientCount++ % MAX_FRAME_INTERVAL_COUNT : 0;
      if (connection.isWritable()) {
        Frame frame = createFrame(subscriber);
        subscriber.nextTick = tick + 1;
        if (intervalCount == 0) {
          connection.send(frame);
        } else {
          context.schedule(
              intervalCount * CLIENT_FRAME_INTERVAL_NANOS, () -> connection.send(frame));
        }
      }
    }
    currentTick.replaceAll(segment -> segment.withEntries(List.of()));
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
    pastTicks.subList(pastTicks.size() - missedCount, pastTicks.size()).forEach(segments::addAll);
    for (Segment segment : currentTick) {
      segments.add(selectEntries(segment, subscriber.request.demand()));
    }
    return new Frame(subscriber.request.historyId(), selectLatestSegments(segments));
  }

  private static List<Segment> selectLatestSegments(List<Segment> segments) {
    long byteCount = 0;
    for (int index = segments.size() - 1; index >= 0; index--) {
      byteCount += estimateBytes(segments.get(index));
      if (byteCount > MAX_FRAME_BYTES) {
        return segments.subList(index + 1, segments.size());
      }
    }
    return segments;
  }

  private static long estimateBytes(Segment segment) {
    long byteCount = (long) Long.BYTES * segment.fences().length;
    for (FeedMessage.Range range : segment.ranges()) {
      byteCount += 3 * Long.BYTES + range.slots().length;
    }
    for (FeedMessage.HotEntry entry : segment.entries()) {
      byteCount += entry.computeCostBytes();
    }
    return byteCount;
  }

  private Segment selectEntries(Segment segment, Demand demand) {
    if (segment.entries().isEmpty()) {
      return segment;
    }
    var entries = new ArrayList<>(segment.entries());
    entries.removeIf(entry -> !demand.covers(entry.minDemand()));
    sentEntryCounter.add(entries.size());
    return segment.withEntries(entries);
  }
}
