package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how entries reach the followers in one term, so that each leaves the leader's machine
 * once.
 *
 * <p>The leader sends them to the <em>head</em>, which is the follower that last acknowledged an
 * entry first. Once they have committed, the head forwards them to the <em>tail</em>. If commits
 * are slow, the leader also sends to the tail, which can thereby become the head. The route affects
 * only how a request travels, and never its content. Thread-safe.
 */
final class ReplicationChain {
  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(30).toNanos();

  /** While entries do commit, the cause may be the leader's own link, which hedges load further. */
  private static final long HEDGE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long FAILURE_BACKOFF_NANOS = Duration.ofSeconds(3).toNanos();

  enum Route {
    DIRECT,
    FORWARDED
  }

  private final Clock clock;
  private final BooleanSupplier isForwardingPossible;
  private @Nullable String headId;
  private long headMatchIndex = -1;
  private long forwardingResumesAtNanos;
  private long hedgedThroughIndex = -1;
  private long nextHedgeAtNanos;

  /** The last entry of the log at {@code sampledAtNanos}. Once it commits, another is sampled. */
  private long sampledIndex = -1;

  private long sampledAtNanos;

  /** The first uncommitted entry since {@code progressedAtNanos}, or -1 if there was none. */
  private long awaitedIndex = -1;

  private long progressedAtNanos;

  ReplicationChain(Clock clock, BooleanSupplier isForwardingPossible) {
    this.clock = clock;
    this.isForwardingPossible = isForwardingPossible;
    this.forwardingResumesAtNanos = clock.readNanos();
    this.nextHedgeAtNanos = forwardingResumesAtNanos;
  }

  synchronized void recordMatch(String followerId, long index) {
    if (index > headMatchIndex) {
      headId = followerId;
      headMatchIndex = index;
    }
  }

  synchronized void recordForwardingFailure() {
    forwardingResumesAtNanos = clock.readNanos() + FAILURE_BACKOFF_NANOS;
  }

  /** Returns the last entry that the head may be asked to forward. */
  synchronized long getForwardableIndex(long commitIndex) {
    return Math.min(headMatchIndex, commitIndex);
  }

  /** Returns the route of the entry at {@code index}, or null if it has to wait. */
  synchronized @Nullable Route chooseRoute(String followerId, long index, long commitIndex) {
    if (!isTail(followerId) || index <= hedgedThroughIndex) {
      return Route.DIRECT;
    }
    return index <= getForwardableIndex(commitIndex) ? Route.FORWARDED : null;
  }

  /** Alternates, because commits need the links of the leader and of the head alike. */
  synchronized Route chooseCatchUpRoute(String followerId, Route previousRoute) {
    return isTail(followerId) && previousRoute == Route.DIRECT ? Route.FORWARDED : Route.DIRECT;
  }

  /**
   * Returns whether the entries through {@code lastIndex} must now go directly to the follower.
   * Call it every few milliseconds while entries wait.
   */
  synchronized boolean tryStartHedge(String followerId, long commitIndex, long lastIndex) {
    if (!isTail(followerId)) {
      return false;
    }
    long nowNanos = clock.readNanos();
    if (commitIndex >= sampledIndex) {
      sampledIndex = lastIndex;
      sampledAtNanos = nowNanos;
    }
    if (commitIndex >= awaitedIndex) {
      awaitedIndex = commitIndex < lastIndex ? commitIndex + 1 : -1;
      progressedAtNanos = nowNanos;
    }
    boolean stalled = nowNanos - progressedAtNanos > HEDGE_DELAY_NANOS;
    boolean slow = nowNanos - sampledAtNanos > HEDGE_DELAY_NANOS;
    if (lastIndex <= hedgedThroughIndex
        || !(stalled || (slow && nowNanos - nextHedgeAtNanos >= 0))) {
      return false;
    }
    hedgedThroughIndex = lastIndex;
    nextHedgeAtNanos = nowNanos + HEDGE_INTERVAL_NANOS;
    return true;
  }

  private boolean isTail(String followerId) {
    return headId != null
        && !headId.equals(followerId)
        && clock.readNanos() - forwardingResumesAtNanos >= 0
        && isForwardingPossible.getAsBoolean();
  }
}
