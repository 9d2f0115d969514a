package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to the feed. When its source fails, is silent or is slow, it moves to another,
 * which replays the ticks in between. Confined to the event loop.
 */
public final class FeedLink {

  /** The subscriber. */
  public interface Listener {
    /** Returns the nodes that can serve the subscription, in order of preference. */
    List<Member> listSources();

    Subscribe createRequest(int replayTickCount);

    /** Receives a frame of the requested history. */
    void onFrame(Frame frame);

    /** Returns whether the link should leave a working {@code source}, as one in another zone. */
    default boolean shouldReplace(Member source) {
      return false;
    }

    /** Learns that the source has too many clients. The link then tries another. */
    default void onRefusal() {}
  }

  /** Another source can be this far ahead of the previous one. */
  public static final int OVERLAP_TICK_COUNT = 8;

  private static final int RENEWAL_TICK_COUNT = 10;
  private static final int REPLACEMENT_TICK_COUNT = 600;
  private static final int MAX_SILENT_TICK_COUNT = 8;
  // A node in the tree replaces a silent source before its own subscribers replace it.
  private static final int MAX_SILENT_PARENT_TICK_COUNT = 5;
  // The source may first have to start the feed on every other node.
  private static final int MAX_STARTING_TICK_COUNT = 40;
  private static final int MAX_BACKOFF_TICK_COUNT = 10;
  // A ping follows each renewal, and its reply queues behind the frames.
  private static final int MIN_PING_TIMEOUT_TICK_COUNT = 4;
  private static final int MAX_LATE_PING_COUNT = 3;

  private final NodeContext context;
  private final long historyId;
  private final Listener listener;
  private final ConnectionHandler handler = new Handler();
  private @Nullable Connection connection;
  private @Nullable Member lastSource;
  private boolean open;
  private boolean hasOtherSource;
  private long tick = 1;
  private long progressTick = tick;
  private @Nullable Subscribe lastRequest;
  // The slots in the ranges since the last progress.
  private int reportedSlotCount;
  private int latePingCount;

  // Doubles with each slow source, in case the subscriber or its network is the cause.
  private long pingTimeoutTickCount = MIN_PING_TIMEOUT_TICK_COUNT;
  private int failureCount;
  private int replayTickCount;
  private int ticksUntilRenewal;
  // Until the connection is given up or, without one, until the next attempt.
  private int remainingTickCount;

  /** The first source is asked to repeat its last {@code replayTickCount} ticks. */
  public FeedLink(NodeContext context, long historyId, Listener listener, int replayTickCount) {
    this.replayTickCount = replayTickCount;
    this.context = context;
    this.historyId = historyId;
    this.listener = listener;
  }

  /** Must be called once per {@link FeedMessage#TICK}, so a pause of this process is no silence. */
  public void handleTick() {
    tick++;
    if (replayTickCount > 0) {
      replayTickCount = Math.min(FeedMessage.RETAINED_TICK_COUNT, replayTickCount + 1);
    }
    if (tick % REPLACEMENT_TICK_COUNT == 0
        && lastSource != null
        && listener.shouldReplace(lastSource)) {
      close();
    }
    if (--remainingTickCount >= 0) {
      if (connection != null && open && --ticksUntilRenewal <= 0) {
        sendRequest(connection);
      }
    } else if (connection != null) {
      connection.close();
    } else {
      connectSource(listener.listSources());
    }
  }

  /** Connects now instead of at the first tick. */
  public void start() {
    connectSource(listener.listSources());
  }

  /** Sends a request now instead of at the next renewal. */
  public void renewSubscription() {
    if (connection != null && open) {
      sendRequest(connection);
    }
  }

  /** Returns the number of ticks since the link was created or last made progress. */
  public long countSilentTicks() {
    return tick - progressTick;
  }

  /** Ends the subscription. The caller stops the ticks. */
  public void close() {
    if (connection != null) {
      connection.close();
    }
  }

  private void connectSource(List<Member> sources) {
    if (sources.isEmpty()) {
      return;
    }
    Member source = sources.get(sources.size() > 1 && sources.get(0).equals(lastSource) ? 1 : 0);
    lastSource = source;
    hasOtherSource = sources.size() > 1;
    latePingCount = 0;
    connection = context.connect(source, handler);
    remainingTickCount = MAX_SILENT_TICK_COUNT * (1 + failureCount);
  }

  private void sendRequest(Connection target) {
    ticksUntilRenewal = RENEWAL_TICK_COUNT;
    lastRequest = listener.createRequest(replayTickCount);
    target.send(lastRequest);
    if (hasOtherSource) {
      target.send(new ControlMessage.Ping(tick));
    }
  }

  /** A source that hears only a few other nodes makes too little progress, and is replaced. */
  private void handleFrame(Frame frame, Subscribe request) {
    for (Segment segment : frame.segments()) {
      for (Range range : segment.ranges()) {
        reportedSlotCount += range.slots().length;
      }
    }
    if (request.scope() == Scope.NODE || reportedSlotCount >= Key.SLOT_COUNT) {
      reportedSlotCount = 0;
      progressTick = tick;
      remainingTickCount =
          hasOtherSource && !request.isFromClient()
              ? MAX_SILENT_PARENT_TICK_COUNT
              : MAX_SILENT_TICK_COUNT;
      replayTickCount = OVERLAP_TICK_COUNT;
      failureCount = 0;
    }
    listener.onFrame(frame);
  }

  private void handlePingReply(Connection source, long sentAtTick) {
    long elapsedTickCount = tick - sentAtTick;
    if (elapsedTickCount < MIN_PING_TIMEOUT_TICK_COUNT) {
      pingTimeoutTickCount = MIN_PING_TIMEOUT_TICK_COUNT;
    }
    if (elapsedTickCount < pingTimeoutTickCount) {
      latePingCount = 0;
    } else if (++latePingCount == MAX_LATE_PING_COUNT) {
      pingTimeoutTickCount *= 2;
      source.close();
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onOpen(Connection source) {
      open = true;
      remainingTickCount = MAX_STARTING_TICK_COUNT;
      sendRequest(source);
      // A collector opens all of its links at once, and must not renew them at once.
      ticksUntilRenewal = 1 + context.getRandom().nextInt(RENEWAL_TICK_COUNT);
    }

    @Override
    public void onMessage(Connection source, Message message) {
      if (message instanceof ControlMessage.CacheStatus && message.callId() != 0) {
        handlePingReply(source, message.callId());
      } else if (message instanceof Frame frame
          && frame.historyId() == historyId
          && lastRequest != null) {
        handleFrame(frame, lastRequest);
      } else if (message instanceof ControlMessage.Failure failure
          && failure.error().code() == ErrorCode.OVERLOADED) {
        failureCount = 0;
        listener.onRefusal();
        source.close();
      }
    }

    @Override
    public void onClose(Connection source) {
      connection = null;
      open = false;
      remainingTickCount = failureCount;
      failureCount = Math.min(MAX_BACKOFF_TICK_COUNT, failureCount + 1);
      context.getMetrics().getCounter("feed_disconnections_total").increment();
    }
  }
}
