package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An operation on one key. It decides which cache node to ask next, and when to hedge. */
abstract class RoutedOperation extends Operation {
  /** A request that is this old is taken to be lost, and is replaced whatever the budget. */
  private static final long LOST_CALL_NANOS = Duration.ofMillis(500).toNanos();

  /** After this long and two nodes, an origin is asked, so that a refusal still comes promptly. */
  private static final long MAX_CACHE_TIER_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MAX_WARM_UP_LAG_NANOS = Duration.ofMillis(250).toNanos();

  final Router router;
  final Key key;

  /** This zone's copy, if the first attempt passed over it because it lacks the key. */
  @Nullable Peer skippedCopy;

  // Bit i is set once the node at rank i of the preference list has been asked.
  private int triedRanks;
  private int sentAttemptCount;

  RoutedOperation(
      OperationScheduler scheduler,
      Router router,
      SessionState session,
      Key key,
      long startedAtNanos,
      long timeoutNanos) {
    super(scheduler, session, startedAtNanos, timeoutNanos);
    this.router = router;
    this.key = key;
  }

  /** Returns the node for the next attempt, or null if an origin must be asked. */
  final @Nullable Peer takeNextCacheNode() {
    Peer cacheNode = selectCacheNode();
    if (cacheNode != null && sentAttemptCount++ == 0) {
      router.getHedgeBudget().recordRead();
    }
    return cacheNode;
  }

  /** Returns whether {@code peer} may lack deletes, and an untried copy could answer instead. */
  final boolean isWarmUpRead(Peer peer) {
    return peer.mayLackDeletes() && hasUntriedCopy();
  }

  /** Returns the recent position through which a warm-up read's answer must be proven. */
  final long findWarmUpFloor() {
    ProbeWindow window = prober.getWindow();
    long floor = window.findFloor(MAX_WARM_UP_LAG_NANOS, clock.readNanos(), clock.readWallMillis());
    return floor == ProbeWindow.NO_FLOOR ? window.getNewestPosition() : floor;
  }

  final boolean isFirstAttempt() {
    return sentAttemptCount == 1;
  }

  final void forgetTriedNodes() {
    triedRanks = 0;
  }

  /**
   * Returns whether the overdue {@code call} may be followed by another attempt.
   *
   * @param repeated whether this was refused before for the call
   */
  final boolean tryAcquireHedge(Call call, boolean repeated) {
    Peer peer = call.peer;
    // Repeating a request that waits in a node's queue would only move the overload elsewhere.
    if (peer.isQueued(call) && peer.isAvailable() && !hasUntriedCopy()) {
      peer.checkHealth();
      return false;
    }
    if (!peer.isAvailable()
        || clock.readNanos() - call.sentAtNanos
            > (peer.isResponsive() ? LOST_CALL_NANOS : MAX_CACHE_TIER_NANOS)) {
      return true;
    }
    // A hedge to a node without values costs a database read, so it waits for a slow ping too.
    if ((hasUntriedCopy()
            || sentAttemptCount == 2
            || (sentAttemptCount == 1 && repeated && !peer.isResponsive()))
        && router.getHedgeBudget().tryAcquire()) {
      return true;
    }
    peer.checkHealth();
    return false;
  }

  final boolean hasUntriedCopy() {
    return router.findResponsiveCopy(router.getPreferenceList(key), triedRanks) != Router.NO_RANK;
  }

  private @Nullable Peer selectCacheNode() {

    if (Integer.bitCount(triedRanks) > 1
        && clock.readNanos() - startedAtNanos > MAX_CACHE_TIER_NANOS) {
      return null;
    }
    Peer[] nodes = router.getPreferenceList(key);
    int rank = router.selectRank(key, triedRanks);
    if (rank == Router.NO_RANK) {
      return null;
    }
    if (rank == 0 && sentAttemptCount == 0) {
      rank = router.skipEmptyCopy(key);
      skippedCopy = rank == 0 ? null : nodes[0];
    }
    triedRanks |= 1 << rank;
    return nodes[rank];
  }
}
