package dev.fencecache.client.engine.routing;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A second connection to a cache node, so that no small message queues behind a large value. It
 * opens on first use. For a while after it has failed, the main link carries its messages. Confined
 * to the event loop.
 */
public final class LargeValueLink implements ConnectionHandler {
  public static final int MAX_SMALL_VALUE_BYTES = 32 * 1024;

  private static final long RECONNECT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final NodeContext context;
  private final Peer peer;
  private final PeerLink mainLink;
  private @Nullable Connection connection;
  private long connectAtNanos;
  private long repliedAtNanos;

  public LargeValueLink(NodeContext context, Peer peer, PeerLink mainLink) {
    this.context = context;
    this.peer = peer;
    this.mainLink = mainLink;
    this.connectAtNanos = context.getClock().readNanos();
    this.repliedAtNanos = connectAtNanos;
  }

  public static boolean isLarge(Answer answer) {
    return answer.value() != null && answer.value().length > MAX_SMALL_VALUE_BYTES;
  }

  static boolean hasLargeValue(Message message) {
    return (message instanceof CacheMessage.Fill fill && isLarge(fill.answer().answer()))
        || (message instanceof CacheMessage.Replace replace && isLarge(replace.answer().answer()));
  }

  boolean isWritable() {
    return connection == null ? mainLink.isWritable() : connection.isWritable();
  }

  public void sendMessage(Message message) {
    if (connection == null
        && mainLink.isOpen()
        && context.getClock().readNanos() - connectAtNanos >= 0) {
      connection = context.connect(peer.member, this);
    }
    if (connection == null) {
      mainLink.send(message);
    } else {
      connection.send(message);
    }
  }

  void closeIfSilentSince(long nanos) {
    if (repliedAtNanos - nanos <= 0) {
      close();
    }
  }

  public void close() {
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onMessage(Connection source, Message message) {
    repliedAtNanos = context.getClock().readNanos();
    peer.handleReply(message, repliedAtNanos);
  }

  @Override
  public void onClose(Connection source) {
    connection = null;
    connectAtNanos = context.getClock().readNanos() + RECONNECT_DELAY_NANOS;
    peer.abandonLargeCalls();
  }
}
