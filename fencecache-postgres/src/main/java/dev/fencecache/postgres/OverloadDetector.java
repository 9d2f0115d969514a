package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Distinguishes an overloaded server from a brief stall and from one slow table. Only the first may
 * start a client's backoff, which applies to every table. Each method takes constant time. Confined
 * to the event loop.
 */
final class OverloadDetector {
  /** Refusals are an overload once they have lasted this long. */
  private static final Duration SUSTAINED_DURATION = Duration.ofSeconds(1);

  /** How long a fast statement shows that the server has capacity for its table. */
  private static final long FAST_TABLE_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;

  /** The time of each table's last statement, if that was fast; the most recent is last. */
  private final SequencedMap<String, Long> fastStatementNanosByPrefix = new LinkedHashMap<>();

  private final RefusalPeriod refusalPeriod;

  OverloadDetector(Clock clock) {
    this.clock = clock;
    refusalPeriod = new RefusalPeriod(clock, SUSTAINED_DURATION);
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
    return refusalPeriod.recordRefusal();
  }
}
