package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the new values of written rows from their owners in other zones, before this zone's
 * readers miss them. A row in such a batch costs far less than a miss, and no reader waits for it.
 * Only rows that had hits are fetched, so few cross zones in vain. Confined to the event loop.
 */
final class CopyRefresher {
  // A key waits one to two intervals, in which its owner gets the value. With more owners the
  // interval is longer, so that a request still has several keys.
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(150).toNanos();
  private static final long INTERVAL_NANOS_PER_NODE = Duration.ofMillis(12).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_KEYS_PER_INTERVAL = 4096;

  private final NodeContext context;
  private final CacheState state;
  private final Consumer<Key> fillListener;
  private final PeerCaller caller;
  private final Counter copiedCounter;
  // An owner that has not answered yet gets no further keys. They are left to their readers.
  private final Set<Member> busyOwners = new HashSet<>();
  private Set<Key> newKeys = new LinkedHashSet<>();
  private Set<Key> dueKeys = new LinkedHashSet<>();
  private Placement placement = Placement.of(Membership.EMPTY);
  private SlotSet sourcedSlots = SlotSet.of();
  private @Nullable Timer timer;

  CopyRefresher(NodeContext context, CacheState state, Consumer<Key> fillListener) {
    this.context = context;
    this.state = state;
    this.fillListener = fillListener;
    caller = new PeerCaller(context);
    copiedCounter = context.getMetrics().getCounter("refreshes_total", "outcome", "copied");
  }

  void updatePlacement(Placement newPlacement) {
    close();
    placement = newPlacement;
    sourcedSlots = placement.findSourcedSlots(context.getNodeId());
  }

  /** Precedes the invalidation of {@code record}. */
  void recordWrite(OutboxRecord record) {
    Key key = record.key();
    if (sourcedSlots.contains(key.getSlot())
        && newKeys.size() < MAX_KEYS_PER_INTERVAL
        && state.hasHits(key)) {
      newKeys.add(key);
      scheduleRequests();
    }
  }

  /** Drops the waiting keys and the calls in progress. */
  void close() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    caller.cancelCalls();
    busyOwners.clear();
    newKeys.clear();
    dueKeys.clear();
  }

  private void scheduleRequests() {
    if (timer == null) {
      long intervalNanos =
          Math.clamp(
              INTERVAL_NANOS_PER_NODE * placement.getCacheNodes().size(),
              MIN_INTERVAL_NANOS,
              MAX_INTERVAL_NANOS);
      timer = context.schedule(intervalNanos, this::sendRequests);
    }
  }

  private void sendRequests() {
    timer = null;
    var keysByOwner = new LinkedHashMap<Member, List<Key>>();
    for (Key key : dueKeys) {
      Member owner = placement.getOwner(key.getSlot());
      // A reader or the writer's client can have supplied the value.
      if (state.getEntryBytes(key) == 0 && !busyOwners.contains(owner)) {
        keysByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
      }
    }
    keysByOwner.forEach(this::requestEntries);
    dueKeys = newKeys;
    newKeys = new LinkedHashSet<>();
    if (!dueKeys.isEmpty()) {
      scheduleRequests();
    }
  }

  /** Requests one page at a time, so that storing it delays no read for long. */
  private void requestEntries(Member owner, List<Key> keys) {
    if (keys.isEmpty()) {
      busyOwners.remove(owner);
      return;
    }
    busyOwners.add(owner);
    int count = Math.min(keys.size(), CacheMessage.EntriesRequest.MAX_KEY_COUNT);
    caller.callPeer(
        owner,
        callId ->
            new CacheMessage.EntriesRequest(
                callId, state.getHistoryId(), List.copyOf(keys.subList(0, count))),
        Callback.of(
            reply -> {
              storeEntries(reply);
              requestEntries(owner, keys.subList(count, keys.size()));
            },
            _ -> busyOwners.remove(owner)));
  }

  private void storeEntries(Message reply) {
    if (reply instanceof CacheMessage.SlotEntries page) {
      for (CacheMessage.Entry entry : page.entries()) {
        if (state.fillEntry(entry.key(), entry.answer(), /* requested= */ false)) {
          copiedCounter.increment();
          fillListener.accept(entry.key());
        }
      }
    }
  }
}
