package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.FeedMessage.HotEntries;
import dev.fencecache.core.message.FeedMessage.HotEntriesRequest;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Loads the hot set of each slot whose stream has just started, one page at a time, from the node
 * that reports the slot. Confined to the event loop.
 */
final class HotSetLoader {

  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(5).toNanos();

  private final NodeContext context;
  private final Router router;
  private final NearCache cache;
  private final FeedBudget budget;
  private final long historyId;
  private final BitSet pendingSlots = new BitSet();
  private final byte[] ranks = new byte[Key.SLOT_COUNT];
  private boolean loading;

  HotSetLoader(
      NodeContext context, Router router, NearCache cache, FeedBudget budget, long historyId) {
    this.context = context;
    this.router = router;
    this.cache = cache;
    this.budget = budget;
    this.historyId = historyId;
  }

  void addSlot(int slot, int rank) {
    pendingSlots.set(slot);
    ranks[slot] = (byte) rank;
    if (!loading) {
      loading = true;
      context.schedule(MIN_PAUSE_NANOS, this::loadPage);
    }
  }

  void close() {
    pendingSlots.clear();
  }

  private void loadPage() {
    while (!pendingSlots.isEmpty()) {
      // A random start keeps clients that restart together from asking the same node.
      int slot =
          Math.max(
              pendingSlots.nextSetBit(0),
              pendingSlots.nextSetBit(context.getRandom().nextInt(Key.SLOT_COUNT)));
      Peer reporter = findReporter(slot);
      if (reporter != null && reporter.isConnected()) {
        SlotSet slots =
            SlotSet.select(
                other -> pendingSlots.get(other) && reporter.equals(findReporter(other)));
        reporter.sendBackgroundCall(new PageCall(reporter, slots));
        return;
      }
      pendingSlots.clear(slot);
    }
    loading = false;
  }

  private @Nullable Peer findReporter(int slot) {
    return router.findNode(slot, ranks[slot]);
  }

  private final class PageCall extends Call {
    private final SlotSet slots;

    PageCall(Peer peer, SlotSet slots) {
      super(peer);
      this.slots = slots;
    }

    @Override
    protected Message createRequest() {
      return new HotEntriesRequest(callId, historyId, slots, budget.computeDemand());
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof HotEntries page) {
        page.entries().forEach(cache::storeHotEntry);
        finishPage(page.endSlot());
      } else {
        rejectReply(reply);
      }
    }

    /** The slots' keys are then admitted as they are read or written. */
    @Override
    protected void onError(RequestError error) {
      finishPage(Key.SLOT_COUNT);
    }

    @Override
    protected boolean onSlow() {
      return true;
    }

    private void finishPage(int endSlot) {
      Arrays.stream(slots.toArray()).filter(slot -> slot < endSlot).forEach(pendingSlots::clear);
      long elapsedNanos = context.getClock().readNanos() - sentAtNanos;
      context.schedule(Math.max(MIN_PAUSE_NANOS, elapsedNanos), HotSetLoader.this::loadPage);
    }
  }
}
