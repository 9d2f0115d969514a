package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** Estimates the most read keys in constant memory. */
final class HotKeySampler {
  private static final int CANDIDATE_COUNT = 64;
  private static final int MEAN_SAMPLE_INTERVAL = 32;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final SplittableRandom random;
  // A Misra-Gries summary of the reads sampled since windowStartNanos.
  private final Map<Key, Integer> sampleCounts = new HashMap<>();
  private long windowStartNanos;
  private int readsUntilSample;

  HotKeySampler(NodeContext context) {
    clock = context.getClock();
    random = new SplittableRandom(context.getRandom().nextLong());
    windowStartNanos = clock.readNanos();
  }

  void recordRead(Key key) {
    recordReads(key, 1);
  }

  void recordReads(Key key, int readCount) {
    readsUntilSample -= readCount;
    if (readsUntilSample <= 0 || readCount >= MEAN_SAMPLE_INTERVAL) {
      readsUntilSample = random.nextInt(1, 2 * MEAN_SAMPLE_INTERVAL);
      addSamples(key, Math.max(1, Math.round((float) readCount / MEAN_SAMPLE_INTERVAL)));
    }
  }

  private void addSamples(Key key, int sampleCount) {
    decaySamples();
    sampleCounts.merge(key, sampleCount, Integer::sum);
    if (sampleCounts.size() > CANDIDATE_COUNT) {
      sampleCounts.replaceAll((_, count) -> count - 1);
      sampleCounts.values().removeIf(count -> count <= 0);
    }
  }

  /** Adds each candidate's estimated reads per second to {@code rates}. */
  void addReadRates(Map<Key, Long> rates) {
    decaySamples();
    double seconds = Math.max(1, (double) (clock.readNanos() - windowStartNanos) / 1e9);
    sampleCounts.forEach(
        (key, count) ->
            rates.merge(key, Math.round(count / seconds * MEAN_SAMPLE_INTERVAL), Long::sum));
  }

  /** Shortens a full window to half its length, scaling the counts to match. */
  private void decaySamples() {
    long nowNanos = clock.readNanos();
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos > WINDOW_NANOS) {
      sampleCounts.replaceAll((_, count) -> (int) (count * (WINDOW_NANOS / 2) / elapsedNanos));
      windowStartNanos = nowNanos - WINDOW_NANOS / 2;
    }
  }
}
