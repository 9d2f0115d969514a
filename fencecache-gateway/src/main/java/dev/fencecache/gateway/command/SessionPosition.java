package dev.fencecache.gateway.command;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.util.function.Supplier;

/**
 * The highest position that any connection of the session has observed, and the number of histories
 * that have lost it. The connections of a pool have one caller, so each of them reports such a
 * loss. Confined to the event loop.
 */
public final class SessionPosition {
  private final Supplier<Lineage> lineageSource;
  private long historyId = LogPosition.NO_HISTORY;
  private long highestPosition;
  private long lossCount;

  public SessionPosition(Supplier<Lineage> lineageSource) {
    this.lineageSource = lineageSource;
  }

  /** Records a position, unless the current history lacks it. */
  public void observePosition(LogPosition observed) {
    if (adoptLineage().containsPosition(observed)) {
      highestPosition = Math.max(highestPosition, observed.position());
    }
  }

  long getLossCount() {
    adoptLineage();
    return lossCount;
  }

  private Lineage adoptLineage() {
    Lineage lineage = lineageSource.get();
    if (lineage.historyId() != historyId) {
      if (highestPosition > 0
          && !lineage.containsPosition(new LogPosition(historyId, highestPosition))) {
        lossCount++;
        highestPosition = Math.clamp(lineage.findFork(historyId), 0, highestPosition);
      }
      historyId = lineage.historyId();
    }
    return lineage;
  }
}
