package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Distinguishes an overloaded server from a brief stall and from one slow table. Only the first may
 * be reported as {@code OVERLOADED}, which is final and starts a client's backoff for every table.
 * Each method takes constant time. Confined to the event loop.
 */
final class OverloadDetector {
  /** Refusals are an overload once they have lasted this long, without a gap of this length. */
  private static final long SUSTAINED_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a fast statement shows that the server has capacity for its table. */
  private static final long FAST_TABLE_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;

  /** The time of each table's last statement, if that was fast; the most recent is last. */
  private final SequencedMap<String, Long> fastStatementNanosByPrefix = new LinkedHashMap<>();

  private long firstRefusalNanos;
  private long lastRefusalNanos;

  OverloadDetector(Clock clock) {
    this.clock = clock;
    lastRefusalNanos = clock.readNanos() - SUSTAINED_NANOS;
  }

  void recordStatement(String keyPrefix, boolean isFast) {
    if (isFast) {
      fastStatementNanosByPrefix.putLast(keyPrefix, clock.readNanos());
    } else {
      fastStatementNanosByPrefix.remove(keyPrefix);
    }
  }

  /** Returns whether a table that is not isolated has been read recently. */
  boolean hasFastTable() {
    return !fastStatementNanosByPrefix.isEmpty()
        && clock.readNanos() - fastStatementNanosByPrefix.lastEntry().getValue()
            < FAST_TABLE_EXPIRY_NANOS;
  }

  /** Records a refusal that an overload can explain, and returns whether they are sustained. */
  boolean recordRefusal() {
    long nowNanos = clock.readNanos();
    if (nowNanos - lastRefusalNanos >= SUSTAINED_NANOS) {
      firstRefusalNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    return nowNanos - firstRefusalNanos >= SUSTAINED_NANOS;
  }
}
