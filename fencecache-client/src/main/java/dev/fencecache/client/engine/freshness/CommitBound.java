package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;

/**
 * What a client knows of the position of the commits that preceded one of its probes. Sessions
 * share it, so that the periodic probes bound a recorded commit at no cost. Thread-safe.
 */
public final class CommitBound {
  final long historyId;

  // Precedes the commits until the probe has succeeded, and covers them from then on.
  private long position;
  private boolean probed;

  CommitBound(ProbeWindow window) {
    historyId = window.historyId;
    position = window.getNewestPosition();
  }

  /** Stores the result, in the same history, of a probe that was sent after the commits. */
  synchronized void setProbedPosition(long probedPosition) {
    position = probedPosition;
    probed = true;
  }

  /** Returns whether the history of {@code lineage} can lack one of the commits. */
  public synchronized boolean mayBeLost(Lineage lineage) {
    return historyId != LogPosition.NO_HISTORY
        && !(lineage.containsPosition(new LogPosition(historyId, position))
            && (probed || lineage.isSameServer(historyId)));
  }
}
