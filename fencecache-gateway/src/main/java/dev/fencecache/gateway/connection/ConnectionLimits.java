package dev.fencecache.gateway.connection;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The resources that a gateway's callers may use.
 *
 * @param maxBufferedBytes the limit on the requests, answers and replies of all connections
 * @param stallTimeout how long a connection may hold bytes, or stay unauthenticated, without
 *     completing a request
 */
public record ConnectionLimits(
    int maxConnectionCount, long maxBufferedBytes, Duration stallTimeout) {
  public static final ConnectionLimits DEFAULTS =
      new ConnectionLimits(10_000, 256L << 20, Duration.ofSeconds(60));

  public ConnectionLimits {
    Limits.checkRange("max_connection_count", maxConnectionCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("buffer_memory", maxBufferedBytes, 8L * Limits.MAX_VALUE_BYTES, 8L << 30);
    Limits.checkRange("stall_timeout_ms", stallTimeout.toMillis(), 1, Long.MAX_VALUE);
  }

  /**
   * Returns the limit on the values of one reply, which are held once as answers and once encoded.
   */
  public long getMaxReplyBytes() {
    return maxBufferedBytes / 8;
  }
}
