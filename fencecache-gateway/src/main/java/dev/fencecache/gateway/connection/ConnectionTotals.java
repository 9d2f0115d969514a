package dev.fencecache.gateway.connection;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.gateway.command.ClusterClient;
import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The limits and counts that the connections of all event loops share. Thread-safe. */
public final class ConnectionTotals {
  private final ConnectionLimits limits;
  private final Metrics metrics;
  private final List<ConnectionRegistry> registries = new CopyOnWriteArrayList<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger replyingCount = new AtomicInteger();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final Counter requestCounter;
  private final Counter acceptedCounter;
  private volatile int activeLoopCount = 1;
  private volatile @Nullable Runnable drainListener;
  private volatile Runnable lastReplyListener = () -> {};

  public ConnectionTotals(ConnectionLimits limits, Metrics metrics) {
    this.limits = limits;
    this.metrics = metrics;
    requestCounter = metrics.getCounter("gateway_requests_total");
    acceptedCounter = metrics.getCounter("gateway_accepted_connections_total");
    metrics.registerGauge("gateway_connections", connectionCount::get);
    metrics.registerGauge("gateway_buffered_bytes", () -> (double) bufferedBytes.get());
  }

  /** Adds an event loop, on which {@code client} runs its callbacks. */
  public ConnectionRegistry createRegistry(ClusterClient client, EventLoop eventLoop) {
    var registry = new ConnectionRegistry(this, client, eventLoop);
    registries.add(registry);
    return registry;
  }

  public ConnectionLimits getLimits() {
    return limits;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  public long getAcceptedCount() {
    return acceptedCounter.getCount();
  }

  public long getRequestCount() {
    return requestCounter.getCount();
  }

  public boolean isDraining() {
    return drainListener != null;
  }

  /**
   * Closes each connection once its accepted requests are answered, and then runs {@code listener}
   * on any of the event loops, possibly more than once.
   */
  public void drain(Runnable listener) {
    drainListener = listener;
    registries.forEach(registry -> registry.runOnEventLoop(registry::drainConnections));
    completeDrainIfEmpty();
  }

  /**
   * Registers a listener that {@link #drain} runs like its own, but once no connection can send a
   * further reply. Connections stay open beyond that, until their callers close them.
   */
  public void setLastReplyListener(Runnable listener) {
    lastReplyListener = listener;
  }

  List<ConnectionRegistry> getRegistries() {
    return registries;
  }

  int getActiveLoopCount() {
    return activeLoopCount;
  }

  void setActiveLoopCount(int loopCount) {
    activeLoopCount = loopCount;
  }

  void addConnection() {
    acceptedCounter.increment();
    connectionCount.incrementAndGet();
    replyingCount.incrementAndGet();
  }

  /** Each connection calls this once, at the latest before {@link #removeConnection}. */
  void endReplies() {
    replyingCount.decrementAndGet();
    completeDrainIfEmpty();
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
    completeDrainIfEmpty();
  }

  void addRequests(long requestCount) {
    requestCounter.add(requestCount);
  }

  void addBytes(long difference) {
    bufferedBytes.addAndGet(difference);
  }

  /** Returns whether the connections use under a quarter of the limit, with unreported bytes. */
  boolean hasSpareMemory(long unreportedBytes) {
    return bufferedBytes.get() + unreportedBytes < limits.maxBufferedBytes() / 4;
  }

  /**
   * Returns the loop that must close a connection, or null within the buffer limit. That is the one
   * that buffers the most. If it lags, {@code caller} also stays within an equal share.
   */
  @Nullable ConnectionRegistry findLoopOverLimit(ConnectionRegistry caller) {
    long limit = limits.maxBufferedBytes();
    long byteCount = bufferedBytes.get();
    if (byteCount <= limit) {
      return null;
    }
    return byteCount > limit + limit / 4 && caller.getBufferedBytes() > limit / registries.size()
        ? caller
        : Collections.max(
            registries, Comparator.comparingLong(ConnectionRegistry::getBufferedBytes));
  }

  void countDisconnect(String reason) {
    metrics.getCounter("gateway_disconnects_total", "reason", reason).increment();
  }

  private void completeDrainIfEmpty() {
    Runnable listener = drainListener;
    if (listener != null && replyingCount.get() == 0) {
      lastReplyListener.run();
    }
    if (listener != null && connectionCount.get() == 0) {
      listener.run();
    }
  }
}
