package dev.fencecache.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop sleep for a minimum interval, so that one wake-up serves several events.
 */
final class PollInterval implements SelectStrategy {
  /** Off by default: see journal/sparse-reads.md. */
  private static final long INTERVAL_NANOS = 1000 * Long.getLong("fencecache.poll_interval_us", 0);

  private long polledAtNanos = System.nanoTime();

  @Override
  public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return poller.get();
    }
    LockSupport.parkNanos(polledAtNanos + INTERVAL_NANOS - System.nanoTime());
    polledAtNanos = System.nanoTime();
    int eventCount = INTERVAL_NANOS > 0 ? poller.get() : 0;
    return eventCount > 0 ? eventCount : SELECT;
  }
}
