package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Feeds the near cache from the cache nodes while the relays lag. The nodes still get the writers'
 * deletes, so their fences keep a busy client's entries proven. Without them, a backlog would more
 * than double the reads that reach the nodes. Confined to the event loop.
 */
final class FencePoller extends DeadlineQueue.Entry {
  private static final long INTERVAL_NANOS = Duration.ofMillis(75).toNanos();

  /**
   * Polls without a lag keep the code compiled. All nodes and clients would otherwise load and
   * compile it when a backlog starts.
   */
  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** Polls start before the near cache stops preferring the entries of a lagging stream. */
  private static final long MIN_LAG_NANOS = Duration.ofMillis(85).toNanos();

  /** A node that lags by more than this would send ever more fences, which prove nothing. */
  private static final long MAX_NODE_LAG_NANOS = Duration.ofMillis(750).toNanos();

  /** The cost of a request in the unit of {@link BackgroundQueue}. */
  private static final int REQUEST_COST = 32;

  private static final int SLOTS_PER_TASK = 256;

  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final Router router;
  private final NearCache nearCache;
  private final BackgroundQueue backgroundQueue;
  private final Clock clock;
  private final Counter pollCounter;
  private boolean enabled;
  private boolean polling;
  private long polledAtNanos;

  FencePoller(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      NearCache nearCache,
      BackgroundQueue backgroundQueue) {

    this.deadlines = deadlines;
    this.prober = prober;
    this.router = router;
    this.nearCache = nearCache;
    this.backgroundQueue = backgroundQueue;
    this.clock = context.getClock();
    this.polledAtNanos = clock.readNanos();
    this.pollCounter = context.getMetrics().getCounter("near_cache_polls_total");
  }

  boolean isPolling() {
    return polling;
  }

  /** Allows polls if they cost less than {@code recordCount} records per {@code periodNanos}. */
  void setBudget(long recordCount, long periodNanos) {
    long nodeCount = router.getView().getMembers(Role.CACHE).size();
    enabled = recordCount > REQUEST_COST * nodeCount * periodNanos / INTERVAL_NANOS;
  }

  /** Starts to poll if the stream lags, or polls once if that is due. */
  void checkLag() {
    if (!polling) {
      onDeadline();
    }
  }

  @Override
  protected void onDeadline() {
    NearStream stream = nearCache.getStream();
    ProbeWindow window = prober.getWindow();
    polling = false;
    if (!enabled || stream == null || nearCache.getHistoryId() != window.historyId) {
      return;
    }
    long nowNanos = clock.readNanos();
    if (window.estimateLagNanos(stream.getCommonPosition(), nowNanos) > MIN_LAG_NANOS) {
      polling = true;
      deadlines.schedule(this, nowNanos + INTERVAL_NANOS);
    }
    if (polling || nowNanos - polledAtNanos > IDLE_INTERVAL_NANOS) {
      polledAtNanos = nowNanos;
      pollNodes(stream, window);
    }
  }

  private void pollNodes(NearStream stream, ProbeWindow window) {
    var calls = new LinkedHashMap<Peer, PollCall>();
    Function<Peer, PollCall> callFactory =
        node -> {
          var call = new PollCall(node, stream, window);
          // This task follows all those that add slots.
          backgroundQueue.addTask(REQUEST_COST, call::sendRequest);
          return call;
        };
    for (int slot = 0; slot < Key.SLOT_COUNT; slot += SLOTS_PER_TASK) {
      int firstSlot = slot;
      backgroundQueue.addTask(REQUEST_COST, () -> assignSlots(firstSlot, calls, callFactory));
    }
  }

  private void assignSlots(
      int firstSlot, Map<Peer, PollCall> calls, Function<Peer, PollCall> callFactory) {
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_TASK; slot++) {
      Peer[] nodes = router.getPreferenceList(slot);
      int rank = router.findResponsiveCopy(nodes, 0);
      if (rank != Router.NO_RANK) {
        calls.computeIfAbsent(nodes[rank], callFactory).addSlot(slot);
      }
    }
  }

  private final class PollCall extends Call {
    private final NearStream stream;
    private final ProbeWindow window;
    private int[] slots = new int[Long.SIZE];
    private int slotCount;

    PollCall(Peer cacheNode, NearStream stream, ProbeWindow window) {
      super(cacheNode);
      this.stream = stream;
      this.window = window;
    }

    void addSlot(int slot) {
      if (slotCount == slots.length) {
        slots = Arrays.copyOf(slots, 2 * slotCount);
      }
      slots[slotCount++] = slot;
    }

    void sendRequest() {
      slots = Arrays.copyOf(slots, slotCount);
      if (peer.isConnected()) {
        peer.sendCall(this);
      }
    }

    @Override
    protected Message createRequest() {
      long[] positions = new long[slotCount];
      for (int index = 0; index < slotCount; index++) {
        positions[index] = stream.getPosition(slots[index]);
      }
      long minPosition = window.findFloor(MAX_NODE_LAG_NANOS, sentAtNanos, clock.readWallMillis());
      return new CacheMessage.RecentFencesRequest(
          callId, window.historyId, minPosition, slots, positions);
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof CacheMessage.RecentFences fences
          && fences.positions().length == slotCount) {
        pollCounter.increment();
        nearCache.addFences(stream, slots, fences, sentAtNanos);
      } else {
        rejectReply(reply);
      }
    }

    @Override
    protected void onError(RequestError error) {
      // The next poll asks again.
    }

    @Override
    protected boolean onSlow() {
      return true;
    }
  }
}
