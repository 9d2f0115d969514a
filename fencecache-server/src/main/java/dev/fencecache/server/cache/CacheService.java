package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.cache.feed.FeedService;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests within one history. A new history replaces the service, and can keep its state.
 */
final class CacheService {

  private static final RequestError MISS_ERROR =
      RequestError.of(ErrorCode.BEHIND, "the node has no entry that meets the floor");

  private final NodeContext context;
  private final Signer signer;
  private final CacheState state;
  private final StreamFollower follower;
  private final GapRepairer repairer;
  private final PeerRefill refill;
  private final SlotExporter exporter;
  private final LeaseTable leases;
  private final StreamWaiters streamWaiters;
  private final LargeKeySampler largeKeys;
  private final HotKeySampler clientReads;
  private final FeedService feed;
  private final RowRefresher refresher;
  private final DeltaSender deltas;
  private final PrefixSweeper sweeper;
  private final HitReader[] readers;
  private final Counter deleteCounter;
  private final Counter signedHitCounter;

  CacheService(
      NodeContext context,
      Signer signer,
      CacheSettings settings,
      CacheState state,
      StreamFollower follower,
      GapRepairer repairer) {
    this.context = context;
    this.signer = signer;
    this.state = state;
    this.follower = follower;
    this.repairer = repairer;
    refill = new PeerRefill(context, state);
    exporter = new SlotExporter(context.getClock(), state);
    var transfers = new TransferSchedule(context.getClock());
    leases = new LeaseTable(context, state, signer, settings, transfers);
    streamWaiters = new StreamWaiters(context, state, this::handleRequest, this::requestFloor);
    follower.setBatchListener(streamWaiters::handleBatch);
    largeKeys = new LargeKeySampler(state);
    clientReads = new HotKeySampler(context);
    feed = new FeedService(context, state, clientReads::recordReads);
    refresher = new RowRefresher(context, state, repairer.getLocator(), feed, this::handleRefresh);
    if (settings.refreshesRows()) {
      state.setWriteListener(refresher::recordWrite);
    }
    deltas = new DeltaSender(context, state.getHistoryId());
    state.setMinBaseReadCounts(
        keyHash ->
            feed.isPushed(keyHash) ? 0 : deltas.getMinBaseReadCount(Key.computeSlot(keyHash)));
    sweeper = new PrefixSweeper(context, state);
    state.setPrefixListener(sweeper::scheduleTurn);
    // The previous history's service can have left a sweep unfinished.
    sweeper.scheduleTurn();
    readers = new HitReader[settings.loopCount()];
    Arrays.setAll(readers, _ -> new HitReader(context, state, repairer, refill, transfers));
    signedHitCounter = context.getMetrics().getCounter("reads_total", "result", "hit");
    deleteCounter = context.getMetrics().getCounter("deletes_total", "outcome", "applied");
  }

  long getHistoryId() {
    return state.getHistoryId();
  }

  CacheState getState() {
    return state;
  }

  SlotExporter getExporter() {
    return exporter;
  }

  FeedService getFeed() {
    return feed;
  }

  StreamFollower getFollower() {
    return follower;
  }

  List<KeyStatistic> findHottestKeys() {
    var rates = new HashMap<Key, Long>();
    for (HitReader reader : readers) {
      reader.getSampler().addReadRates(rates);
    }
    // Subscribed clients sample all of their reads, including those that the readers have counted.
    var clientRates = new HashMap<Key, Long>();
    clientReads.addReadRates(clientRates);
    clientRates.forEach((key, rate) -> rates.merge(key, rate, Math::max));
    return KeyStatistic.selectHighest(rates.keySet(), key -> rates.getOrDefault(key, 0L));
  }

  List<KeyStatistic> findLargestKeys() {
    return largeKeys.findLargestKeys();
  }

  boolean isStarting() {
    return refill.isStarting();
  }

  SlotSet findServedSlots() {
    return refill.findServedSlots();
  }

  boolean isReady() {
    return follower.getLowestAppliedPosition() != CacheState.NO_STREAM && refill.isFinished();
  }

  boolean hasReached(LogPosition position) {
    return position.historyId() == getHistoryId()
        && follower.getLowestAppliedPosition() >= position.position();
  }

  void applyMembership(Membership membership, boolean copyFromPeers) {
    repairer.updateMembership(membership);
    refresher.updateMembership(membership);
    var placement = Placement.of(membership);
    follower.trackSlots(membership, placement.findTrackedSlots(context.getNodeId()));
    feed.applyPlacement(placement);
    leases.updatePlacement(placement);
    SlotSet sourcedSlots = placement.findSourcedSlots(context.getNodeId());
    exporter.setSourcedSlots(sourcedSlots);
    state.setSourcedSlots(sourcedSlots);
    deltas.updatePlacement(placement);
    if (copyFromPeers) {
      refill.updateSlots(placement);
    } else {
      refill.startWithEmptySlots(placement);
    }
  }

  void serveReads(int loopIndex, Connection connection, Queue<Message> messages) {
    readers[loopIndex].serveReads(connection, messages);
  }

  /** Serves a request whose {@code historyId} the caller has checked. */
  void handleRequest(Connection connection, CacheMessage.Request request) {
    if (request instanceof CacheMessage.SlotRequest slotRequest
        && refill.isPending(slotRequest.slot())) {
      context.getMetrics().getCounter("refused_requests_total", "reason", "refilling").increment();
      connection.send(new ControlMessage.Failure(request.callId(), PeerRefill.PENDING_ERROR));
      return;
    }
    switch (request) {
      case CacheMessage.Get get -> handleGet(connection, get);
      case CacheMessage.SignedGet signed -> handleSignedGet(connection, signed.get());
      case CacheMessage.SlotFencesRequest fences -> connection.send(exporter.exportFences(fences));
      case CacheMessage.SlotEntriesRequest page -> connection.send(exporter.exportEntries(page));
    }
  }

  private void handleGet(Connection connection, CacheMessage.Get get) {
    repairer.recordRead(get.slot());
    // No other event runs at the same time, so any reader is free.
    if (readers[0].serveRead(connection, get)) {
      return;
    }
    if (get.hitOnly()) {
      connection.send(new ControlMessage.Failure(get.callId(), MISS_ERROR));
    } else if (!streamWaiters.tryAddRead(connection, get)) {
      leases.handleMiss(connection, get, /* signed= */ false);
    }
  }

  private void handleSignedGet(Connection connection, CacheMessage.Get get) {
    repairer.recordRead(get.slot());
    Answer answer = state.readEntry(get.key(), get.floor());
    if (answer == null && get.hitOnly()) {
      connection.send(new ControlMessage.Failure(get.callId(), MISS_ERROR));
    } else if (answer == null) {
      leases.handleMiss(connection, get, /* signed= */ true);
    } else if (answer.value() != null && answer.value().length > get.maxValueBytes()) {
      connection.send(new CacheMessage.LargeValue(get.callId(), 0));
    } else {
      signedHitCounter.increment();
      connection.send(
          new CacheMessage.SignedHit(get.callId(), signer.signAnswer(get.key(), answer)));
    }
  }

  /** Speeds up the proof that {@code get} waits for. */
  private void requestFloor(CacheMessage.Get get) {
    follower.requestBatch(get.floor());
    repairer.recordFloor(get.slot(), get.floor());
  }

  /** Applies a one-way message. One that is forged or from another history changes nothing. */
  void handleNotification(CacheMessage message) {
    switch (message) {
      case CacheMessage.Fill fill -> handleFill(fill.key(), fill.leaseId(), fill.answer());
      case CacheMessage.Delete delete -> handleDelete(delete);
      case CacheMessage.Replace(CacheMessage.Delete delete, SignedAnswer answer) -> {
        handleDelete(delete);
        handleFill(delete.record().key(), CacheMessage.NO_LEASE, answer);
      }
      case CacheMessage.SharedRecords shared when shared.historyId() == getHistoryId() ->
          repairer.applyRecords(shared.results());
      case CacheMessage.Deltas batch when batch.historyId() == getHistoryId() ->
          batch.entries().forEach(this::handleDelta);
      case CacheMessage.ReleaseLease release -> leases.handleRelease(release);
      default -> context.getMetrics().getCounter("unexpected_messages_total").increment();
    }
  }

  void removeConnection(Connection connection) {
    leases.removeConnection(connection);
    feed.removeConnection(connection);
    streamWaiters.removeConnection(connection);
  }

  /** Stops using the state and fails the deferred requests with {@code error}. */
  void close(RequestError error) {
    feed.stop();
    follower.close();
    repairer.close();
    refresher.close();
    deltas.close();
    sweeper.close();
    refill.close();
    leases.close(error);
    streamWaiters.close(error);
  }

  private void handleFill(Key key, long leaseId, SignedAnswer signedAnswer) {
    handleFill(key, leaseId, signedAnswer, leaseId != CacheMessage.NO_LEASE || leases.hasMiss(key));
  }

  private void handleFill(Key key, long leaseId, SignedAnswer signedAnswer, boolean requested) {
    Answer answer = signedAnswer.answer();
    if (answer.historyId() != getHistoryId()) {
      countOutcome("fills_total", "other_history");
    } else if (!signer.verifyAnswer(key, signedAnswer)) {
      countOutcome("fills_total", "invalid_signature");
    } else {
      storeAnswer(key, leaseId, answer, shareDelta(key, answer), requested);
    }
  }

  /**
   * Sends the other zones the edit of a popular row, and returns it if they or the feed need it.
   */
  private @Nullable AnswerDelta shareDelta(Key key, Answer answer) {
    Answer popularBase =
        deltas.hasReceiver(key.getSlot())
            ? state.readBase(key, DeltaSender.MIN_SENDER_READ_COUNT)
            : null;
    Answer base =
        popularBase == null && feed.isPushed(key.getHash()) ? state.readBase(key, 0) : popularBase;
    if (base == null
        || base.version() == answer.version()
        || answer.validThrough() < state.getFence(key)) {
      return null;
    }
    AnswerDelta delta = AnswerDelta.tryCreate(base, answer);
    if (delta != null && popularBase != null) {
      deltas.sendDelta(key, delta);
    }
    return delta;
  }

  private void storeAnswer(
      Key key, long leaseId, Answer answer, @Nullable AnswerDelta delta, boolean requested) {
    byte[] value = answer.value();
    if (state.fillEntry(key, answer, requested)) {
      feed.recordFill(key, delta);
      refresher.recordFill(key);
      if (value != null) {
        largeKeys.recordFill(key, value.length);
      }
    }
    leases.handleFill(key, leaseId, answer);
  }

  private void handleDelta(CacheMessage.KeyDelta entry) {
    Key key = entry.key();
    Answer answer = entry.delta().decodeAnswer(state.readBase(key, 0));
    countOutcome("deltas_total", answer == null ? "no_base" : "applied");
    if (answer != null) {
      storeAnswer(key, CacheMessage.NO_LEASE, answer, entry.delta(), leases.hasMiss(key));
    }
  }

  private void handleRefresh(Refresh refresh, SignedAnswer answer) {
    Key key = refresh.key();
    boolean hasReader = leases.hasMiss(key) || state.getEntryBytes(key) > 0 || feed.isHot(key);
    handleFill(key, CacheMessage.NO_LEASE, answer, /* requested= */ true);
    if (!hasReader) {
      state.recordUnreadRefresh(refresh);
    }
  }

  private void handleDelete(CacheMessage.Delete delete) {
    if (delete.historyId() != getHistoryId()) {
      countOutcome("deletes_total", "other_history");
    } else if (!signer.verifyInvalidation(getHistoryId(), delete.record(), delete.signature())) {
      countOutcome("deletes_total", "invalid_signature");
    } else {
      deleteCounter.increment();
      repairer.recordDelete();
      state.applyRecord(delete.record());
    }
  }

  private void countOutcome(String counterName, String outcome) {
    context.getMetrics().getCounter(counterName, "outcome", outcome).increment();
  }
}
