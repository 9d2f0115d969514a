package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.FenceReply;
import dev.fencecache.core.message.OriginMessage.FenceRequest;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the primary when keys were last written. After a session has raised the floor of every key,
 * an unwritten key then needs neither a database read nor a cache that has reached that floor.
 * Confined to the event loop.
 */
final class FenceReader {
  private static final long BACKOFF_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_PROBED_FENCE_COUNT = 4 * Limits.MAX_READ_KEY_COUNT;

  private final NodeContext context;
  private final Prober prober;
  private final Router router;
  // From the replies to recent probes, for the reads that follow them.
  private final Map<Key, KeyFence> probedFences = new HashMap<>();
  private List<ReadOperation> unsentReads = new ArrayList<>();
  // Estimates how far the cache nodes' streams have come.
  private long lastHitPosition;
  private long backoffEndNanos;

  FenceReader(NodeContext context, Prober prober, Router router) {
    this.context = context;
    this.prober = prober;
    this.router = router;
    backoffEndNanos = context.getClock().readNanos();
  }

  /**
   * Probes the primary directly, and keeps the fences of {@code keys}. {@code callback} gets the
   * position, or null if the caller needs an ordinary probe.
   */
  void probeWithKeys(List<Key> keys, Consumer<@Nullable LogPosition> callback) {
    Prober.Ticket ticket = prober.issueTicket();
    sendRequest(
        keys,
        /* withProbe= */ true,
        reply -> {
          LogPosition probe = reply == null ? null : reply.probe();
          if (reply == null
              || probe == null
              || !prober.recordReadProbe(ticket, probe, reply.settingsHash())) {
            callback.accept(null);
            return;
          }
          if (probedFences.size() + keys.size() > MAX_PROBED_FENCE_COUNT) {
            probedFences.clear();
          }
          for (int index = 0; index < keys.size(); index++) {
            probedFences.put(keys.get(index), selectFence(reply, index));
          }
          callback.accept(probe);
        });
  }

  /** Removes and returns the fence of {@code key} from a probe, if it reaches {@code floor}. */
  @Nullable KeyFence takeProbedFence(Key key, LogPosition floor) {
    KeyFence fence = probedFences.isEmpty() ? null : probedFences.remove(key);
    return fence != null && fence.reachesFloor(floor) ? fence : null;
  }

  void recordHit(Answer answer) {
    lastHitPosition = answer.validThrough();
  }

  /** A fence at or before the oldest sample need not be a write. */
  boolean isWriteAheadOfCaches(KeyFence fence) {
    return fence.position() > Math.max(lastHitPosition, prober.getWindow().getOldestPosition());
  }

  boolean isAheadOfCaches(LogPosition floor) {
    return floor.position() > lastHitPosition;
  }

  /**
   * Returns whether {@link ReadOperation#handleFence} will be called. The reads of one event loop
   * iteration share a request.
   */
  boolean tryRequestFence(ReadOperation read) {
    if (unsentReads.size() == Limits.MAX_READ_KEY_COUNT || findPrimary() == null) {
      return false;
    }
    if (unsentReads.isEmpty()) {
      context.execute(this::sendReads);
    }
    unsentReads.add(read);
    return true;
  }

  private void sendReads() {
    List<ReadOperation> reads = unsentReads;
    unsentReads = new ArrayList<>();
    sendRequest(
        reads.stream().map(read -> read.key).toList(),
        /* withProbe= */ false,
        reply -> {
          for (int index = 0; index < reads.size(); index++) {
            reads.get(index).handleFence(reply == null ? null : selectFence(reply, index));
          }
        });
  }

  private static KeyFence selectFence(FenceReply reply, int index) {
    return new KeyFence(reply.fences().positions()[index], reply.fences().through());
  }

  private void sendRequest(
      List<Key> keys, boolean withProbe, Consumer<@Nullable FenceReply> callback) {
    Peer primary = findPrimary();
    if (primary == null) {
      callback.accept(null);
    } else {
      primary.sendCall(new FenceCall(primary, keys, withProbe, callback));
    }
  }

  private @Nullable Peer findPrimary() {
    Peer primary =
        context.getClock().readNanos() - backoffEndNanos < 0 ? null : router.findPrimary();
    if (primary != null && !primary.isResponsive()) {
      primary.checkHealth();
      return null;
    }
    return primary;
  }

  /** Its callback gets null once the call has failed or is overdue. */
  private final class FenceCall extends Call {
    private final List<Key> keys;
    private final boolean withProbe;
    private final Consumer<@Nullable FenceReply> callback;
    private boolean finished;

    FenceCall(
        Peer primary, List<Key> keys, boolean withProbe, Consumer<@Nullable FenceReply> callback) {
      super(primary);
      this.keys = keys;
      this.withProbe = withProbe;
      this.callback = callback;
    }

    @Override
    protected Message createRequest() {
      return new FenceRequest(callId, keys, prober.getWindow().getOldestPosition(), withProbe);
    }

    @Override
    protected void onReply(Message message) {
      if (message instanceof FenceReply reply && reply.fences().positions().length == keys.size()) {
        finishCall(reply);
      } else {
        rejectReply(message);
      }
    }

    @Override
    protected void onError(RequestError error) {
      if (error.code() == ErrorCode.OVERLOADED) {
        backoffEndNanos = context.getClock().readNanos() + BACKOFF_NANOS;
      }
      router.reportPrimaryError(error);
      finishCall(null);
    }

    @Override
    protected boolean onSlow() {
      finishCall(null);
      return true;
    }

    private void finishCall(@Nullable FenceReply reply) {
      if (!finished) {
        finished = true;
        callback.accept(reply);
      }
    }
  }
}
