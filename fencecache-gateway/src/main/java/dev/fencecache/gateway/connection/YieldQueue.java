package dev.fencecache.gateway.connection;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests of one event loop iteration, since a read from the cluster waits for several
 * iterations. Connections with more input yield, and a few resume in each later iteration. Confined
 * to the event loop.
 */
final class YieldQueue {
  private static final int MAX_REQUESTS_PER_RUN = 512;
  private static final int MAX_RESUMES_PER_ITERATION = 8;

  /** Once an iteration has had this many requests, only short pipelines run without yielding. */
  private static final int MAX_REQUESTS_PER_ITERATION = 8192;

  private static final int MIN_REQUESTS_PER_RUN = 4;

  /** Below this count no task resets it, so that a short iteration does not pay for one. */
  private static final int MIN_RESET_REQUEST_COUNT = 1024;

  private final ArrayDeque<GatewayConnection> connections = new ArrayDeque<>();
  private int requestCount;
  private boolean taskScheduled;

  /** Returns the number of requests after which a connection yields. */
  int getRunLimit() {
    return requestCount < MAX_REQUESTS_PER_ITERATION ? MAX_REQUESTS_PER_RUN : MIN_REQUESTS_PER_RUN;
  }

  void recordRequests(GatewayConnection connection, int count) {
    requestCount += count;
    if (requestCount >= MIN_RESET_REQUEST_COUNT) {
      scheduleTask(connection);
    }
  }

  void addConnection(GatewayConnection connection) {
    connections.add(connection);
    scheduleTask(connection);
  }

  void removeConnection(GatewayConnection connection) {
    connections.remove(connection);
  }

  private void scheduleTask(GatewayConnection connection) {
    if (!taskScheduled) {
      taskScheduled = true;
      var _ =
          connection.channel.eventLoop().schedule(this::startIteration, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void startIteration() {
    taskScheduled = false;
    requestCount = 0;
    for (int count = Math.min(MAX_RESUMES_PER_ITERATION, connections.size()); count > 0; count--) {
      connections.remove().resumeRequests();
    }
    if (!connections.isEmpty()) {
      scheduleTask(connections.element());
    }
  }
}
