package dev.fencecache.simulatedruntime.database;

/** How a simulated database assigns positions, from the strongest guarantees to the weakest. */
public enum PositionModel {
  /** Each transaction has its own position, which is also its version and its receipt. */
  EXACT,

  /**
   * Transactions share positions, which advance only by probes. Writes are numbered, and most
   * receipts carry the commit's own position.
   */
  BATCHED,

  /**
   * Like {@link #BATCHED}, but writes are unnumbered, and every receipt and {@code validFrom} is an
   * upper bound, up to two positions ahead of the database.
   */
  UPPER_BOUND
}
