package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.EngineComponents;
import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Refreshes a cache node's entry in the background as its proof nears the deadline. When the stream
 * stalls, all entries would otherwise expire in the same instant. Each hit has a probability of
 * starting one, so popular keys go first. Confined to the event loop.
 */
public final class Revalidator {
  private static final long MIN_AGE_NANOS = Duration.ofMillis(2500).toNanos();
  private static final int MAX_PENDING_COUNT = 64;

  private final Set<Key> pendingKeys = new HashSet<>();

  public void recordHit(EngineComponents engine, Peer cacheNode, Key key, long ageNanos) {
    if (ageNanos > MIN_AGE_NANOS
        && ageNanos
            > engine.context.getRandom().nextLong(MIN_AGE_NANOS, ProbeWindow.MAX_SAMPLE_AGE_NANOS)
        && pendingKeys.size() < MAX_PENDING_COUNT
        && pendingKeys.add(key)) {
      engine.counters.earlyRevalidations.increment();
      cacheNode.sendCall(new RevalidationCall(engine, cacheNode, key));
    }
  }

  private final class RevalidationCall extends Call implements Callback<Answer> {
    private final EngineComponents engine;
    private final Key key;
    private final ProbeWindow window;

    RevalidationCall(EngineComponents engine, Peer cacheNode, Key key) {
      super(cacheNode);
      this.engine = engine;
      this.key = key;
      this.window = engine.prober.getWindow();
    }

    @Override
    protected Message createRequest() {
      return new CacheMessage.Get(callId, key, window.historyId, window.getNewestPosition());
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof CacheMessage.LeaseGrant grant) {
        new LeaseFill(
                engine,
                peer,
                key,
                window.historyId,
                grant,
                OriginMessage.ReadPriority.BACKGROUND,
                this)
            .start();
      } else {
        pendingKeys.remove(key);
      }
    }

    @Override
    public void onSuccess(Answer filledAnswer) {
      pendingKeys.remove(key);
    }

    @Override
    public void onFailure(RequestError fillError) {
      onError(fillError);
    }

    @Override
    protected void onError(RequestError error) {
      pendingKeys.remove(key);
    }

    @Override
    protected boolean onSlow() {
      return true;
    }
  }
}
