package dev.fencecache.client.engine.read;

/**
 * The share of recent remote reads that an overloaded database refused. Confined to the event loop.
 */
final class RefusalRate {
  private static final double SAMPLE_WEIGHT = 1.0 / 64;

  private double share;

  void recordRead(boolean refused) {
    share += ((refused ? 1 : 0) - share) * SAMPLE_WEIGHT;
  }

  /** Returns whether a read is more likely to be refused than answered. */
  boolean isRefusalLikely() {
    return share > 0.5;
  }
}
