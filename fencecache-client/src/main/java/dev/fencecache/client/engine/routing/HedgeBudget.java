package dev.fencecache.client.engine.routing;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;

/**
 * Limits hedges to a tenth of the reads that leave the process, so that they cannot amplify an
 * overload. Confined to the event loop.
 */
public final class HedgeBudget {
  private static final int READS_PER_HEDGE = 10;
  private static final int MAX_CREDIT = 100 * READS_PER_HEDGE;

  private final Counter hedgeCounter;
  private final Counter deniedCounter;
  private int credit = MAX_CREDIT;

  public HedgeBudget(Metrics metrics) {
    hedgeCounter = metrics.getCounter("hedges_total", "outcome", "sent");
    deniedCounter = metrics.getCounter("hedges_total", "outcome", "over_budget");
  }

  public void recordRead() {
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  public boolean tryAcquire() {
    if (credit < READS_PER_HEDGE) {
      deniedCounter.increment();
      return false;
    }
    credit -= READS_PER_HEDGE;
    hedgeCounter.increment();
    return true;
  }
}
