package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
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
  private final NodeContext context;
  private final Member member;
  private final ConnectionHandler handler;
  private final ConnectionHandler listener = new Listener();
  private final Runnable reconnectTask = this::openConnection;
  private long maxBackoffNanos = MAX_BACKOFF_NANOS;
  private @Nullable Timer retryTimer;
  private long retryAtNanos;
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

  /** Sets the limit up to which the backoff doubles. */
  public void setMaxBackoff(long nanos) {
    maxBackoffNanos = nanos;
  }

  /** Restarts the current backoff, if any, with a length of half to all of {@code nanos}. */
  public void restartBackoff(long nanos) {
    if (retryTimer != null) {
      retryTimer.cancel();
      backoffNanos = nanos;
      startBackoff();
    }
  }

  /** Ends the current backoff, if any, at a random time within {@code maxDelayNanos}, or sooner. */
  public void shortenBackoff(long maxDelayNanos) {
    if (retryTimer != null && retryAtNanos - context.getClock().readNanos() > maxDelayNanos) {
      retryTimer.cancel();
      scheduleRetry(context.getRandom().nextLong(maxDelayNanos));
    }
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

  private void startBackoff() {
    scheduleRetry(context.getRandom().nextLong(backoffNanos / 2, backoffNanos));
    backoffNanos = Math.min(maxBackoffNanos, backoffNanos * 2);
  }

  private void scheduleRetry(long delayNanos) {
    retryAtNanos = context.getClock().readNanos() + delayNanos;
    retryTimer = context.schedule(delayNanos, reconnectTask);
  }

  private void openConnection() {
    retryTimer = null;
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
      startBackoff();
      handler.onClose(source);
    }
  }
}
