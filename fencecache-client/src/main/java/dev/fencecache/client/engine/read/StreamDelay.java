package dev.fencecache.client.engine.read;

import java.time.Duration;

/** A moving average of how long reads wait for cache nodes' streams. Confined to the event loop. */
final class StreamDelay {
  /** A healthy stream takes a few round trips, and a backlogged one waits for a heartbeat. */
  private static final long MAX_HEALTHY_WAIT_NANOS = Duration.ofMillis(20).toNanos();

  private static final int AVERAGED_WAIT_COUNT = 8;

  private long meanWaitNanos;

  void recordWait(long waitNanos) {
    meanWaitNanos += (waitNanos - meanWaitNanos) / AVERAGED_WAIT_COUNT;
  }

  boolean isBacklogLikely() {
    return meanWaitNanos > MAX_HEALTHY_WAIT_NANOS;
  }
}
