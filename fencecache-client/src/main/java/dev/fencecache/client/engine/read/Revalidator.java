package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.NodeContext;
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
  private final NodeContext context;
  private final Prober prober;
  private final OriginReader origins;
  private final ClientCounters counters;

  Revalidator(NodeContext context, Prober prober, OriginReader origins, ClientCounters counters) {
    this.context = context;
    this.prober = prober;
    this.origins = origins;
    this.counters = counters;
  }

  public void recordHit(Peer cacheNode, Key key, long ageNanos) {
    if (ageNanos > MIN_AGE_NANOS
        && ageNanos > context.getRandom().nextLong(MIN_AGE_NANOS, ProbeWindow.MAX_SAMPLE_AGE_NANOS)
        && pendingKeys.size() < MAX_PENDING_COUNT
        && pendingKeys.add(key)) {
      counters.earlyRevalidations.increment();
      cacheNode.sendCall(new RevalidationCall(cacheNode, key));
    }
  }

  private final class RevalidationCall extends Call implements Callback<LeaseFill.Result> {

    private final Key key;
    private final ProbeWindow window;

    RevalidationCall(Peer cacheNode, Key key) {
      super(cacheNode);

      this.key = key;
      this.window = prober.getWindow();
    }

    @Override
    protected Message createRequest() {
      return new CacheMessage.Get(callId, key, window.historyId, window.getNewestPosition());
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof CacheMessage.LeaseGrant grant) {
        new LeaseFill(
                origins,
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
    public void onSuccess(LeaseFill.Result result) {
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
