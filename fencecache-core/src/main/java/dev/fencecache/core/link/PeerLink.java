package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one outbound connection to a member open, reconnecting with jittered exponential backoff.
 * The handler sees the events of each connection, failed attempts included, until {@link #close}.
 * Confined to the event loop.
 */
public final class PeerLink {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(500).toNanos();
  private static final long EARLY_RETRY_NANOS = Duration.ofMillis(150).toNanos();
  private final NodeContext context;
  private final Member member;
  private final ConnectionHandler handler;
  private final ConnectionHandler listener = new Listener();
  private final Runnable reconnectTask = this::openConnection;
  private @Nullable TokenBucket earlyRetries;
  private Connection connection;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private boolean open;
  private boolean closed;

  /** Starts the first connection attempt. */
  public PeerLink(NodeContext context, Member member, ConnectionHandler handler) {
    this.context = context;
    this.member = member;
    this.handler = handler;
    this.connection = context.connect(member, listener);
  }

  /**
   * Shortens each backoff for which {@code budget} has a token. Links that share it find one
   * restarted node sooner, at a bounded cost when many are down.
   */
  public void allowEarlyRetries(TokenBucket budget) {
    earlyRetries = budget;
  }

  public Member getMember() {
    return member;
  }

  /** Returns whether a connection is established. Its peer can still be paused or cut off. */
  public boolean isOpen() {
    return open;
  }

  public boolean isWritable() {
    return open && connection.isWritable();
  }

  /**
   * Sends {@code message}. It is buffered during a connection attempt and discarded between
   * attempts.
   */
  public void send(Message message) {
    connection.send(message);
  }

  /** See {@link Connection#flush}. */
  public void flush() {
    connection.flush();
  }

  /** Drops the current connection; another is opened after the backoff. */
  public void reconnect() {
    open = false;
    connection.close();
  }

  /** Closes the link permanently, with no further call to the handler. */
  public void close() {
    closed = true;
    open = false;
    connection.close();
  }

  private void openConnection() {
    if (!closed) {
      connection = context.connect(member, listener);
    }
  }

  private final class Listener implements ConnectionHandler {
    @Override
    public void onOpen(Connection source) {
      open = true;
      // Many cache nodes can fail at once, and others serve their keys, so retries can wait.
      backoffNanos = member.role() == Role.CACHE ? MAX_BACKOFF_NANOS : MIN_BACKOFF_NANOS;
      handler.onOpen(source);
    }

    @Override
    public void onMessage(Connection source, Message message) {
      handler.onMessage(source, message);
    }

    @Override
    public void onWritable(Connection source) {
      handler.onWritable(source);
    }

    @Override
    public void onClose(Connection source) {
      open = false;
      if (closed) {
        return;
      }
      boolean early =
          backoffNanos > EARLY_RETRY_NANOS && earlyRetries != null && earlyRetries.tryAcquire(1);
      long maxDelayNanos = early ? EARLY_RETRY_NANOS : backoffNanos;
      context.schedule(
          context.getRandom().nextLong(maxDelayNanos / 2, maxDelayNanos), reconnectTask);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
      handler.onClose(source);
    }
  }
}
