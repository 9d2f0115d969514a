package dev.fencecache.postgres;

import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the key prefixes that are not served. Every read of such a prefix is a miss, and
 * together they would use up the read capacity of all tables. Confined to the event loop.
 */
final class RecentRefusals {
  private static final long TRIAL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long LIFETIME_NANOS = Duration.ofMillis(100).toNanos();

  private record Refusal(RequestError error, long createdAtNanos, long triedAtNanos) {}

  private final Clock clock;
  private final Map<String, Refusal> refusalsByPrefix = new HashMap<>();

  RecentRefusals(Clock clock) {
    this.clock = clock;
  }

  void addRefusal(String prefix, RequestError error) {
    long nowNanos = clock.readNanos();
    refusalsByPrefix.put(prefix, new Refusal(error, nowNanos, nowNanos));
  }

  void removeRefusal(String prefix) {
    refusalsByPrefix.remove(prefix);
  }

  boolean isEmpty() {
    return refusalsByPrefix.isEmpty();
  }

  /** Returns null if a read should run, which one does in each interval, to notice a repair. */
  @Nullable RequestError findRefusal(String prefix) {
    Refusal refusal = refusalsByPrefix.get(prefix);
    long nowNanos = clock.readNanos();
    if (refusal == null || nowNanos - refusal.createdAtNanos > LIFETIME_NANOS) {
      removeRefusal(prefix);
      return null;
    } else if (nowNanos - refusal.triedAtNanos > TRIAL_INTERVAL_NANOS) {
      refusalsByPrefix.put(prefix, new Refusal(refusal.error, refusal.createdAtNanos, nowNanos));
      return null;
    }
    return refusal.error;
  }
}
