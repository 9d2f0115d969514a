package dev.fencecache.server.cache;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Gives each announced transfer of a large value a start time, so that the clients of a popular key
 * do not fill the node's link after every edit. Thread-safe.
 */
final class TransferSchedule {
  /** A third of a 1 Gbit/s link. */
  private static final long BYTES_PER_SECOND = 40_000_000;

  private static final long MAX_DELAY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(CacheMessage.LargeValue.MAX_DELAY_MILLIS);

  private final Clock clock;
  private long idleAtNanos;

  TransferSchedule(Clock clock) {
    this.clock = clock;
    idleAtNanos = clock.readNanos();
  }

  /** Reserves the time for {@code valueBytes}, and returns the reply to {@code callId}. */
  synchronized CacheMessage.LargeValue reserveTransfer(long callId, int valueBytes) {
    long nowNanos = clock.readNanos();
    long delayNanos = Math.clamp(idleAtNanos - nowNanos, 0, MAX_DELAY_NANOS);
    idleAtNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(valueBytes) / BYTES_PER_SECOND;
    return new CacheMessage.LargeValue(callId, (int) TimeUnit.NANOSECONDS.toMillis(delayNanos));
  }
}
