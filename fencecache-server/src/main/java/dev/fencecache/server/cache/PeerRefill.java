package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Copies the fences and entries of newly assigned slots from other cache nodes, at no cost to the
 * database. Until a slot is copied or has no source left, its readers are sent to the next node.
 */
final class PeerRefill {
  static final RequestError PENDING_ERROR =
      new RequestError(
          ErrorCode.UNAVAILABLE, "the slot is being copied from another node", 100, null, null);

  // Concurrency grows with the slot count, so that round trips do not dominate in a small cluster.
  private static final int MIN_CONCURRENCY = 1;
  private static final int SLOTS_PER_CONCURRENT_COPY = 256;

  // Each call is followed by a pause as long as the call took, so that copying slows down when this
  // node or its source is short of processor time.
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MAX_SOURCE_COUNT = 4;
  private static final int MAX_EXCESS_SKIPPED_COUNT = 7;

  // Longer than clients' reconnect backoff. Until then deletes can miss this node and leave gaps to
  // be read from the primary, so fences that were copied earlier are copied again.
  private static final long RECONNECT_NANOS = Duration.ofMillis(600).toNanos();

  // Bounds the time for which unreachable sources keep slots out of service.
  private static final long MAX_SILENT_NANOS = Duration.ofSeconds(8).toNanos();

  private enum Content {
    FENCES,
    /** Fences, and then entries. */
    ENTRIES,
    /** Fences again, which does not change whether the slot is in service. */
    NEWER_FENCES
  }

  private final NodeContext context;
  private final CacheState state;
  private final PeerCaller caller;
  private final BitSet pendingSlots = new BitSet();
  private final BitSet earlySlots = new BitSet();
  private final Deque<SlotCopy> queue = new ArrayDeque<>();
  private final Set<Member> skippedSources = new HashSet<>();
  private final Set<Member> answeringSources = new HashSet<>();
  private SlotSet trackedSlots = SlotSet.of();
  private SlotSet storedSlots = SlotSet.of();
  private int concurrency;
  private int activeCount;
  private int pendingRefreshCount;
  private long lastReplyNanos;
  private boolean starting = true;
  private boolean closed;

  PeerRefill(NodeContext context, CacheState state) {
    this.context = context;
    this.state = state;
    caller = new PeerCaller(context);
    context.getMetrics().registerGauge("refilling_slots", () -> queue.size() + activeCount);
  }

  boolean isPending(int slot) {
    return pendingSlots.get(slot);
  }

  /** Returns whether the slots of the first membership are still being copied. */
  boolean isStarting() {
    return starting;
  }

  SlotSet findServedSlots() {
    BitSet slots = BitSet.valueOf(storedSlots.toBitmap());
    slots.andNot(pendingSlots);
    return SlotSet.fromBitmap(slots.toByteArray());
  }

  boolean isFinished() {
    return pendingSlots.isEmpty();
  }

  /**
   * Queues the slots that are new in either set, beginning with those that readers ask this node
   * for first.
   */
  void updateSlots(Placement placement) {
    SlotSet newTrackedSlots = placement.findTrackedSlots(context.getNodeId());
    SlotSet newStoredSlots = placement.findStoredSlots(context.getNodeId());
    SlotSet preferredSlots = placement.findOwnedSlots(context.getNodeId());
    SlotSet completeSlots = placement.findCompleteSlots(context.getNodeId());
    var otherCopies = new ArrayList<SlotCopy>();
    for (int slot : newTrackedSlots.toArray()) {
      boolean withEntries = completeSlots.contains(slot) && !storedSlots.contains(slot);

      if ((withEntries || !trackedSlots.contains(slot)) && placement.getCacheNodes().size() > 1) {
        pendingSlots.set(slot);
        (preferredSlots.contains(slot) ? queue : otherCopies)
            .add(new SlotCopy(slot, withEntries ? Content.ENTRIES : Content.FENCES, placement));
      }
    }
    queue.addAll(otherCopies);
    queue.removeIf(copy -> !newTrackedSlots.contains(copy.slot));
    pendingSlots.and(BitSet.valueOf(newTrackedSlots.toBitmap()));
    starting = starting && !isFinished();
    trackedSlots = newTrackedSlots;
    storedSlots = newStoredSlots;
    concurrency = Math.max(MIN_CONCURRENCY, queue.size() / SLOTS_PER_CONCURRENT_COPY);
    lastReplyNanos = context.getClock().readNanos();
    pendingRefreshCount++;
    context.schedule(RECONNECT_NANOS, () -> refreshFences(placement));
    startCopies();
  }

  /** Puts the slots of the first membership in service without copying them. */
  void startWithEmptySlots(Placement placement) {
    trackedSlots = placement.findTrackedSlots(context.getNodeId());
    storedSlots = placement.findStoredSlots(context.getNodeId());
    starting = false;
  }

  void close() {
    closed = true;
    queue.clear();
    caller.cancelCalls();
  }

  private void refreshFences(Placement placement) {
    if (--pendingRefreshCount > 0 || closed) {
      return;
    }
    for (int slot : trackedSlots.toArray()) {
      if (earlySlots.get(slot)) {
        queue.addFirst(new SlotCopy(slot, Content.NEWER_FENCES, placement));
      }
    }
    earlySlots.clear();
    startCopies();
  }

  /** Returns false once sources stay silent, or most of the cluster is down or starting too. */
  private boolean shouldContinueRefill() {
    return context.getClock().readNanos() - lastReplyNanos < MAX_SILENT_NANOS
        && skippedSources.size() < MAX_EXCESS_SKIPPED_COUNT + answeringSources.size();
  }

  private void startCopies() {
    while (activeCount < concurrency && !queue.isEmpty()) {
      activeCount++;
      queue.removeFirst().tryNextSource();
    }
    starting = starting && !isFinished();
    if (activeCount == 0) {
      skippedSources.clear();
      answeringSources.clear();
      caller.cancelCalls();
    }
  }

  private final class SlotCopy {
    private final int slot;
    private final Content content;
    private final Placement placement;
    private int nextRank;
    private boolean hasCopied;

    SlotCopy(int slot, Content content, Placement placement) {
      this.slot = slot;
      this.content = content;
      this.placement = placement;
    }

    void tryNextSource() {
      // This node has one of the ranks.
      int rankCount =
          hasCopied
              ? placement.getCopyCount()
              : Math.min(placement.getRankCount(), MAX_SOURCE_COUNT + 1);
      while (nextRank < rankCount && shouldContinueRefill()) {
        Member source = placement.getNode(slot, nextRank++);
        if (!source.id().equals(context.getNodeId()) && !skippedSources.contains(source)) {
          callSource(
              source,
              callId -> new CacheMessage.SlotFencesRequest(callId, state.getHistoryId(), slot));
          return;
        }
      }
      finishCopy(hasCopied ? "copied" : "no_source");
    }

    private void callSource(Member source, LongFunction<Message> requestFactory) {
      long sentAtNanos = context.getClock().readNanos();
      caller.callPeer(
          source,
          requestFactory,
          Callback.of(
              reply -> handleReply(source, reply, sentAtNanos),
              error -> handleFailure(source, error)));
    }

    private void handleReply(Member source, Message reply, long sentAtNanos) {
      answeringSources.add(source);
      // Nothing would advance or drop the stream of a slot that is no longer tracked.
      int cursor = trackedSlots.contains(slot) ? importReply(reply) : -1;
      lastReplyNanos = context.getClock().readNanos();
      context.schedule(
          Math.min(MAX_PAUSE_NANOS, lastReplyNanos - sentAtNanos),
          () -> continueCopy(source, cursor));
    }

    private void continueCopy(Member source, int cursor) {
      if (closed) {
        return;
      }
      if (content == Content.ENTRIES && cursor >= 0) {
        callSource(
            source,
            callId ->
                new CacheMessage.SlotEntriesRequest(callId, state.getHistoryId(), slot, cursor));
      } else if (content == Content.ENTRIES && placement.isZoned() && trackedSlots.contains(slot)) {
        // Each zone's copy has only the rows that its zone has read.
        hasCopied = true;
        tryNextSource();
      } else {
        finishCopy("copied");
      }
      startCopies();
    }

    /** Returns the cursor of the next page of entries. */
    private int importReply(Message reply) {
      if (reply instanceof CacheMessage.SlotFences fences) {
        state.importFences(slot, fences);
        earlySlots.set(slot, pendingRefreshCount > 0);
        return 0;
      }
      var page = (CacheMessage.SlotEntries) reply;
      boolean requested = placement.getOwner(slot).id().equals(context.getNodeId());
      page.entries().forEach(entry -> state.fillEntry(entry.key(), entry.answer(), requested));
      return page.nextCursor();
    }

    private void handleFailure(Member source, RequestError error) {
      // A source that started together with this node has nothing to offer.
      if (error.equals(PeerCaller.NO_REPLY_ERROR) || (starting && error.equals(PENDING_ERROR))) {
        skippedSources.add(source);
      }
      tryNextSource();
      startCopies();
    }

    private void finishCopy(String outcome) {
      if (content != Content.NEWER_FENCES) {
        context.getMetrics().getCounter("slot_refills_total", "outcome", outcome).increment();
        pendingSlots.clear(slot);
      }
      activeCount--;
    }
  }
}
