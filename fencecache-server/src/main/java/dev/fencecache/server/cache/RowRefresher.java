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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the new values of written rows before a reader misses them, because SQL writers send none.
 * It covers the slots that this node owns, or reports to the feed while their owner is out. A row
 * in such a batch costs the database a small part of what a miss does. Only rows with readers are
 * read, with spare capacity, and each result is an ordinary fill. While every replica lags and the
 * primary is busy, most rows become {@link DeferredRefreshes}. Confined to the event loop.
 */
final class RowRefresher {
  // Shorter than a tick of the feed, so that a hot key's value follows its fence in time.
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final int MAX_WAIT_MILLIS = 20;
  private static final int MAX_BATCH_KEY_COUNT = 128;
  private static final int MAX_PENDING_KEY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 32 * 1024;
  // An origin polls the position of an idle replica this often.
  private static final long DEFERRED_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext context;
  private final CacheState state;
  private final PrimaryLocator locator;
  private final FeedService feed;
  private final BiConsumer<Refresh, SignedAnswer> fillHandler;
  private final RefreshSources sources;
  private final PeerCaller caller;
  private final OneWayLinks copies;
  private final Counter readCounter;
  private final Counter droppedCounter;
  private final Counter deferredCounter;
  private final LinkedHashMap<Key, Refresh> pending = new LinkedHashMap<>();
  private final DeferredRefreshes deferred;
  private Placement placement = Placement.of(Membership.EMPTY);
  private SlotSet ownedSlots = SlotSet.of();
  private @Nullable Timer timer;
  // Not null while a deferred batch is scheduled or in progress.
  private @Nullable Timer deferredTimer;
  private long sentAtNanos;

  RowRefresher(
      NodeContext context,
      CacheState state,
      PrimaryLocator locator,
      FeedService feed,
      BiConsumer<Refresh, SignedAnswer> fillHandler) {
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
    deferredCounter = context.getMetrics().getCounter("refreshes_total", "outcome", "deferred");
    deferred = new DeferredRefreshes(state::getFence);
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
    if (ownedSlots.contains(key.getSlot()) || feed.isReported(key.getSlot())) {
      deferred.recordWrite(key);
      Refresh refresh = state.createRefresh(key, MAX_ENTRY_BYTES);
      if (refresh != null) {
        enqueueRefresh(refresh);
      } else if (feed.isHot(key)) {
        enqueueRefresh(new Refresh(key, /* readCount= */ 0, /* unreadCount= */ 0));
      }
    }
  }

  /** Records that the node has stored a new entry for {@code key}. */
  void recordFill(Key key) {
    deferred.recordFill(key);
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
    if (deferredTimer != null) {
      deferredTimer.cancel();
    }
    caller.cancelCalls();
    copies.closeLinks();
  }

  private void enqueueRefresh(Refresh refresh) {
    if (pending.size() >= MAX_PENDING_KEY_COUNT) {
      deferOrDrop(pending.pollFirstEntry().getValue());
    }
    pending.put(refresh.key(), refresh);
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
    for (Member origin; !pending.isEmpty() && (origin = sources.acquireOrigin()) != null; ) {
      sendBatch(origin);
    }
  }

  private void sendBatch(Member origin) {
    boolean isBusyPrimary = !sources.isReplica(origin) && sources.isPrimaryBusy();
    var batch = new ArrayList<Refresh>();
    while (!pending.isEmpty() && batch.size() < MAX_BATCH_KEY_COUNT) {
      Refresh refresh = pending.pollFirstEntry().getValue();
      // A reader or the writer's client can have supplied the value.
      if (state.getEntryBytes(refresh.key()) == 0
          && !(isBusyPrimary && deferred.isDeferralCheaper(refresh) && tryDefer(refresh))) {
        batch.add(refresh);
      }
    }
    if (batch.isEmpty()) {
      sources.releaseOrigin(origin, /* failed= */ false);
      return;
    }
    long startNanos = context.getClock().readNanos();
    sentAtNanos = startNanos;
    readRows(
        origin,
        batch,
        MAX_WAIT_MILLIS,
        Callback.of(
            reply -> {
              sources.releaseOrigin(origin, /* failed= */ false);
              if (sources.isReplica(origin)) {
                deferred.resetCounts();
              } else if (context.getClock().readNanos() - startNanos > MIN_INTERVAL_NANOS) {
                sources.recordBusyPrimary();
              }
              storeAnswers(origin, batch, reply);
              sendBacklog();
            },
            error -> handleFailure(origin, batch, error)));
  }

  private void deferOrDrop(Refresh refresh) {
    if (state.getEntryBytes(refresh.key()) > 0 || !tryDefer(refresh)) {
      droppedCounter.increment();
    }
  }

  private boolean tryDefer(Refresh refresh) {
    if (!sources.hasAnsweringReplica()
        || feed.isHot(refresh.key())
        || !deferred.tryAddRefresh(refresh)) {
      return false;
    }
    deferredCounter.increment();
    if (deferredTimer == null) {
      deferredTimer = context.schedule(DEFERRED_INTERVAL_NANOS, this::sendDeferredBatch);
    }
    return true;
  }

  /** Repeats itself, with one call at a time, until no deferred refresh remains. */
  private void sendDeferredBatch() {
    RefreshSources.ReplicaPosition leader = sources.findLeadingReplica();
    if (leader == null || deferred.isEmpty()) {
      droppedCounter.add(deferred.removeAll());
      deferredTimer = null;
      return;
    }
    List<Refresh> batch = deferred.selectBatch(leader.position(), MAX_BATCH_KEY_COUNT);
    readRows(
        leader.replica(),
        batch,
        /* maxWaitMillis= */ 0,
        Callback.of(
            reply -> {
              deferred.removeBatch(batch);
              storeAnswers(leader.replica(), batch, reply);
              long delayNanos = batch.size() == MAX_BATCH_KEY_COUNT ? 0 : DEFERRED_INTERVAL_NANOS;
              deferredTimer = context.schedule(delayNanos, this::sendDeferredBatch);
            },
            error -> {
              sources.recordError(leader.replica(), error);
              if (!RefreshSources.isTemporaryRefusal(error)) {
                deferred.removeBatch(batch);
                droppedCounter.add(batch.size());
              }
              deferredTimer = context.schedule(DEFERRED_INTERVAL_NANOS, this::sendDeferredBatch);
            }));
  }

  private void readRows(
      Member origin, List<Refresh> batch, int maxWaitMillis, Callback<Message> callback) {
    List<Key> keys = batch.stream().map(Refresh::key).toList();
    var floor =
        new LogPosition(
            state.getHistoryId(), keys.stream().mapToLong(state::getFence).max().orElseThrow());
    caller.callPeer(
        origin,
        callId ->
            new OriginMessage.ReadRequest(
                callId,
                keys,
                floor,
                OriginMessage.ReadPriority.BACKGROUND,
                maxWaitMillis,
                /* withProbe= */ false),
        callback);
  }

  private void storeAnswers(Member origin, List<Refresh> batch, Message message) {
    if (message instanceof OriginMessage.ReadReply reply
        && reply.answers().size() == batch.size()) {
      readCounter.add(batch.size());
      long position = 0;
      for (int index = 0; index < batch.size(); index++) {
        SignedAnswer answer = reply.answers().get(index);
        if (answer != null) {
          position = Math.max(position, answer.answer().validThrough());
          fillHandler.accept(batch.get(index), answer);
          fillOtherCopies(batch.get(index).key(), answer);
        }
      }
      sources.recordPosition(origin, position);
    }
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

  /** The keys that the primary does not serve are left to the replicas or their readers. */
  private void handleFailure(Member origin, List<Refresh> batch, RequestError error) {
    sources.releaseOrigin(origin, /* failed= */ true);
    sources.recordError(origin, error);
    if (origin.equals(locator.getPrimary())) {
      locator.reportError(error);
      sources.recordBusyPrimary();
      batch.forEach(this::deferOrDrop);
      sendBacklog();
    } else {
      batch.forEach(this::enqueueRefresh);
      sendBatches();
    }
  }

  /** Sends the keys that have waited for an origin, or that fill a batch. */
  private void sendBacklog() {
    if (timer == null || pending.size() >= MAX_BATCH_KEY_COUNT) {
      sendBatches();
    }
  }
}
