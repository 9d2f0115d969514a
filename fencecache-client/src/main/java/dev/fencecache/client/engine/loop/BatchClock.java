package dev.fencecache.client.engine.loop;

import dev.fencecache.core.runtime.Clock;

/**
 * A clock that is read once for a batch of operations. It serves timers and requests, never the
 * freshness check. Confined to the event loop.
 */
public final class BatchClock {
  private final Clock source;
  private boolean inBatch;
  private long batchNanos;
  private long batchWallMillis;

  public BatchClock(Clock source) {
    this.source = source;
  }

  /** Runs {@code batch}, during which this clock does not advance. */
  public void runBatch(Runnable batch) {
    batchNanos = source.readNanos();
    batchWallMillis = source.readWallMillis();
    inBatch = true;
    try {
      batch.run();
    } finally {
      inBatch = false;
    }
  }

  public long readNanos() {
    return inBatch ? batchNanos : source.readNanos();
  }

  public long readWallMillis() {
    return inBatch ? batchWallMillis : source.readWallMillis();
  }
}
