package dev.fencecache.gateway.connection;

import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.command.ReadWindow;
import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The open connections of one event loop. Every connection opens on the gateway's first loop, and
 * can move once it has authenticated. Confined to its loop, except where a method says otherwise.
 */
public final class ConnectionRegistry {
  private final ConnectionTotals totals;
  private final ClusterClient client;
  private final EventLoop eventLoop;
  private final Set<GatewayConnection> connections = new LinkedHashSet<>();
  // Oldest first. A connection that has authenticated is removed when tryAccept reaches it.
  private final SequencedSet<GatewayConnection> evictionCandidates = new LinkedHashSet<>();
  private final ReadWindow.Total readTotal;
  private final YieldQueue yieldQueue = new YieldQueue();
  private final Queue<ConnectionRegistry> moveTargets = new ConcurrentLinkedQueue<>();
  private final AtomicInteger activeConnectionCount = new AtomicInteger();
  private final AtomicBoolean evictionScheduled = new AtomicBoolean();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicInteger sampleNumber = new AtomicInteger();

  ConnectionRegistry(ConnectionTotals totals, ClusterClient client, EventLoop eventLoop) {
    this.totals = totals;
    this.client = client;
    this.eventLoop = eventLoop;
    readTotal = new ReadWindow.Total(totals::getActiveLoopCount);
  }

  public ConnectionTotals getTotals() {
    return totals;
  }

  /**
   * Returns whether another connection may open, and counts a refusal. At the limit, it closes the
   * oldest unauthenticated connection.
   *
   * @param atDescriptorLimit whether the new connection has taken the last file descriptor
   */
  public boolean tryAccept(boolean atDescriptorLimit) {
    if (!atDescriptorLimit
        && totals.getConnectionCount() < totals.getLimits().maxConnectionCount()) {
      return true;
    }
    while (!evictionCandidates.isEmpty()) {
      GatewayConnection oldest = evictionCandidates.removeFirst();
      if (!oldest.isAuthenticated()) {
        oldest.abort("connection_limit");
        return true;
      }
    }
    totals.countDisconnect("connection_limit");
    return false;
  }

  /** Closes each connection that has stalled for the timeout, as sampled by successive calls. */
  public void closeStalledConnections(long nowNanos) {
    for (GatewayConnection connection : List.copyOf(connections)) {
      if (connection.measureStallNanos(nowNanos) >= totals.getLimits().stallTimeout().toNanos()) {
        connection.abort("stalled");
      }
    }
  }

  ClusterClient getClient() {
    return client;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  ReadWindow.Total getReadTotal() {
    return readTotal;
  }

  YieldQueue getYieldQueue() {
    return yieldQueue;
  }

  /** Thread-safe. */
  long getBufferedBytes() {
    return bufferedBytes.get();
  }

  /** Thread-safe. */
  void runOnEventLoop(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      eventLoop.execute(task);
    }
  }

  void drainConnections() {
    List.copyOf(connections).forEach(GatewayConnection::closeAfterBlock);
  }

  void addNewConnection(GatewayConnection connection) {
    totals.addConnection();
    connections.add(connection);
    evictionCandidates.add(connection);
  }

  void addMovedConnection(GatewayConnection connection) {
    totals.getMetrics().getCounter("gateway_connection_moves_total").increment();
    connections.add(connection);
    addBytes(connection.getReportedBytes());
  }

  void removeConnection(GatewayConnection connection) {
    if (connections.remove(connection)) {
      evictionCandidates.remove(connection);
      addBytes(-connection.getReportedBytes());
    }
  }

  /** Records a connection's activity. Above the limit, closes those that buffer the most. */
  void recordActivity(long requestCount, long byteDifference) {
    totals.addRequests(requestCount);
    if (byteDifference != 0) {
      addBytes(byteDifference);
      enforceBufferLimit();
    }
  }

  /**
   * Counts a connection as active in the current sample, unless that is {@code lastSampleNumber},
   * and returns the sample's number.
   */
  int markConnectionActive(int lastSampleNumber) {
    int number = sampleNumber.get();
    if (number != lastSampleNumber) {
      activeConnectionCount.incrementAndGet();
    }
    return number;
  }

  /** Ends the sample and its moves, and returns its count of active connections. Thread-safe. */
  int takeActiveConnectionCount() {
    moveTargets.clear();
    sampleNumber.incrementAndGet();
    return activeConnectionCount.getAndSet(0);
  }

  /** Makes the next active connection move to {@code target}. Thread-safe. */
  void requestMove(ConnectionRegistry target) {
    moveTargets.add(target);
  }

  @Nullable ConnectionRegistry takeMoveTarget() {
    return moveTargets.poll();
  }

  private void addBytes(long difference) {
    bufferedBytes.addAndGet(difference);
    totals.addBytes(difference);
  }

  private void enforceBufferLimit() {
    ConnectionRegistry largest = totals.findLoopOverLimit(this);
    while (equals(largest) && !connections.isEmpty()) {
      Collections.max(connections, Comparator.comparingLong(GatewayConnection::getReportedBytes))
          .abort("buffer_limit");
      largest = totals.findLoopOverLimit(this);
    }
    if (largest != null && !equals(largest)) {
      largest.scheduleEviction();
    }
  }

  private void scheduleEviction() {
    if (evictionScheduled.compareAndSet(false, true)) {
      eventLoop.execute(
          () -> {
            evictionScheduled.set(false);
            enforceBufferLimit();
          });
    }
  }
}
