package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.runtime.NodeContext;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections of one event loop, and the limit on their buffers. Confined to the event loop.
 */
final class ConnectionSet {
  private final Set<NettyConnection> connections = new HashSet<>();
  private final FrameThrottle throttle;
  private long maxBufferedBytes;
  // The sum of each connection's last measurement; an overestimate, since sockets drain unobserved.
  private long bufferedBytes;

  ConnectionSet(NodeContext context, long maxBufferedBytes) {
    throttle = new FrameThrottle(context);
    this.maxBufferedBytes = maxBufferedBytes;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
    bufferedBytes += connection.measureBufferGrowth();
    recordUndecodedBytes(connection, 0);
  }

  /** Clients' incomplete frames get half of the limit before all but one of them are paused. */
  void recordUndecodedBytes(NettyConnection connection, int byteCount) {
    throttle.recordBytes(connection, byteCount, maxBufferedBytes / 2);
  }

  boolean isPaused(NettyConnection connection) {
    return throttle.isPaused(connection);
  }

  List<NettyConnection> listConnections() {
    return List.copyOf(connections);
  }

  /** Lowers the buffer limit to this loop's share, but not below the largest message. */
  void divideBufferLimit(int loopCount) {
    maxBufferedBytes = Math.max(MessageCodec.MAX_MESSAGE_BYTES, maxBufferedBytes / loopCount);
  }

  /**
   * Measures {@code changed}, then closes the largest buffers until the total is within the limit.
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
      selectConnectionToClose()
          .abort("buffer_limit", "max_buffered_bytes=" + maxBufferedBytes + " is exceeded");
    }
  }

  /**
   * Clients cannot displace a link between nodes, unless such links hold over half of the limit.
   * The frame that others wait for is closed last.
   */
  private NettyConnection selectConnectionToClose() {
    long clientBytes =
        connections.stream()
            .filter(NettyConnection::isFromClient)
            .mapToLong(NettyConnection::getMeasuredBytes)
            .sum();
    boolean fromClient = clientBytes >= bufferedBytes - clientBytes;
    return connections.stream()
        .filter(connection -> connection.isFromClient() == fromClient)
        .max(
            Comparator.comparing(
                    (NettyConnection connection) ->
                        !throttle.isLeader(connection) && connection.getMeasuredBytes() > 0)
                .thenComparingLong(NettyConnection::getMeasuredBytes))
        .orElseThrow();
  }
}
