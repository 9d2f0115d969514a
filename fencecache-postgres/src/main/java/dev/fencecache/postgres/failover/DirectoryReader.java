package dev.fencecache.postgres.failover;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.StandbyStatusReply;
import dev.fencecache.core.message.OriginMessage.StandbyStatusRequest;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one instance's {@link DataDirectory}, directly or through the origin beside it. Each
 * handler receives the result of {@link DataDirectory#readStandbyTimeline} for a moment after the
 * call, or 0 if that is unavailable. Confined to the event loop.
 */
final class DirectoryReader implements ConnectionHandler {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the threads that a failed disk can block. */
  private static final int MAX_LOCAL_READ_COUNT = 4;

  private final NodeContext context;
  private final Member origin;
  private final Map<Long, LongConsumer> handlersByCallId = new HashMap<>();
  private @Nullable DataDirectory directory;
  private @Nullable PeerLink link;
  private long lastCallId;
  private int localReadCount;

  DirectoryReader(NodeContext context, Member origin) {
    this.context = context;
    this.origin = origin;
  }

  void setDirectory(@Nullable DataDirectory newDirectory) {
    directory = newDirectory;
  }

  void readTimeline(LongConsumer handler) {
    if (directory != null) {
      readLocalTimeline(handler);
      return;
    }
    if (link == null) {
      link = new PeerLink(context, origin, this);
    }
    link.send(new StandbyStatusRequest(startCall(handler)));
  }

  void readLocalTimeline(LongConsumer handler) {
    DataDirectory localDirectory = directory;
    long callId = startCall(handler);
    if (localDirectory == null || localReadCount == MAX_LOCAL_READ_COUNT) {
      context.execute(() -> completeCall(callId, 0));
      return;
    }
    localReadCount++;
    Thread.startVirtualThread(
        () -> {
          long timeline = localDirectory.readStandbyTimeline();
          context.execute(
              () -> {
                localReadCount--;
                completeCall(callId, timeline);
              });
        });
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    completeCall(
        message.callId(), message instanceof StandbyStatusReply reply ? reply.timeline() : 0);
  }

  @Override
  public void onClose(Connection connection) {
    List.copyOf(handlersByCallId.keySet()).forEach(callId -> completeCall(callId, 0));
  }

  private long startCall(LongConsumer handler) {
    long callId = ++lastCallId;
    handlersByCallId.put(callId, handler);
    context.schedule(TIMEOUT.toNanos(), () -> completeCall(callId, 0));
    return callId;
  }

  private void completeCall(long callId, long timeline) {
    LongConsumer handler = handlersByCallId.remove(callId);
    if (handler != null) {
      handler.accept(timeline);
    }
  }
}
