package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.metrics.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The connections of one event loop: their batched flush, their shared limits and their error
 * reports. Confined to the event loop.
 */
final class ConnectionSet {
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private final PacedEventLoop eventLoop;
  private final int loopIndex;
  private final Metrics metrics;
  private final MessageCodec codec;
  private final Executor blockingExecutor;
  private final Set<NettyConnection> connections = new HashSet<>();
  private final ArrayDeque<NettyConnection> flushQueue = new ArrayDeque<>();

  private final BufferCache buffers = new BufferCache();
  private final SlicePolicy slicePolicy = new SlicePolicy(System.nanoTime());
  private long maxBufferedBytes;
  // The sum of each connection's last measurement; an overestimate, since sockets drain unobserved.
  private long bufferedBytes;
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;
  private volatile @Nullable RequestError lastHandshakeError;

  ConnectionSet(
      PacedEventLoop eventLoop,
      int loopIndex,
      TransportSettings settings,
      Metrics metrics,
      Executor blockingExecutor) {
    this.eventLoop = eventLoop;
    this.loopIndex = loopIndex;
    this.maxBufferedBytes = settings.maxBufferedBytes();
    this.metrics = metrics;
    this.codec = settings.codec();
    this.blockingExecutor = blockingExecutor;
  }

  MessageCodec getCodec() {
    return codec;
  }

  /** Runs {@code task} off the event loop, or on it once the runtime is closing. */
  void runBlockingTask(Runnable task) {
    if (eventLoop.isShuttingDown()) {
      task.run();
    } else {
      blockingExecutor.execute(task);
    }
  }

  BufferCache getBuffers() {
    return buffers;
  }

  PacedEventLoop getEventLoop() {
    return eventLoop;
  }

  SlicePolicy getSlicePolicy() {
    return slicePolicy;
  }

  int getLoopIndex() {
    return loopIndex;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
    bufferedBytes += connection.measureBufferGrowth();
  }

  /** Lowers the buffer limit to this loop's share, but not below the largest message. */
  void divideBufferLimit(int loopCount) {
    maxBufferedBytes = Math.max(MessageCodec.MAX_MESSAGE_BYTES, maxBufferedBytes / loopCount);
  }

  /** Flushes {@code connection} at the end of this event loop iteration. */
  void enqueueFlush(NettyConnection connection) {
    flushQueue.add(connection);
  }

  void requestFlushOfAll() {
    connections.forEach(NettyConnection::requestFlush);
  }

  void closeAll() {
    List.copyOf(connections).forEach(NettyConnection::close);
    buffers.releaseBuffers();
  }

  /**
   * Accounts for the buffers of {@code changed}, then closes the largest buffers until the total is
   * within the limit.
   */
  void enforceBufferLimit(NettyConnection changed) {
    bufferedBytes += changed.measureBufferGrowth();
    if (bufferedBytes <= maxBufferedBytes) {
      return;
    }
    for (NettyConnection connection : connections) {
      bufferedBytes += connection.measureBufferGrowth();
    }
    while (bufferedBytes > maxBufferedBytes) {
      Collections.max(connections, Comparator.comparingLong(NettyConnection::getMeasuredBytes))
          .abort("buffer_limit", "max_buffered_bytes=" + maxBufferedBytes + " is exceeded");
    }
  }

  void reportDroppedConnection(String reason, String peer, String detail) {
    metrics.getCounter("dropped_connections_total", "reason", reason).increment();
    if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      LoggerFactory.getLogger(NettyRuntime.class)
          .warn(
              "Closed the connection with peer={}: {}", peer, detail.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  void reportInternalError(Throwable error) {
    metrics.getCounter("internal_errors_total").increment();
    LoggerFactory.getLogger(NettyRuntime.class)
        .error("Uncaught exception on the event loop", error);
  }

  void setLastHandshakeError(RequestError error) {
    lastHandshakeError = error;
  }

  @Nullable RequestError getLastHandshakeError() {
    return lastHandshakeError;
  }

  void flushConnections() {
    for (NettyConnection connection; (connection = flushQueue.poll()) != null; ) {
      try {
        connection.completeIteration();
      } catch (RuntimeException | OutOfMemoryError e) {
        // An exception from here would end the event loop.
        reportInternalError(e);
        eventLoop.execute(connection::close);
      }
    }
  }
}
