package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Asks every cache node for some of the keys that other clients read most. The replies also show
 * that the connections are open. Confined to the event loop.
 */
public final class HotKeyQuery extends DeadlineQueue.Entry {
  /** The nodes that have not replied this long after the latest reply are not awaited. */
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  // A quarter of this hot set limits the replies to 2 MiB, whatever the number of nodes.
  private static final int SLOT_STRIDE = 4;
  private static final FeedMessage.Demand DEMAND = new FeedMessage.Demand(8 << 20, Long.MAX_VALUE);

  private final DeadlineQueue deadlines;
  private final CompletableFuture<List<Key>> result;
  private final List<Key> keys = new ArrayList<>();
  private int pendingCallCount;

  /** {@code result} has no key if no client has subscribed to the feed recently. */
  public HotKeyQuery(DeadlineQueue deadlines, CompletableFuture<List<Key>> result) {
    this.deadlines = deadlines;
    this.result = result;
  }

  public void start(Router router, long historyId, RandomGenerator random) {
    var slotsByNode = new LinkedHashMap<Peer, BitSet>();
    for (int slot = random.nextInt(SLOT_STRIDE); slot < Key.SLOT_COUNT; slot += SLOT_STRIDE) {
      Peer[] nodes = router.getPreferenceList(slot);
      // The first node is in this client's zone, which can have just started too.
      int rank = Math.min(slot / SLOT_STRIDE % 2, nodes.length - 1);
      if (rank >= 0 && nodes[rank].isConnected()) {
        slotsByNode.computeIfAbsent(nodes[rank], node -> new BitSet()).set(slot);
      }
    }
    pendingCallCount = slotsByNode.size();
    slotsByNode.forEach(
        (node, slots) -> node.sendBackgroundCall(new PageCall(node, historyId, slots)));
    if (pendingCallCount == 0) {
      onDeadline();
    }
  }

  @Override
  protected void onDeadline() {
    result.complete(List.copyOf(keys));
  }

  private void finishCall() {
    long delayNanos = --pendingCallCount == 0 ? 0 : SILENCE_TIMEOUT_NANOS;
    deadlines.schedule(this, deadlines.clock.readNanos() + delayNanos);
  }

  private final class PageCall extends Call {
    private final long historyId;
    private final SlotSet slots;

    PageCall(Peer node, long historyId, BitSet slots) {
      super(node);
      this.historyId = historyId;
      this.slots = SlotSet.fromBitmap(slots.toByteArray());
    }

    @Override
    protected Message createRequest() {
      return new FeedMessage.HotEntriesRequest(callId, historyId, slots, DEMAND);
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof FeedMessage.HotEntries page) {
        page.entries().forEach(entry -> keys.add(entry.key()));
      }
      finishCall();
    }

    @Override
    protected void onError(RequestError error) {
      finishCall();
    }

    @Override
    protected boolean onSlow() {
      return true;
    }
  }
}
