package dev.fencecache.client;

import dev.fencecache.client.engine.ClientSettings;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import java.time.Duration;

/** How fresh one read must be, and how long it may take. Immutable. */
public final class ReadOptions {
  private static final ReadOptions DEFAULTS = new ReadOptions(ReadRequirement.DEFAULT);
  private static final ReadOptions PRIMARY =
      new ReadOptions(new ReadRequirement(0, /* primaryOnly= */ true, 0, null));

  final ReadRequirement requirement;

  private ReadOptions(ReadRequirement requirement) {
    this.requirement = requirement;
  }

  /** Accepts an answer that is at most five seconds stale. */
  public static ReadOptions defaults() {
    return DEFAULTS;
  }

  /**
   * Requires an answer that reflects every write committed more than {@code maxStaleness} before
   * the call. With {@link Duration#ZERO} that is every write, and no clock is involved.
   *
   * @throws IllegalArgumentException unless {@code maxStaleness} is between zero and five seconds
   */
  public static ReadOptions maxStaleness(Duration maxStaleness) {
    Duration limit = Duration.ofNanos(ReadRequirement.MAX_STALENESS_NANOS);
    if (maxStaleness.isNegative() || maxStaleness.compareTo(limit) > 0) {
      throw new IllegalArgumentException(
          "maxStaleness=%s must be between PT0S and %s".formatted(maxStaleness, limit));
    }
    return new ReadOptions(
        new ReadRequirement(maxStaleness.toNanos(), /* primaryOnly= */ false, 0, null));
  }

  /** Reads the latest committed row from the primary. No cache is read or filled. */
  public static ReadOptions primary() {
    return PRIMARY;
  }

  /** Returns these options with {@code timeout} in place of the client's timeout. */
  public ReadOptions withTimeout(Duration timeout) {
    ClientSettings.checkTimeout(timeout);
    return new ReadOptions(
        new ReadRequirement(
            requirement.maxStalenessNanos(), requirement.primaryOnly(), timeout.toNanos(), null));
  }
}
