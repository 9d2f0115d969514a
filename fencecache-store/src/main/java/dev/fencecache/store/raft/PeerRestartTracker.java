package dev.fencecache.store.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Tracks the peers that have restarted, possibly on an old or empty disk, since this member last
 * had every committed entry. Once both have, writes that only they held may be lost. Thread-safe.
 */
final class PeerRestartTracker {
  private static final int PEER_COUNT = 2;

  // For each peer, an upper bound on the log indexes that were committed before its last restart.
  private final Map<String, AtomicLong> boundsByPeer = new ConcurrentHashMap<>();

  /**
   * Records a restart. The result accepts the last index in the logs of this member and the third,
   * as read after this call.
   */
  LongConsumer recordRestart(String peerId) {
    var bound = new AtomicLong(Long.MAX_VALUE);
    boundsByPeer.put(peerId, bound);
    return bound::set;
  }

  /** Returns whether a member that has applied {@code appliedIndex} must start a new history. */
  boolean mayHaveLostWrites(long appliedIndex) {
    return countRestartedPeers(appliedIndex) == PEER_COUNT;
  }

  /** Returns the number of peers whose restart still counts at {@code appliedIndex}. */
  long countRestartedPeers(long appliedIndex) {
    return boundsByPeer.values().stream().filter(bound -> appliedIndex <= bound.get()).count();
  }
}
