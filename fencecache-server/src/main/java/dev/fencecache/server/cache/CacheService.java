package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.SlotAssignment;
import dev.fencecache.core.data.Answer;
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
import dev.fencecache.server.cache.entries.EntryPrefetcher;

/** Serves requests within one history. A new history replaces the whole service. */
final class CacheService {

  private final NodeContext context;
  private final Signer signer;
  private final CacheState state;
  private final StreamFollower follower;
  private final GapRepairer repairer;
  private final PeerRefill refill;
  private final SlotExporter exporter;
  private final LeaseTable leases;
  private final KeySampler sampler;
  private final EntryPrefetcher prefetcher;
  private final Counter hitCounter;
  private final Counter deleteCounter;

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
    exporter = new SlotExporter(state);
    leases = new LeaseTable(context, state, settings);
    sampler = new KeySampler(context, state);
    prefetcher = state.createPrefetcher();
    hitCounter = context.getMetrics().getCounter("reads_total", "result", "hit");
    deleteCounter = context.getMetrics().getCounter("deletes_total", "outcome", "applied");
  }

  long getHistoryId() {
    return state.getHistoryId();
  }

  KeySampler getSampler() {
    return sampler;
  }

  boolean isStarting() {
    return refill.isStarting();
  }

  boolean isReady() {
    return follower.getLowestAppliedPosition() != CacheState.NO_STREAM && refill.isFinished();
  }

  boolean hasReached(LogPosition position) {
    return position.historyId() == getHistoryId()
        && follower.getLowestAppliedPosition() >= position.position();
  }

  void applyView(ClusterView view) {
    repairer.updateView(view);
    var assignment = new SlotAssignment(view);
    SlotSet trackedSlots = assignment.findSlots(context.getNodeId(), view.getTrackingCount());
    SlotSet storedSlots = assignment.findSlots(context.getNodeId(), view.copyCount());
    follower.trackSlots(view, trackedSlots);
    refill.updateSlots(assignment, trackedSlots, storedSlots);
  }

  void prefetchEntries(Iterable<Message> messages) {
    for (Message message : messages) {
      if (message instanceof CacheMessage.Get get) {
        prefetcher.addKey(get.key());
      }
    }
    prefetcher.loadEntries();
  }

  /** Serves a request whose {@code historyId} the caller has checked. */
  void handleRequest(Connection connection, CacheMessage.Request request) {
    if (refill.isPending(request.slot())) {
      context.getMetrics().getCounter("refused_requests_total", "reason", "refilling").increment();
      connection.send(new ControlMessage.Failure(request.callId(), PeerRefill.PENDING_ERROR));
      return;
    }
    switch (request) {
      case CacheMessage.Get get -> handleGet(connection, get);
      case CacheMessage.SlotFencesRequest fences -> connection.send(exporter.exportFences(fences));
      case CacheMessage.SlotEntriesRequest page -> connection.send(exporter.exportEntries(page));
    }
  }

  private void handleGet(Connection connection, CacheMessage.Get get) {
    sampler.recordRead(get.key());
    repairer.recordRead(get.key().getSlot());
    Answer answer = state.readEntry(get.key(), get.floor());
    if (answer == null) {
      leases.handleMiss(connection, get);
    } else if (answer.value() != null && answer.value().length > get.maxValueBytes()) {
      connection.send(new CacheMessage.LargeValue(get.callId()));
    } else {
      hitCounter.increment();
      connection.send(new CacheMessage.Hit(get.callId(), answer));
    }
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
      case CacheMessage.ReadSample(Key key) ->
          sampler.recordReads(key, CacheMessage.ReadSample.READ_COUNT);
      case CacheMessage.ReleaseLease release -> leases.handleRelease(release);
      default -> context.getMetrics().getCounter("unexpected_messages_total").increment();
    }
  }

  void removeConnection(Connection connection) {
    leases.removeConnection(connection);
  }

  /** Stops using the state and fails the deferred requests with {@code error}. */
  void close(RequestError error) {
    follower.close();
    repairer.close();
    refill.close();
    leases.close(error);
  }

  private void handleFill(Key key, long leaseId, SignedAnswer signedAnswer) {
    Answer answer = signedAnswer.answer();
    if (answer.historyId() != getHistoryId()) {
      countOutcome("fills_total", "other_history");
    } else if (!signer.verifyAnswer(key, signedAnswer)) {
      countOutcome("fills_total", "invalid_signature");
    } else {
      byte[] value = answer.value();
      if (state.fillEntry(key, answer) && value != null) {
        sampler.recordFill(key, value.length);
      }
      leases.handleFill(key, leaseId, answer);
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
