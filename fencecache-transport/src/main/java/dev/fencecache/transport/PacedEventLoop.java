package dev.fencecache.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that can poll its sockets at a fixed interval while events arrive faster than that,
 * like a network card's interrupt moderation. Where processes share cores, a wake-up costs many
 * times more than a message, because it starts with cold CPU caches.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  /** Tasks yield to socket reads and flushes after this long; Netty's default is a second. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  private static final int INTERVALS_PER_WINDOW = 50;

  private volatile long pollIntervalNanos = Long.getLong("x.poll", 0) * 1000;
  private long polledAtNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private boolean pacing;

  PacedEventLoop() {
    super(
        null,
        new DefaultThreadFactory("fencecache-loop", true),
        Sockets.createIoHandlerFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  void setPollIntervalNanos(long nanos) {
    pollIntervalNanos = nanos;
  }

  @Override
  protected int runIo() {
    long intervalNanos = pollIntervalNanos;
    if (intervalNanos == 0) {
      return super.runIo();
    }
    if (pacing) {
      LockSupport.parkNanos(polledAtNanos + intervalNanos - System.nanoTime());
    }
    polledAtNanos = System.nanoTime();
    long windowNanos = polledAtNanos - windowStartNanos;
    if (windowNanos > INTERVALS_PER_WINDOW * intervalNanos) {
      pacing = windowEventCount * intervalNanos > windowNanos;
      windowStartNanos = polledAtNanos;
      windowEventCount = 0;
    }
    int eventCount = super.runIo();
    windowEventCount += eventCount;
    return eventCount;
  }
}
