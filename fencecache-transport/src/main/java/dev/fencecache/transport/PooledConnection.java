package dev.fencecache.transport;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a connection and the state machine of an {@link EventLoopPool}. It delivers events
 * under the lock, and passes calls made on other event loops to the connection's own.
 */
final class PooledConnection implements Connection, ConnectionHandler {
  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final long MAX_POOL_QUEUED_BYTES = 32 << 20;

  private final NettyRuntime loop;
  private final StateLock lock;
  private final ConnectionHandler handler;
  private final Queue<Runnable> queuedCalls = new ConcurrentLinkedQueue<>();

  // The bytes of values in queued calls, which no send buffer counts yet.
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong poolQueuedBytes;

  // Written only under the exclusive lock.
  private @Nullable Connection delegate;
  private boolean closed;

  PooledConnection(
      NettyRuntime loop, StateLock lock, AtomicLong poolQueuedBytes, ConnectionHandler handler) {
    this.loop = loop;
    this.lock = lock;
    this.poolQueuedBytes = poolQueuedBytes;
    this.handler = handler;
  }

  void setDelegate(Connection connection) {
    delegate = connection;
  }

  @Override
  public void send(Message message) {
    Connection target = getDelegate();
    byte[] value = message instanceof CacheMessage.Hit hit ? hit.answer().value() : null;
    int byteCount = value == null ? 0 : value.length;
    addQueuedBytes(byteCount);
    runInOrder(
        () -> {
          try {
            target.send(message);
          } finally {
            addQueuedBytes(-byteCount);
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    runInOrder(getDelegate()::close);
  }

  @Override
  public void setMaxTurnBytes(int byteCount) {
    Connection target = getDelegate();
    runInOrder(() -> target.setMaxTurnBytes(byteCount));
  }

  @Override
  public boolean isWritable() {
    return !closed
        && queuedBytes.get() < MAX_QUEUED_BYTES
        && poolQueuedBytes.get() < MAX_POOL_QUEUED_BYTES
        && getDelegate().isWritable();
  }

  @Override
  public @Nullable String getCloseReason() {
    return getDelegate().getCloseReason();
  }

  @Override
  public boolean isSupported(Class<? extends Message> messageClass) {
    return getDelegate().isSupported(messageClass);
  }

  @Override
  public String getPeerId() {
    return getDelegate().getPeerId();
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return getDelegate().hasPermission(permission);
  }

  @Override
  public void serveReads(int loopIndex, Connection source, Queue<Message> messages) {
    lock.runShared(
        () -> {
          if (!closed) {
            handler.serveReads(loopIndex, source, messages);
          }
        });
  }

  @Override
  public void onOpen(Connection source) {
    deliverEvent(source, () -> handler.onOpen(this));
  }

  @Override
  public void onMessage(Connection source, Message message) {
    deliverEvent(source, () -> handler.onMessage(this, message));
  }

  @Override
  public void onWritable(Connection source) {
    deliverEvent(source, () -> handler.onWritable(this));
  }

  @Override
  public void onClose(Connection source) {
    lock.runExclusively(
        () -> {
          delegate = source;
          closed = true;
          handler.onClose(this);
        });
  }

  private void deliverEvent(Connection source, Runnable event) {
    lock.runExclusively(
        () -> {
          delegate = source;
          if (!closed) {
            event.run();
          }
        });
  }

  private void addQueuedBytes(int byteCount) {
    if (byteCount != 0) {
      queuedBytes.addAndGet(byteCount);
      poolQueuedBytes.addAndGet(byteCount);
    }
  }

  private Connection getDelegate() {
    return Objects.requireNonNull(delegate);
  }

  /**
   * A call on the connection's own loop is never queued. The reply to each request therefore fills
   * the send buffer, whose backpressure stops the next request, whatever the message's type.
   */
  private void runInOrder(Runnable call) {
    if (loop.getEventLoop().inEventLoop()) {
      runQueuedCalls();
      call.run();
    } else {
      queuedCalls.add(call);
      loop.execute(this::runQueuedCalls);
    }
  }

  private void runQueuedCalls() {
    for (Runnable call; (call = queuedCalls.poll()) != null; ) {
      call.run();
    }
  }
}
