package dev.fencecache.simulator.cluster;

import dev.fencecache.simulatedruntime.database.PositionModel;

/** The database behind a simulated cluster's origins. */
public enum DatabaseKind {
  /** The built-in store's production state machines over a simulated commit log. */
  STORE,
  /** See {@link PositionModel#EXACT}. */
  EXACT,
  /** See {@link PositionModel#BATCHED}. */
  BATCHED,
  /** See {@link PositionModel#UPPER_BOUND}. */
  UPPER_BOUND
}
