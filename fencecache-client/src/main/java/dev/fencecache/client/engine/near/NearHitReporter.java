package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Reports a sample of near cache hits to the cache nodes, whose key statistics would otherwise lack
 * the hottest keys. Thread-safe.
 */
public final class NearHitReporter {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long SAMPLED_HASH_LIMIT =
      Long.MAX_VALUE / CacheMessage.ReadSample.READ_COUNT;

  /** Samples are collected for this long, because waking the loop costs hundreds of hits. */
  private static final long SEND_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext context;
  private final Router router;
  private final Counter hitCounter;
  private final Queue<Key> sampledKeys = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();

  public NearHitReporter(NodeContext context, Router router, Counter hitCounter) {
    this.context = context;
    this.router = router;
    this.hitCounter = hitCounter;
  }

  /** Samples by a hash of the key and the time. A shared sequence would make threads contend. */
  public void recordHit(Key key, long nowNanos) {
    hitCounter.increment();
    if (((key.getHash() + nowNanos) * HASH_MULTIPLIER) >>> 1 < SAMPLED_HASH_LIMIT) {
      addSample(key);
    }
  }

  private void addSample(Key key) {
    sampledKeys.add(key);
    if (sendScheduled.compareAndSet(false, true)) {
      context.execute(() -> context.schedule(SEND_DELAY_NANOS, this::sendSamples));
    }
  }

  private void sendSamples() {
    sendScheduled.set(false);
    for (Key key; (key = sampledKeys.poll()) != null; ) {
      sendSample(key);
    }
  }

  private void sendSample(Key key) {
    var sample = new CacheMessage.ReadSample(key);
    for (Peer node : router.getPreferenceList(key)) {
      if (node.isConnected() && node.canSend(sample)) {
        node.deferMessage(sample);
        return;
      }
    }
  }
}
