package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.server.cache.feed.FeedService;
import dev.fencecache.server.stream.OneWayLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the new values of written rows before a reader misses them, because SQL writers send none.
 * It covers the slots that this node owns, or reports to the feed while their owner is out. A row
 * in such a batch costs the database a small part of what a miss does. Only rows with readers are
 * read, with spare capacity, and each result is an ordinary fill. Confined to the event loop.
 */
final class RowRefresher {
  // Shorter than a tick of the feed, so that a hot key's value follows its fence in time.
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final int MAX_WAIT_MILLIS = 20;
  private static final int MAX_BATCH_KEY_COUNT = 128;
  private static final int MAX_PENDING_KEY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 32 * 1024;

  /** This many refreshes cost as much as one miss (journal/main-job-profile.md). */
  private static final int MEAN_UNREAD_REFRESH_COUNT = 4;

  private final NodeContext context;
  private final CacheState state;
  private final PrimaryLocator locator;
  private final FeedService feed;
  private final BiConsumer<Key, SignedAnswer> fillHandler;
  private final RefreshSources sources;
  private final PeerCaller caller;
  private final OneWayLinks copies;
  private final Counter readCounter;
  private final Counter droppedCounter;
  private final LinkedHashSet<Key> pendingKeys = new LinkedHashSet<>();
  private Placement placement = Placement.of(Membership.EMPTY);
  private SlotSet ownedSlots = SlotSet.of();
  private @Nullable Timer timer;
  private long sentAtNanos;

  RowRefresher(
      NodeContext context,
      CacheState state,
      PrimaryLocator locator,
      FeedService feed,
      BiConsumer<Key, SignedAnswer> fillHandler) {
    this.context = context;
    this.state = state;
    this.locator = locator;
    this.feed = feed;
    this.fillHandler = fillHandler;
    sources = new RefreshSources(context, locator);
    caller = new PeerCaller(context);
    copies = new OneWayLinks(context);
    readCounter = context.getMetrics().getCounter("refreshes_total", "outcome", "read");
    droppedCounter = context.getMetrics().getCounter("refreshes_total", "outcome", "dropped");
    sentAtNanos = context.getClock().readNanos();
  }

  void updateMembership(Membership membership) {
    placement = Placement.of(membership);
    ownedSlots = placement.findOwnedSlots(context.getNodeId());
    sources.updateMembership(membership);
    copies.closeLinks();
  }

  /** Precedes the invalidation of {@code record}. */
  void recordWrite(OutboxRecord record) {
    Key key = record.key();
    if ((ownedSlots.contains(key.getSlot()) || feed.isReported(key.getSlot()))
        && (state.hasReaders(key, MAX_ENTRY_BYTES) || feed.isHot(key))) {
      enqueueKey(key);
    }
  }

  /** Returns whether the refresh of a row that has had no reader since is its last. */
  boolean drawLastRefresh() {
    return context.getRandom().nextInt(MEAN_UNREAD_REFRESH_COUNT) == 0;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
    caller.cancelCalls();
    copies.closeLinks();
  }

  private void enqueueKey(Key key) {
    if (pendingKeys.size() >= MAX_PENDING_KEY_COUNT) {
      pendingKeys.removeFirst();
      droppedCounter.increment();
    }
    pendingKeys.add(key);
    if (timer == null) {
      long delayNanos = sentAtNanos + MIN_INTERVAL_NANOS - context.getClock().readNanos();
      timer =
          context.schedule(
              Math.max(0, delayNanos),
              () -> {
                timer = null;
                sendBatches();
              });
    }
  }

  private void sendBatches() {
    for (Member origin; !pendingKeys.isEmpty() && (origin = sources.acquireOrigin()) != null; ) {
      sendBatch(origin);
    }
  }

  private void sendBatch(Member origin) {
    var keys = new ArrayList<Key>();
    while (!pendingKeys.isEmpty() && keys.size() < MAX_BATCH_KEY_COUNT) {
      Key key = pendingKeys.removeFirst();
      // A reader or the writer's client can have supplied the value.
      if (state.getEntryBytes(key) == 0) {
        keys.add(key);
      }
    }
    if (keys.isEmpty()) {
      sources.releaseOrigin(origin, /* failed= */ false);
      return;
    }
    var floor =
        new LogPosition(
            state.getHistoryId(), keys.stream().mapToLong(state::getFence).max().orElseThrow());
    sentAtNanos = context.getClock().readNanos();
    caller.callPeer(
        origin,
        callId ->
            new OriginMessage.ReadRequest(
                callId,
                keys,
                floor,
                OriginMessage.ReadPriority.BACKGROUND,
                MAX_WAIT_MILLIS,
                /* withProbe= */ false),
        Callback.of(
            reply -> handleReply(origin, keys, reply),
            error -> handleFailure(origin, keys, error)));
  }

  private void handleReply(Member origin, List<Key> keys, Message message) {
    sources.releaseOrigin(origin, /* failed= */ false);
    if (message instanceof OriginMessage.ReadReply reply && reply.answers().size() == keys.size()) {
      readCounter.add(keys.size());
      for (int index = 0; index < keys.size(); index++) {
        SignedAnswer answer = reply.answers().get(index);
        if (answer != null) {
          fillHandler.accept(keys.get(index), answer);
          fillOtherCopies(keys.get(index), answer);
        }
      }
    }
    sendBacklog();
  }

  /** Another zone's copy is filled from this one when that zone reads the key. */
  private void fillOtherCopies(Key key, SignedAnswer answer) {
    for (int rank = 0; !placement.isZoned() && rank < placement.getCopyCount(); rank++) {
      Member node = placement.getNode(key.getSlot(), rank);
      if (!node.id().equals(context.getNodeId())) {
        copies.sendMessage(node, new CacheMessage.Fill(key, CacheMessage.NO_LEASE, answer));
      }
    }
  }

  /** The keys that the primary does not serve are left to their readers. */
  private void handleFailure(Member origin, List<Key> keys, RequestError error) {
    sources.releaseOrigin(origin, /* failed= */ true);
    if (origin.equals(locator.getPrimary())) {
      locator.reportError(error);
      droppedCounter.add(keys.size());
      sendBacklog();
    } else {
      keys.forEach(this::enqueueKey);
      sendBatches();
    }
  }

  /** Sends the keys that have waited for an origin, or that fill a batch. */
  private void sendBacklog() {
    if (timer == null || pendingKeys.size() >= MAX_BATCH_KEY_COUNT) {
      sendBatches();
    }
  }
}
