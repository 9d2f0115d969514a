package dev.fencecache.server.origin;

import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Limits the bytes that admitted reads copy, sign and encode before the event loop does other work.
 * Further reads wait, and the connection that has had the fewest bytes meanwhile goes first.
 * Confined to the event loop.
 */
final class ReadScheduler {
  private static final long MAX_BATCH_BYTES = 4L << 20;
  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long PAUSE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Read(
      long index, int keyCount, long deadlineNanos, Runnable action, Runnable timeoutAction) {}

  private static final class ConnectionQueue {
    final Deque<Read> reads = new ArrayDeque<>();
    long servedBytes;
  }

  private final NodeContext context;
  private final Map<Connection, ConnectionQueue> queuesByConnection = new HashMap<>();

  // The size of a read is unknown before it runs, but its key count bounds it.
  private final NavigableSet<ConnectionQueue> waitingQueues =
      new TreeSet<>(
          Comparator.<ConnectionQueue>comparingLong(queue -> queue.servedBytes)
              .thenComparingInt(queue -> queue.reads.getFirst().keyCount)
              .thenComparingLong(queue -> queue.reads.getFirst().index));

  private long readCount;
  private long batchBytes;
  private long batchStartedAtNanos;
  private boolean paused;

  ReadScheduler(NodeContext context) {
    this.context = context;
    this.batchStartedAtNanos = context.getClock().readNanos();
  }

  boolean hasWaitingReads(Connection connection) {
    ConnectionQueue queue = queuesByConnection.get(connection);
    return queue != null && !queue.reads.isEmpty();
  }

  /**
   * Runs {@code action}, which reads {@code keyCount} rows, now or in a later batch. After too long
   * a wait, runs {@code timeoutAction} instead.
   */
  void scheduleRead(Connection connection, int keyCount, Runnable action, Runnable timeoutAction) {
    if (!paused) {
      action.run();
      return;
    }
    ConnectionQueue queue = getQueue(connection);
    queue.reads.add(
        new Read(
            readCount++,
            keyCount,
            context.getClock().readNanos() + MAX_WAIT_NANOS,
            action,
            timeoutAction));
    waitingQueues.add(queue);
  }

  /** Records the size of a completed read. */
  void recordBytes(Connection connection, long byteCount) {
    long nowNanos = context.getClock().readNanos();
    if (!paused && nowNanos - batchStartedAtNanos > BATCH_INTERVAL_NANOS) {
      batchStartedAtNanos = nowNanos;
      batchBytes = 0;
    }
    batchBytes += byteCount;
    if (!paused && batchBytes >= MAX_BATCH_BYTES) {
      paused = true;
      context.schedule(PAUSE_NANOS, this::runBatch);
    }
    if (paused) {
      ConnectionQueue queue = getQueue(connection);
      boolean waiting = !queue.reads.isEmpty() && waitingQueues.remove(queue);
      queue.servedBytes += byteCount;
      if (waiting) {
        waitingQueues.add(queue);
      }
    }
  }

  private ConnectionQueue getQueue(Connection connection) {
    return queuesByConnection.computeIfAbsent(connection, _ -> new ConnectionQueue());
  }

  private void runBatch() {
    batchBytes = 0;
    try {
      while (batchBytes < MAX_BATCH_BYTES && !waitingQueues.isEmpty()) {
        ConnectionQueue queue = waitingQueues.removeFirst();
        Read read = queue.reads.removeFirst();
        if (!queue.reads.isEmpty()) {
          waitingQueues.add(queue);
        }
        boolean expired = context.getClock().readNanos() - read.deadlineNanos > 0;
        (expired ? read.timeoutAction : read.action).run();
      }
    } finally {
      paused = batchBytes >= MAX_BATCH_BYTES || !waitingQueues.isEmpty();
      if (paused) {
        context.schedule(PAUSE_NANOS, this::runBatch);
      } else {
        queuesByConnection.clear();
      }
    }
  }
}
