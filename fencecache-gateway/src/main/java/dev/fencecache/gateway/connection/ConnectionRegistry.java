package dev.fencecache.gateway.connection;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.ReadWindow;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A gateway's open connections, and the limits that they share. Confined to the event loop. */
public final class ConnectionRegistry {

  private final ClusterClient client;

  private final ConnectionLimits limits;
  private final Metrics metrics;
  private final Set<GatewayConnection> connections = new LinkedHashSet<>();
  // Oldest first. A connection that has authenticated is removed when tryAccept reaches it.
  private final SequencedSet<GatewayConnection> evictionCandidates = new LinkedHashSet<>();
  private final ReadWindow.Total readTotal = new ReadWindow.Total();
  private final YieldQueue yieldQueue = new YieldQueue();
  private final Counter requestCounter;
  private final Counter acceptedCounter;
  private long bufferedBytes;
  private @Nullable Runnable drainListener;

  public ConnectionRegistry(ClusterClient client, ConnectionLimits limits, Metrics metrics) {
    this.client = client;

    this.limits = limits;
    this.metrics = metrics;
    requestCounter = metrics.getCounter("gateway_requests_total");
    acceptedCounter = metrics.getCounter("gateway_accepted_connections_total");
    metrics.registerGauge("gateway_connections", connections::size);
    metrics.registerGauge("gateway_buffered_bytes", () -> (double) bufferedBytes);
  }

  public ConnectionLimits getLimits() {
    return limits;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  public long getAcceptedCount() {
    return acceptedCounter.getCount();
  }

  public long getRequestCount() {
    return requestCounter.getCount();
  }

  /**
   * Returns whether another connection may open, and counts a refusal. At the limit, it closes the
   * oldest unauthenticated connection.
   *
   * @param atDescriptorLimit whether the new connection has taken the last file descriptor
   */
  public boolean tryAccept(boolean atDescriptorLimit) {
    if (!atDescriptorLimit && connections.size() < limits.maxConnectionCount()) {
      return true;
    }
    while (!evictionCandidates.isEmpty()) {
      GatewayConnection oldest = evictionCandidates.removeFirst();
      if (!oldest.isAuthenticated()) {
        oldest.abort("connection_limit");
        return true;
      }
    }
    countDisconnect("connection_limit");
    return false;
  }

  public boolean isDraining() {
    return drainListener != null;
  }

  /** Closes each connection that has stalled for the timeout, as sampled by successive calls. */
  public void closeStalledConnections(long nowNanos) {
    for (GatewayConnection connection : List.copyOf(connections)) {
      if (connection.measureStallNanos(nowNanos) >= limits.stallTimeout().toNanos()) {
        connection.abort("stalled");
      }
    }
  }

  /** Closes each connection once its accepted requests are answered, then runs {@code listener}. */
  public void drain(Runnable listener) {
    drainListener = listener;
    List.copyOf(connections).forEach(GatewayConnection::closeAfterBlock);
    completeDrainIfEmpty();
  }

  ClusterClient getClient() {
    return client;
  }

  ReadWindow.Total getReadTotal() {
    return readTotal;
  }

  YieldQueue getYieldQueue() {
    return yieldQueue;
  }

  void add(GatewayConnection connection) {
    acceptedCounter.increment();
    connections.add(connection);
    evictionCandidates.add(connection);
  }

  void remove(GatewayConnection connection) {
    if (connections.remove(connection)) {
      evictionCandidates.remove(connection);
      bufferedBytes -= connection.getReportedBytes();
      completeDrainIfEmpty();
    }
  }

  /** Records a connection's activity. Above the limit, closes those that buffer the most. */
  void recordActivity(long requestCount, long byteDifference) {
    requestCounter.add(requestCount);
    bufferedBytes += byteDifference;
    while (bufferedBytes > limits.maxBufferedBytes()) {
      Collections.max(connections, Comparator.comparingLong(GatewayConnection::getReportedBytes))
          .abort("buffer_limit");
    }
  }

  void countDisconnect(String reason) {
    metrics.getCounter("gateway_disconnects_total", "reason", reason).increment();
  }

  private void completeDrainIfEmpty() {
    if (drainListener != null && connections.isEmpty()) {
      drainListener.run();
    }
  }
}
