package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage.ReadSamples;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A uniform sample of the keys that the client reads, from which the cache nodes rank the hot set.
 * Any thread may record a read; a race can only lose or repeat a sample.
 */
final class ReadSampler {

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final AtomicLongArray keyHashes = new AtomicLongArray(ReadSamples.MAX_SAMPLE_COUNT);
  private final AtomicInteger sampleCount = new AtomicInteger();
  private volatile long sampledHashLimit;

  /** Samples by a hash of the key and the time. A shared sequence would make threads contend. */
  void recordRead(Key key, long nowNanos) {
    if (((key.getHash() + nowNanos) * HASH_MULTIPLIER) >>> 1 < sampledHashLimit) {
      int index = sampleCount.getAndIncrement();
      if (index < keyHashes.length()) {
        keyHashes.set(index, key.getHash());
      } else {
        sampledHashLimit = 0;
      }
    }
  }

  /** Returns the samples of the {@code readCount} reads since the previous call. */
  ReadSamples takeSamples(long readCount) {
    long[] samples = new long[Math.min(keyHashes.length(), sampleCount.get())];
    Arrays.setAll(samples, keyHashes::get);
    sampleCount.set(0);
    double share = Math.min(1, keyHashes.length() / (double) Math.max(1, readCount));
    sampledHashLimit = (long) (share * (double) Long.MAX_VALUE);
    return new ReadSamples((int) Math.min(Integer.MAX_VALUE, readCount), samples.length, samples);
  }
}
