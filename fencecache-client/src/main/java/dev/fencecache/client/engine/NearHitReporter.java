package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;

/**
 * Reports a sample of near cache hits to the cache nodes, whose key statistics would otherwise lack
 * the hottest keys. Thread-safe.
 */
record NearHitReporter(NodeContext context, Router router, Counter hitCounter) {
  void recordHit(Key key) {
    if (hitCounter.incrementAndGet() % CacheMessage.ReadSample.READ_COUNT == 0) {
      context.execute(() -> sendSample(key));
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
