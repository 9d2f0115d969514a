package dev.fencecache.client.engine.routing;

/**
 * Estimates how much of a cache node's reads should go to other copies. Slot counts, hot keys and
 * processors differ between nodes, so without this the busiest node would limit the cluster.
 * Confined to the event loop.
 */
final class CongestionEstimator {
  // One reply in ten is in the tail of the cluster's latencies. The level rises while more than one
  // in five of this node's are.
  private static final double INCREASE = 0.02;
  private static final double DECREASE = INCREASE / 4;

  // The range below 0 absorbs noise, so that readers of a key normally share one node's lease.
  private static final double MIN_LEVEL = -0.15;

  // The remaining reads detect the node's recovery.
  private static final double MAX_LEVEL = 0.9;

  private double level = MIN_LEVEL;

  /** Records a reply; {@code inTail} if it was slower than the cluster's 90th percentile. */
  void recordReply(boolean inTail) {
    // A reply also stands for the diverted reads, or recovery would take ten times as long.
    double change = (inTail ? INCREASE : -DECREASE) / (1 - getDivertedShare());
    level = Math.max(MIN_LEVEL, Math.min(MAX_LEVEL, level + change));
  }

  /** Returns the share of reads to divert to an uncongested copy, from 0 to 0.9. */
  double getDivertedShare() {
    return Math.max(0, level);
  }
}
