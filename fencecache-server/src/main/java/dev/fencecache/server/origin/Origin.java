package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.link.ProbeBatcher;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.server.control.ControlService;
import dev.fencecache.server.stream.SubscriptionTable;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The server in front of one database instance: it admits reads, signs answers and receipts, and
 * feeds the relays. Confined to the event loop.
 */
public final class Origin implements ConnectionHandler {

  private final Database database;
  private final RequestGate gate;
  private final ProbeBatcher probeBatcher;
  private final ControlService control;
  private final FloorWaiter floorWaiter;
  private final ReadService reads;
  private final GapReader gaps;
  private final FenceService fences;
  private final CommitService commits;
  private final MembershipPublisher membershipPublisher;
  private final SubscriptionTable subscriptions;
  private final OutboxFeed feed;
  private final HeartbeatSource heartbeats;
  private final ControlMessage.NodeStarted promotionHint;

  // These peers were refused a probe, and would find a new primary only at their next retry.
  private final Set<Connection> refusedProbers = new LinkedHashSet<>();
  private Consumer<Callback<ReadPolicy>> policyLoader =
      callback -> callback.onSuccess(ReadPolicy.CACHE_ALL);
  private volatile DatabaseState state =
      new DatabaseState(Mode.UNAVAILABLE, LogPosition.NO_HISTORY, 0, null);

  public Origin(
      NodeContext context,
      Membership membership,
      Database database,
      Signer signer,
      OriginSettings settings) {
    var admission = new AdmissionController(context, settings);

    this.database = database;
    this.gate = new RequestGate(context, database);
    this.control =
        new ControlService(
            context,
            membership,
            this::probeDatabase,
            database::getLineage,
            this::getSharedSettings);
    this.membershipPublisher =
        new MembershipPublisher(
            context, database, gate, admission, control, signer.computeClusterHash());
    this.probeBatcher = new ProbeBatcher(context, membershipPublisher::probeDatabase);
    this.floorWaiter = new FloorWaiter(context, database, gate, probeBatcher);
    this.reads =
        new ReadService(
            database,
            signer,
            gate,
            this::probeDatabase,
            () -> getSharedSettings().hash(),
            floorWaiter,
            admission,
            new ReadScheduler(context),
            settings);
    var throttle = new OutboxThrottle(context);
    var recordBudget =
        new RecordBudget(context, database, admission, throttle, settings.recordReadsPerSecond());
    this.gaps = new GapReader(context.getClock(), database, gate, recordBudget);
    this.fences =
        new FenceService(
            context,
            database,
            gate,
            this::probeDatabase,
            () -> getSharedSettings().hash(),
            settings.fenceReadsPerSecond());
    this.commits =
        new CommitService(
            context,
            database,
            signer,
            gate,
            membershipPublisher::loadCommittedMembership,
            settings);
    this.subscriptions = new SubscriptionTable(context);
    this.feed =
        new OutboxFeed(
            context,
            database,
            gate,
            subscriptions,
            throttle,
            membershipPublisher::loadMembershipIfWritten,
            commits::hasPendingCommits,
            settings);
    this.heartbeats =
        new HeartbeatSource(
            context,
            database,
            gate,
            subscriptions,
            new DeleteSender(context, database, recordBudget, throttle, control::getMembership));
    this.promotionHint = new ControlMessage.NodeStarted(context.getNodeId(), /* spreadMillis= */ 1);
    Metrics metrics = context.getMetrics();
    metrics.registerGauge("applied_position", () -> (double) state.position());
    metrics.registerGauge("is_primary", () -> state.mode() == Mode.PRIMARY ? 1 : 0);
    metrics.registerGauge("read_capacity", settings::readsPerSecond);
  }

  /**
   * Sets the read policy of the configuration file. Must precede {@link #start}.
   *
   * @param loader reads the file again, and calls back on the event loop
   */
  public void setConfiguredPolicy(ReadPolicy policy, Consumer<Callback<ReadPolicy>> loader) {
    membershipPublisher.setConfiguredPolicy(policy);
    policyLoader = loader;
  }

  /** Selects the reserved rows of this cluster. Must precede {@link #start}. */
  public void setRegion(Region region) {
    membershipPublisher.setRegion(region);
    commits.setRegion(region);
  }

  /**
   * Records the last publication that the initial membership includes. Must precede {@link #start}.
   */
  public void setConfiguredVersion(long version) {
    membershipPublisher.setConfiguredVersion(version);
  }

  /**
   * Ignores stored members that lack a majority of the primary group's current addresses. A group
   * that adopted them could not commit their correction.
   */
  public void requireSharedMajority() {
    membershipPublisher.requireSharedMajority();
  }

  public void start() {
    database.setStateListener(this::handleStateChange);
    handleStateChange();
    membershipPublisher.start();
    heartbeats.scheduleHeartbeat();
  }

  /** Returns whether the database instance is available and the origin is not draining. */
  public boolean isReady() {
    return state.mode() != Mode.UNAVAILABLE && !gate.isDraining();
  }

  public Membership getMembership() {
    return control.getMembership();
  }

  /** Registers the listener that receives each membership adopted from now on. */
  public void setMembershipListener(Consumer<Membership> listener) {
    control.setMembershipListener(listener);
  }

  /** Refuses new requests, and runs {@code onDrained} once the accepted ones are answered. */
  public void drain(Runnable onDrained) {
    gate.startDrain(onDrained);
    endSubscriptionsUnlessPrimary();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    switch (message) {
      case OriginMessage.ReadRequest request -> reads.readRows(connection, request);
      case OriginMessage.FenceRequest request -> fences.serveRequest(connection, request);
      case OriginMessage.CommitRequest request -> commits.commitTransaction(connection, request);
      case OriginMessage.PermitRequest request -> commits.drawPermits(connection, request);
      case OriginMessage.ReloadPolicyRequest request -> reloadPolicy(connection, request.callId());
      case OriginMessage.SlotRecordsRequest request -> gaps.readGaps(connection, request);
      case StreamMessage.Subscribe request -> feed.addSubscription(connection, request);
      case StreamMessage.BatchRequest request -> feed.serveBatchRequest(connection, request);
      case StreamMessage.HeartbeatRequest request -> heartbeats.addRequest(connection, request);
      case StreamMessage.Unsubscribe request ->
          subscriptions.removeSubscription(connection, request.callId());
      case ControlMessage.ProbeRequest request -> serveProbe(connection, request);
      default -> control.handleMessage(connection, message);
    }
  }

  @Override
  public void onWritable(Connection connection) {
    reads.sendHeldReplies(connection);
  }

  @Override
  public void onClose(Connection connection) {
    reads.removeConnection(connection);
    subscriptions.removeConnection(connection);
    control.removeConnection(connection);
    refusedProbers.remove(connection);
  }

  private void reloadPolicy(Connection connection, long callId) {
    policyLoader.accept(
        Callback.of(
            policy -> {
              membershipPublisher.setConfiguredPolicy(policy);
              connection.send(new OriginMessage.ReloadPolicyReply(callId, policy));
            },
            error -> connection.send(new ControlMessage.Failure(callId, error))));
  }

  private void serveProbe(Connection connection, ControlMessage.ProbeRequest request) {
    if (state.mode() != Mode.PRIMARY) {
      refusedProbers.add(connection);
    }
    control.handleMessage(connection, request);
  }

  private SharedSettings getSharedSettings() {
    return membershipPublisher.getSharedSettings();
  }

  private void announcePromotion() {
    refusedProbers.forEach(connection -> connection.send(promotionHint));
    refusedProbers.clear();
  }

  private void probeDatabase(Callback<LogPosition> callback) {
    RequestError error = gate.checkPrimary();
    if (error != null) {
      callback.onFailure(error);
    } else {
      probeBatcher.probe(callback);
    }
  }

  private void handleStateChange() {
    DatabaseState previous = state;
    DatabaseState current = database.getState();
    state = current;
    boolean historyChanged = current.historyId() != previous.historyId();
    if (historyChanged && previous.historyId() != LogPosition.NO_HISTORY) {
      RequestError error =
          gate.createError(ErrorCode.HISTORY_MISMATCH, "left historyId=" + previous.historyId());
      floorWaiter.failWaiters(error);
      feed.resetHistory(error);
    }
    if (historyChanged || current.mode() != previous.mode()) {
      endSubscriptionsUnlessPrimary();
      membershipPublisher.startEpoch();
    }
    if (current.primaryId() != null && !current.primaryId().equals(previous.primaryId())) {
      membershipPublisher.updateWatchedMembers();
    }
    if (current.mode() == Mode.PRIMARY && previous.mode() != Mode.PRIMARY) {
      announcePromotion();
    }
    floorWaiter.releaseWaiters();
  }

  private void endSubscriptionsUnlessPrimary() {
    RequestError error = gate.checkPrimary();
    if (error != null) {
      subscriptions.failAllSubscriptions(error);
    }
  }
}
