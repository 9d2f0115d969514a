package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.HotEntriesRequest;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link FeedMessage}s within one history. The feed starts with the first subscription, and
 * stops a few seconds after the cluster's last client has left. Confined to the event loop.
 */
public final class FeedService {

  private static final RequestError STOPPED_ERROR =
      RequestError.of(ErrorCode.UNAVAILABLE, "the feed is not running");

  private static final RequestError PERMISSION_ERROR =
      RequestError.of(
          ErrorCode.PERMISSION_DENIED, "this subscription requires permission=" + Permission.NODE);

  private final NodeContext context;
  private final FeedSource source;
  private final ObjIntConsumer<Key> readListener;
  private @Nullable Supplier<FeedLayout> layout;
  private @Nullable RunningFeed feed;
  private @Nullable Timer timer;

  /**
   * {@code readListener} receives sampled keys, each with the number of reads that it stands for.
   */
  public FeedService(NodeContext context, FeedSource source, ObjIntConsumer<Key> readListener) {
    this.context = context;
    this.source = source;
    this.readListener = readListener;
  }

  public void applyPlacement(Placement placement) {
    layout = () -> FeedLayout.of(placement, context.getNodeId());
    if (feed != null) {
      feed.setLayout(layout.get());
    }
  }

  /** Serves a message whose {@code historyId} the caller has checked. */
  public void handleMessage(Connection connection, FeedMessage message) {
    if (message instanceof Subscribe request
        && (request.scope() == Scope.NODE || !request.isFromClient())
        && !connection.hasPermission(Permission.NODE)) {
      connection.send(new ControlMessage.Failure(0, PERMISSION_ERROR));
      return;
    }
    if (feed == null && layout != null && message instanceof Subscribe) {
      feed = new RunningFeed(context, source, readListener, layout.get());
      timer = context.scheduleRepeating(FeedMessage.TICK.toNanos(), this::handleTick);
    }
    if (feed != null && message instanceof Subscribe request) {
      feed.addSubscriber(connection, request);
    } else if (message instanceof HotEntriesRequest request) {
      connection.send(
          feed == null
              ? new ControlMessage.Failure(request.callId(), STOPPED_ERROR)
              : feed.listHotEntries(request));
    }
  }

  /** Records that the node has stored a new entry for {@code key}. */
  public void recordFill(Key key, @Nullable AnswerDelta delta) {
    if (feed != null) {
      feed.recordFill(key, delta);
    }
  }

  /** Returns whether the feed could send the key's next value as a delta. */
  public boolean isPushed(long keyHash) {
    return feed != null && feed.isPushed(keyHash);
  }

  /** Returns whether near caches get the key's values, so that its reads do not reach this node. */
  public boolean isHot(Key key) {
    return feed != null && feed.isHot(key);
  }

  /** Returns whether this node reports the slot, as its owner or while no better rank does. */
  public boolean isReported(int slot) {
    return feed != null && feed.isReported(slot);
  }

  public void removeConnection(Connection connection) {
    if (feed != null) {
      feed.removeSubscriber(connection);
    }
  }

  /** Stops the feed until the next subscription. */
  public void stop() {
    if (feed != null && timer != null) {
      timer.cancel();
      feed.close();
      feed = null;
    }
  }

  private void handleTick() {
    if (feed != null && !feed.handleTick()) {
      stop();
    }
  }
}
