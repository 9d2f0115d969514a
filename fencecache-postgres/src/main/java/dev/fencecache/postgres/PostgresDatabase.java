package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.AbstractDatabase;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.postgres.BatchLog.Page;
import dev.fencecache.postgres.failover.DecisionQueue;
import dev.fencecache.postgres.failover.FailoverMachine;
import dev.fencecache.postgres.failover.FailoverMachine.Decision;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.InstanceMonitor;
import dev.fencecache.postgres.failover.Observation;
import dev.fencecache.postgres.failover.Observations;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.failover.ProblemReporter;
import dev.fencecache.postgres.failover.RefusalRecorder;
import dev.fencecache.postgres.failover.ReplicationBarrier;
import dev.fencecache.postgres.failover.ReplicationTracker;
import dev.fencecache.postgres.failover.ServerStatus;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database contract on one PostgreSQL instance. Its mode follows the state of its {@link
 * FailoverMachine}: {@code REPLICA} for a standby, {@code PRIMARY} for the primary, and otherwise
 * {@code UNAVAILABLE}.
 *
 * <p>Confined to the event loop, except for {@link #close}.
 */
final class PostgresDatabase extends AbstractDatabase implements ManagedDatabase {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresDatabase.class);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);
  private static final Duration IDLE_ROUND_INTERVAL = Duration.ofMillis(100);

  /**
   * A standby's answers show its position, so it is polled as rarely. A read that waits for a later
   * position ends that until the position changes, for at most this long.
   */
  private static final Duration MAX_FAST_POLL_TIME = Duration.ofMillis(25);

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration OUTBOX_RETENTION = Duration.ofSeconds(75);
  private static final long MAX_OUTBOX_BYTES = 128L * 1024 * 1024;

  private static final byte[] RESERVED_PREFIX =
      Membership.RESERVED_PREFIX.getBytes(StandardCharsets.UTF_8);

  /** A standby that has answered neither its origin nor the monitor for this long is given up. */
  private static final Duration MAX_STANDBY_SILENCE = Duration.ofSeconds(3);

  private final NodeContext context;
  private final PostgresSettings settings;
  private final Instance instance;
  private final InstanceMonitor monitor;
  private final Observations observations;
  private final ProblemReporter reporter;
  private final InstanceMonitor.Listener monitorListener = this::handleObservation;
  private final FailoverMachine machine;
  private final DecisionQueue decisions;
  private final ReplicationTracker replication;
  private final ReplicationBarrier barrier = new ReplicationBarrier();
  private final SqlExecutor executor;
  private final CatalogCache catalogCache = new CatalogCache();
  private final Sequencer sequencer;
  private final RowReader reader;
  private final CommitQueue commitQueue;

  /** For the member list and the roster, which commits that wait for a standby must not delay. */
  private final CommitQueue reservedCommitQueue;

  private final LogCleaner cleaner;
  private final ProbeThrottle probeThrottle;
  private final SessionCleaner sessionCleaner;
  private final RefusalRecorder refusalRecorder;
  private final ListingMaintainer listingMaintainer;
  private final PermitDrawer permitDrawer;
  private final TableMonitor tableMonitor;
  private final TableMetrics tableMetrics;
  private LogPosition head = new LogPosition(LogPosition.NO_HISTORY, 0);
  private List<Timer> timers = List.of();
  private long pollStartNanos;
  private long fastPollEndNanos;
  private long standbyCount;
  private boolean isPolling;
  private boolean hasHeadOvertakenPoll;
  private boolean isWritingWal;
  private boolean hasLoggedReplayWait;

  /**
   * Creates the database of one instance.
   *
   * @param instanceId the id of the instance's own origin, which need not be this node
   */
  PostgresDatabase(
      NodeContext context,
      PostgresSettings settings,
      InstanceMonitor monitor,
      ProblemReporter reporter,
      String instanceId) {
    super(context, settings.readsPerSecond(), OUTBOX_RETENTION);
    this.context = context;
    this.settings = settings;
    this.monitor = monitor;
    this.reporter = reporter;
    instance = settings.getInstance(instanceId);
    fastPollEndNanos = context.getClock().readNanos();
    observations = monitor.getObservations();
    machine =
        new FailoverMachine(
            instance, observations, settings.asynchronousStandbys(), context.getClock());
    decisions = new DecisionQueue(context.getClock(), monitor::pollInstances);
    replication = new ReplicationTracker(context.getClock(), this::startBarrier);
    executor = new SqlExecutor(instance.url(), SOCKET_TIMEOUT, context);
    sequencer = new Sequencer(context, executor, new RoundListener());
    listingMaintainer = new ListingMaintainer(context, executor, sequencer);
    reader = new RowReader(context, executor, sequencer, listingMaintainer, catalogCache);
    commitQueue = new CommitQueue(context, executor, catalogCache, settings.requestRetention());
    reservedCommitQueue =
        new CommitQueue(context, executor, catalogCache, settings.requestRetention());
    tableMetrics = new TableMetrics(context, executor, catalogCache);
    tableMonitor = new TableMonitor(context, executor);
    sessionCleaner = new SessionCleaner(executor);
    refusalRecorder = new RefusalRecorder(executor);
    permitDrawer = new PermitDrawer(executor, sequencer);
    probeThrottle = new ProbeThrottle(context);
    cleaner = new LogCleaner(executor, catalogCache, settings);
  }

  @Override
  public void start() {
    monitor.addListener(monitorListener);
    timers =
        List.of(
            context.scheduleRepeating(POLL_INTERVAL.toNanos(), this::pollInstance),
            context.scheduleRepeating(MAINTENANCE_INTERVAL.toNanos(), this::runMaintenance),
            context.scheduleRepeating(settings.cleanupInterval().toNanos(), this::startCleanup));
    pollInstance();
  }

  /** Ends the periodic work and the reuse of connections. The calls in flight still complete. */
  void stopPolling() {
    timers.forEach(Timer::cancel);
    timers = List.of();
    reporter.setProblems(Map.of());
    executor.stopPooling();
  }

  @Override
  public void close() {
    monitor.removeListener(monitorListener);
    executor.close();
  }

  @Override
  public Lineage getLineage() {
    Lineage lineage = sequencer.getLog().getLineage();
    long historyId = getState().historyId();
    return lineage.historyId() == historyId ? lineage : Lineage.of(historyId);
  }

  @Override
  public boolean hasJsonValues() {
    return true;
  }

  @Override
  public boolean hasOutboxCopy() {
    return true;
  }

  @Override
  public void refreshState() {
    fastPollEndNanos = context.getClock().readNanos() + MAX_FAST_POLL_TIME.toNanos();
    pollInstance();
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    if (!checkPrimary(callback)) {
      return;
    }
    if (transaction.writes().stream().allMatch(write -> write.key().startsWith(RESERVED_PREFIX))) {
      commitReservedRows(transaction, callback);
      return;
    }
    Callback<Receipt> resultCallback =
        Callback.of(
            receipt -> acknowledgeCommit(receipt, callback),
            error -> rejectCommit(error, callback));
    var commit = new PendingCommit(transaction, resultCallback, sequencer, context.getClock());
    awaitDecision(this::decideNewCommit, () -> commitQueue.addCommit(commit), callback::onFailure);
  }

  @Override
  public boolean canOrderCommits() {
    return true;
  }

  @Override
  public void drawPermits(int count, Callback<List<Permit>> callback) {
    if (checkPrimary(callback)) {
      permitDrawer.drawPermits(count, callback);
    }
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    probeThrottle.startProbe(() -> runProbe(callback));
  }

  private void runProbe(Callback<LogPosition> callback) {
    if (checkPrimary(callback)) {
      listingMaintainer.awaitListings(
          _ -> true,
          () ->
              awaitDecision(
                  machine::decideProbe, () -> callback.onSuccess(head), callback::onFailure),
          createFailureHandler(callback));
    }
  }

  @Override
  public @Nullable RequestError findRefusal(List<Key> keys) {
    RequestError error = reader.findRefusal(keys);
    if (error == null || error.code() == ErrorCode.OVERLOADED || isPrimary()) {
      return error;
    }
    // The primary may already have the repair.
    return RequestError.of(ErrorCode.BEHIND, error.detail());
  }

  @Override
  public void read(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    readRows(keys, /* isBackground= */ false, callback);
  }

  @Override
  public void readInBackground(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    readRows(keys, /* isBackground= */ true, callback);
  }

  @Override
  protected long getOutboxPosition() {
    return sequencer.getLog().getCursor().position();
  }

  @Override
  protected long getHistoryId() {
    return head.historyId();
  }

  @Override
  protected long getPosition() {
    return head.position();
  }

  @Override
  protected Outbox getOutbox() {
    return sequencer.getLog().getOutbox();
  }

  @Override
  protected boolean checkOutboxAvailable(Callback<?> callback) {
    return checkPrimary(callback);
  }

  private void readRows(
      List<Key> keys, boolean isBackground, Callback<List<@Nullable Answer>> untimed) {
    Callback<List<@Nullable Answer>> callback = tableMetrics.timeRead(keys, untimed);
    if (!checkAvailable(callback) || !chargeReads(keys.size(), callback)) {
      return;
    }
    Consumer<List<@Nullable Answer>> answerHandler =
        isPrimary()
            ? answers ->
                replication.awaitAnswers(
                    keys, answers, callback::onSuccess, createFailureHandler(callback))
            : answers -> {
              callback.onSuccess(answers);
              advanceStandbyHead(answers);
            };
    reader.readRows(
        keys, isPrimary(), isBackground, Callback.of(answerHandler, callback::onFailure));
  }

  private boolean isPrimary() {
    return getState().mode() == Mode.PRIMARY;
  }

  private boolean checkPrimary(Callback<?> callback) {
    if (isPrimary()) {
      return true;
    }
    if (getState().primaryId() != null || checkAvailable(callback)) {
      callback.onFailure(createNotPrimaryError());
    }
    return false;
  }

  private void awaitRound(Runnable nextAction, Callback<?> callback) {
    if (checkPrimary(callback)) {
      sequencer.awaitRound(nextAction, createFailureHandler(callback));
    }
  }

  private Consumer<String> createFailureHandler(Callback<?> callback) {
    return detail -> callback.onFailure(createError(ErrorCode.UNAVAILABLE, detail));
  }

  /** Runs {@code nextAction} if {@code rule} finds that this server is the primary. */
  private void awaitDecision(
      LongFunction<Decision> rule, Runnable nextAction, Consumer<RequestError> failureHandler) {
    decisions.awaitDecision(
        rule,
        decision -> {
          if (decision.state() == State.PRIMARY) {
            nextAction.run();
          } else {
            failureHandler.accept(createError(ErrorCode.UNAVAILABLE, decision.describeProblem()));
          }
        });
    monitor.renewEndpointLease();
  }

  private Decision decideNewCommit(long calledAtNanos) {
    PrimaryStatus primary = machine.findPrimaryStatus();
    return replication.isStalled()
        ? Decision.ofRefusal(Problem.REPLICATION_STALLED, "instance=" + instance.url())
        : machine.decideCommit(calledAtNanos, primary != null && primary.hasSynchronousStandbys());
  }

  /** The cluster repairs these rows after a failover, so they do not depend on a standby. */
  private void commitReservedRows(TransactionRequest transaction, Callback<Receipt> callback) {
    Callback<Receipt> unknownOutcome = createUnknownOutcomeCallback(callback);
    Callback<Receipt> resultCallback =
        Callback.of(
            receipt ->
                replication.awaitPosition(
                    new LogPosition(receipt.historyId(), receipt.position()),
                    () ->
                        awaitDecision(
                            machine::decideProbe,
                            () -> callback.onSuccess(receipt),
                            unknownOutcome::onFailure),
                    createFailureHandler(unknownOutcome)),
            callback::onFailure);
    reservedCommitQueue.addCommit(
        new PendingCommit(transaction, resultCallback, sequencer, context.getClock()));
  }

  private void acknowledgeCommit(Receipt receipt, Callback<Receipt> callback) {
    Callback<Receipt> unknownOutcome = createUnknownOutcomeCallback(callback);
    listingMaintainer.coverListings(
        receipt,
        catalogCache.getCatalog(),
        covered -> awaitDurability(() -> callback.onSuccess(covered), unknownOutcome),
        createFailureHandler(unknownOutcome));
  }

  private Callback<Receipt> createUnknownOutcomeCallback(Callback<Receipt> callback) {
    return Callback.of(
        callback::onSuccess,
        error ->
            callback.onFailure(
                createError(
                    ErrorCode.INDETERMINATE,
                    "the commit ran, but a failover can lose it: " + error.detail())));
  }

  /**
   * A refusal that depends on rows is a read, which a promotion can outdate. It can also be the
   * stored outcome of the request id, which a promotion must not lose.
   */
  private void rejectCommit(RequestError error, Callback<Receipt> callback) {
    switch (error.code()) {
      case CONFLICT, INVALID_REQUEST, SUPERSEDED, CANCELLED ->
          awaitRound(() -> awaitDurability(() -> callback.onFailure(error), callback), callback);
      default -> callback.onFailure(error);
    }
  }

  /** Runs {@code nextAction} once the last round is as durable as the operator requires. */
  private void awaitDurability(Runnable nextAction, Callback<Receipt> callback) {
    replication.awaitReplication(
        isSynchronous ->
            awaitDecision(
                calledAtNanos -> machine.decideCommit(calledAtNanos, isSynchronous),
                nextAction,
                callback::onFailure),
        createFailureHandler(callback));
    // The other commits of this round join the same barrier.
    context.execute(replication::startBarrierIfNeeded);
  }

  private void startBarrier(PrimaryStatus round) {
    executor.submitTask(
        connection -> barrier.awaitReplication(connection, round),
        replication::onBarrierOutcome,
        exception -> replication.onBarrierFailure(Sql.describeFailure(exception)));
  }

  private void pollInstance() {
    if (machine.isWritable()) {
      sequencer.requestPeriodicRound(
          sequencer.wasRoundSkipped() ? IDLE_ROUND_INTERVAL : ROUND_INTERVAL);
    } else if (!isPolling && !isStandbyPollEarly()) {
      isPolling = true;
      hasHeadOvertakenPoll = false;
      pollStartNanos = context.getClock().readNanos();
      executor.submitTask(
          this::fetchStatus,
          // Rounds resume only after it. A standby's polls would hold a pooler's connection.
          /* isProbeTask= */ !executor.isBehindPooler(),
          this::applyStatus,
          exception -> {
            handleFailure(exception);
            delayNextPoll();
          });
    }
  }

  private boolean isStandbyPollEarly() {
    long nowNanos = context.getClock().readNanos();
    return getState().mode() == Mode.REPLICA
        && nowNanos - fastPollEndNanos >= 0
        && nowNanos - pollStartNanos < IDLE_ROUND_INTERVAL.toNanos();
  }

  private void delayNextPoll() {
    context.schedule(RECONNECT_DELAY.toNanos(), () -> isPolling = false);
  }

  /** Runs on a JDBC thread. */
  private InstanceStatus fetchStatus(Connection connection) throws SQLException {
    InstanceStatus status = InstanceStatus.fetch(connection, catalogCache);
    if (!status.isStandby()) {
      executor.verifyDatabaseNames(connection);
      // The first instance is that of the primary group, which cannot be removed.
      if (!instance.kind().isReader() && !instance.equals(settings.instances().getFirst())) {
        // The event loop adopts the list before it gets the status.
        settings
            .configurationCheck()
            .loadLaterReplicas(connection)
            .ifPresent(replicas -> context.execute(() -> monitor.adoptReplicas(replicas)));
      }
    }
    return status;
  }

  private void applyStatus(InstanceStatus status) {
    machine.onRole(status.isStandby(), status.needsConfirmation());
    State state = machine.decideState().state();
    if (machine.isWritable()) {
      isPolling = false;
      // The last poll of the old primary can be from before it was stopped.
      monitor.pollInstances();
    } else if (instance.kind() == Instance.Kind.WRITER_ENDPOINT) {
      // Only a new connection finds the server to which the endpoint has moved.
      abortConnections();
      delayNextPoll();
    } else if (state == State.STANDBY) {
      isPolling = false;
    } else {
      delayNextPoll();
    }
    if (state == State.STANDBY) {
      if (!hasHeadOvertakenPoll || !precedesHead(status.head())) {
        setStandbyHead(status.head());
      }
      if (head.historyId() == LogPosition.NO_HISTORY && !hasLoggedReplayWait) {
        hasLoggedReplayWait = true;
        LOGGER.info(
            "PostgreSQL instance={} serves once it has replayed the primary origin's first round",
            instance.url());
      }
    }
    applyDecision();
  }

  private boolean precedesHead(LogPosition position) {
    return position.historyId() == head.historyId() && position.position() < head.position();
  }

  private void setStandbyHead(LogPosition position) {
    if (!head.equals(position)) {
      head = position;
      fastPollEndNanos = context.getClock().readNanos();
    }
  }

  private void advanceStandbyHead(List<@Nullable Answer> answers) {
    Answer answer = answers.getFirst();
    if (answer != null
        && getState().mode() == Mode.REPLICA
        && answer.historyId() == head.historyId()
        && answer.validThrough() > head.position()) {
      hasHeadOvertakenPoll = true;
      setStandbyHead(new LogPosition(answer.historyId(), answer.validThrough()));
      publishState(Mode.REPLICA, getState().primaryId());
    }
  }

  private void handleFailure(SQLException exception) {
    machine.onFailure(Sql.describeFailure(exception));
    applyDecision();
    replication.onRoundFailure(Sql.describeFailure(exception));
  }

  private void handleObservation(Instance observed, Observation observation, long replacedNanos) {
    if (observed.equals(instance)) {
      executor.abortConnectionsOpenedBefore(replacedNanos);
      if (observation instanceof Observation.Reply reply) {
        handleOwnStatus(reply.status(), observation.startedAt().nanos());
      }
    }
    if (observations.findObservation(instance.nodeId()) instanceof Observation.Failure failure
        && failure.isTimeout()
        && isAbandoned()) {
      // A lost host resets no connection, and its calls would otherwise wait for SOCKET_TIMEOUT.
      abortConnections();
    }
    applyDecision();
  }

  private void handleOwnStatus(ServerStatus status, long startNanos) {
    PrimaryStatus primary = machine.findPrimaryStatus();
    if (instance.kind() == Instance.Kind.WRITER_ENDPOINT
        && primary != null
        && !primary.startTime().equals(status.startTime())) {
      executor.abortConnectionsOpenedBefore(startNanos);
    }
    if (status.getStandbyCount() != standbyCount) {
      standbyCount = status.getStandbyCount();
      replication.requestBarrier();
    }
    if (machine.needsWal() && !isWritingWal) {
      isWritingWal = true;
      executor.submitTask(
          ReplicationBarrier::writeWal, _ -> isWritingWal = false, _ -> isWritingWal = false);
    }
  }

  /** Returns whether the calls in flight are not worth waiting for if the server is silent. */
  private boolean isAbandoned() {
    return machine.isWritable()
        ? observations.hasOtherPrimary(instance.nodeId())
        : isPolling
            && context.getClock().readNanos() - pollStartNanos > MAX_STANDBY_SILENCE.toNanos();
  }

  private void abortConnections() {
    executor.abortConnectionsOpenedBefore(context.getClock().readNanos());
  }

  /** Follows each input of the machine. */
  private void applyDecision() {
    Decision decision = machine.decideState();
    String primaryId = observations.findPrimaryId();
    String otherId = instance.nodeId().equals(primaryId) ? null : primaryId;
    switch (decision.state()) {
      case PRIMARY -> publishState(Mode.PRIMARY, context.getNodeId());
      case STANDBY -> publishState(Mode.REPLICA, otherId);
      case CHECKING -> {
        if (isPrimary()) {
          publishState(Mode.PRIMARY, context.getNodeId());
        } else {
          publishState(Mode.UNAVAILABLE, null);
        }
      }
      case DISCONNECTED, REFUSING -> publishState(Mode.UNAVAILABLE, otherId);
    }
    // A server whose rounds keep failing passes through CHECKING, which does not end its problem.
    if (decision.state() != State.CHECKING && !timers.isEmpty()) {
      reporter.setProblems(listProblems(decision));
      refusalRecorder.recordDecision(decision);
    }
    decisions.retryCalls();
  }

  private Map<Problem, String> listProblems(Decision decision) {
    if (decision.problem() != null) {
      return Map.of(decision.problem(), decision.detail());
    }
    Map<Problem, String> problems = machine.listWarnings();
    if (replication.isStalled()) {
      problems.put(Problem.REPLICATION_STALLED, "instance=" + instance.url());
    }
    return problems;
  }

  private void runMaintenance() {
    if (isPrimary()) {
      replication.startBarrierIfNeeded();
      tableMonitor.pollTables(sequencer.getLog());
      Outbox outbox = getOutbox();
      long expiredPosition = findRetainedPosition(OUTBOX_RETENTION);
      outbox.truncateThrough(
          outbox.planTruncation(expiredPosition, MAX_OUTBOX_BYTES, Integer.MAX_VALUE), _ -> {});
    }
  }

  private void startCleanup() {
    if (machine.isWritable()) {
      cleaner.startCleanup(sequencer.getLog());
      sessionCleaner.startCleanup();
      refusalRecorder.forgetStoredDecision();
      tableMetrics.measureOutbox();
    }
  }

  private final class RoundListener implements Sequencer.Listener {
    @Override
    public void onNewLog(LogPosition checkpoint) {
      replication.onNewLog(checkpoint);
    }

    @Override
    public void onPage(Page page) {
      tableMetrics.countWrites(page.keys());
      probeThrottle.countWrites(page.keys().size());
      replication.onPage(page.end().position(), page.keys(), !page.prefixes().isEmpty());
    }

    @Override
    public void onRoundSuccess(PrimaryStatus status) {
      PrimaryStatus previous = machine.findPrimaryStatus();
      machine.onRound(status);
      if (previous == null || !previous.startTime().equals(status.startTime())) {
        monitor.pollInstances();
        if (previous != null) {
          // The other connections can still lead to the previous server.
          abortConnections();
        }
      }
      if (sequencer.getLog().getHead().historyId() != head.historyId()) {
        clearOutboxSamples();
      }
      head = sequencer.getLog().getHead();
      replication.onRound(head, status);
      cleaner.foldFrequentKeys(sequencer.getLog());
      cleaner.requestBatchIfDue(head, status.flushedLsn());
      listingMaintainer.resumeWorkers();
      applyDecision();
      context.execute(replication::startBarrierIfNeeded);
    }

    @Override
    public void onRoundFailure(SQLException exception) {
      handleFailure(exception);
    }
  }
}
