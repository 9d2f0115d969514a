package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.AbstractDatabase;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.outbox.Outbox;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.postgres.failover.Exclusion;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryConfirmation;
import dev.fencecache.postgres.failover.PromotionGuard;
import dev.fencecache.postgres.failover.WalPosition;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database contract on one PostgreSQL instance. Its mode follows the instance:
 *
 * <ul>
 *   <li>{@code REPLICA} while the instance is a standby;
 *   <li>{@code PRIMARY} while it is writable and its {@link Sequencer} rounds succeed;
 *   <li>{@code UNAVAILABLE} after a failure, or once another instance has been promoted.
 * </ul>
 *
 * <p>Confined to the event loop, except for {@link #close}.
 */
final class PostgresDatabase extends AbstractDatabase implements ManagedDatabase {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresDatabase.class);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration IDLE_ROUND_INTERVAL = Duration.ofMillis(20);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration OUTBOX_RETENTION = Duration.ofSeconds(75);
  private static final long MAX_OUTBOX_BYTES = 128L * 1024 * 1024;

  /**
   * Without a verification of this age, a commit is also verified before it runs, so that its
   * caller gets a refusal instead of an unknown outcome. No promise depends on this value.
   */
  private static final Duration MAX_VERIFICATION_AGE = Duration.ofSeconds(1);

  private final NodeContext context;
  private final PostgresSettings settings;
  private final String instanceId;
  private final JdbcUrl url;
  private final Instance.Kind kind;
  private final SqlExecutor executor;
  private final CatalogCache catalogCache = new CatalogCache();
  private final Sequencer sequencer;
  private final PromotionGuard guard;
  private final PrimaryConfirmation confirmation;
  private final RowReader reader;
  private final CommitQueue commitQueue;
  private final LogCleaner cleaner;
  private final TableMonitor tableMonitor;
  private LogPosition head = new LogPosition(LogPosition.NO_HISTORY, 0);

  /** The timeline on which the instance accepts writes; 0 if it is not known to accept any. */
  private long timeline;

  private List<Timer> timers = List.of();
  private final List<Callback<LogPosition>> unsentVerifications = new ArrayList<>();
  private final List<Callback<LogPosition>> unsentReplicationChecks = new ArrayList<>();

  /** As of the last round, so it follows every commit that is in the log. */
  private WalPosition walPosition = WalPosition.NONE;

  private long confirmationMicros;
  private boolean hasReplicationFailed;
  private long verifiedUntilNanos;
  private boolean isPolling;
  private boolean hasLoggedReplayWait;
  private @Nullable String loggedProblem;

  /**
   * Creates the database of one instance.
   *
   * @param instanceId the id of the instance's own origin, which need not be this node
   */
  PostgresDatabase(
      NodeContext context, PostgresSettings settings, PromotionGuard guard, String instanceId) {
    super(context, settings.readsPerSecond(), OUTBOX_RETENTION);
    this.context = context;
    this.settings = settings;
    this.guard = guard;
    this.verifiedUntilNanos = context.getClock().readNanos();
    this.instanceId = instanceId;
    url = settings.getInstance(instanceId).url();
    kind = settings.getInstance(instanceId).kind();
    executor = new SqlExecutor(url, SOCKET_TIMEOUT, context);
    sequencer =
        new Sequencer(
            context,
            executor,
            instanceId,
            settings,
            () -> guard.getCandidateSnapshot(instanceId),
            new RoundListener());
    confirmation =
        new PrimaryConfirmation(context, guard, settings.getInstance(instanceId), executor);
    reader = new RowReader(context, executor, sequencer, catalogCache);
    commitQueue = new CommitQueue(context, executor, catalogCache, settings.requestRetention());
    tableMonitor = new TableMonitor(context, executor);
    cleaner = new LogCleaner(executor, catalogCache, settings);
  }

  @Override
  public void start() {
    timers =
        List.of(
            context.scheduleRepeating(POLL_INTERVAL.toNanos(), this::pollInstance),
            context.scheduleRepeating(STANDBY_POLL_INTERVAL.toNanos(), this::pollStandbys),
            context.scheduleRepeating(MAINTENANCE_INTERVAL.toNanos(), this::runMaintenance),
            context.scheduleRepeating(settings.cleanupInterval().toNanos(), this::startCleanup));
    pollInstance();
  }

  /** Ends the periodic work and the reuse of connections. The calls in flight still complete. */
  void stopPolling() {
    timers.forEach(Timer::cancel);
    executor.stopPooling();
  }

  @Override
  public void close() {
    executor.close();
  }

  @Override
  public Lineage getLineage() {
    Lineage lineage = sequencer.getLog().getLineage();
    long historyId = getState().historyId();
    return lineage.historyId() == historyId ? lineage : Lineage.of(historyId);
  }

  @Override
  public void refreshState() {
    pollInstance();
  }

  @Override
  public void commit(TransactionRequest transaction, Callback<Receipt> callback) {
    if (!checkPrimary(callback)) {
      return;
    }
    Callback<Receipt> resultCallback =
        Callback.of(
            receipt -> acknowledgeCommit(receipt, callback),
            error -> rejectCommit(error, callback));
    var commit = new PendingCommit(transaction, resultCallback, sequencer, context.getClock());
    Runnable enqueueAction = () -> commitQueue.addCommit(commit);
    if (hasReplicationFailed || guard.hasUnreachableCandidate(instanceId)) {
      verifyReplication(Callback.of(_ -> enqueueAction.run(), callback::onFailure));
    } else if (context.getClock().readNanos() - verifiedUntilNanos < 0) {
      enqueueAction.run();
    } else {
      verifyPrimary(Callback.of(_ -> enqueueAction.run(), callback::onFailure));
    }
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    awaitRound(() -> verifyPrimary(callback), callback);
  }

  @Override
  public @Nullable RequestError findRefusal(List<Key> keys) {
    RequestError error = reader.findRefusal(keys);
    // The primary may already have the repair.
    return error == null || isPrimary() ? error : RequestError.of(ErrorCode.BEHIND, error.detail());
  }

  @Override
  public void read(List<Key> keys, Callback<List<@Nullable Answer>> callback) {
    if (checkAvailable(callback) && chargeReads(keys.size(), callback)) {
      reader.readRows(keys, isPrimary(), callback);
    }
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
      sequencer.awaitSequencing(
          () -> false,
          nextAction,
          detail -> callback.onFailure(createError(ErrorCode.UNAVAILABLE, detail)));
    }
  }

  /** A commit gets a receipt only once no candidate's promotion can lose it. */
  private void acknowledgeCommit(Receipt receipt, Callback<Receipt> callback) {
    verifyReplication(
        Callback.of(
            _ -> callback.onSuccess(receipt),
            error ->
                callback.onFailure(
                    createError(
                        ErrorCode.INDETERMINATE,
                        "the commit ran, but a failover can lose it: " + error.detail()))));
  }

  /**
   * A conflict or a constraint violation is a read of rows, which a promotion can outdate. It is
   * also the stored outcome of the request id, which a promotion must not lose.
   */
  private void rejectCommit(RequestError error, Callback<Receipt> callback) {
    if (error.code() == ErrorCode.CONFLICT || error.code() == ErrorCode.INVALID_REQUEST) {
      awaitRound(
          () -> verifyReplication(Callback.of(_ -> callback.onFailure(error), callback::onFailure)),
          callback);
    } else {
      callback.onFailure(error);
    }
  }

  /**
   * Yields the head if no other instance was promoted before this call. The calls of one event loop
   * task, such as the commits and probes of a round, share one query per instance.
   */
  private void verifyPrimary(Callback<LogPosition> callback) {
    if (unsentVerifications.isEmpty()) {
      context.execute(this::sendVerifications);
    }
    unsentVerifications.add(callback);
  }

  /** Like {@link #verifyPrimary}, and waits until each candidate has flushed the last round. */
  private void verifyReplication(Callback<LogPosition> callback) {
    if (unsentReplicationChecks.isEmpty()) {
      context.execute(this::sendReplicationChecks);
    }
    unsentReplicationChecks.add(callback);
  }

  private void sendVerifications() {
    guard.verifyPrimary(instanceId, walPosition, takeCallbacks(unsentVerifications));
  }

  private void sendReplicationChecks() {
    Consumer<@Nullable String> handler = takeCallbacks(unsentReplicationChecks);
    Lineage lineage = sequencer.getLog().getLineage();
    long position = head.position();
    guard.verifyReplication(
        instanceId,
        walPosition,
        problem -> {
          hasReplicationFailed = problem != null;
          if (problem == null) {
            guard.recordAcknowledgement(lineage, position);
          }
          handler.accept(problem);
        });
  }

  /** Empties {@code queue}, and returns the handler that completes its callbacks. */
  private Consumer<@Nullable String> takeCallbacks(List<Callback<LogPosition>> queue) {
    List<Callback<LogPosition>> callbacks = List.copyOf(queue);
    queue.clear();
    long startNanos = context.getClock().readNanos();
    return problem -> {
      verifiedUntilNanos = startNanos + (problem == null ? MAX_VERIFICATION_AGE.toNanos() : 0);
      if (isPrimary()) {
        publishWritableState();
      }
      callbacks.forEach(callback -> completeVerification(callback, problem));
    };
  }

  private void completeVerification(Callback<LogPosition> callback, @Nullable String problem) {
    if (!checkPrimary(callback)) {
      return;
    }
    if (problem == null) {
      loggedProblem = null;
      callback.onSuccess(head);
    } else {
      logProblem(problem);
      callback.onFailure(createError(ErrorCode.UNAVAILABLE, problem));
    }
  }

  private void pollInstance() {
    if (timeline != 0) {
      sequencer.requestPeriodicRound(IDLE_ROUND_INTERVAL);
    } else if (!isPolling) {
      isPolling = true;
      executor.submitTask(
          this::fetchStatus,
          this::applyStatus,
          exception -> {
            handleFailure(exception);
            context.schedule(RECONNECT_DELAY.toNanos(), () -> isPolling = false);
          });
    }
  }

  /** Runs on a JDBC thread. */
  private InstanceStatus fetchStatus(Connection connection) throws SQLException {
    InstanceStatus status = InstanceStatus.fetch(connection, catalogCache);
    if (status.timeline() != 0) {
      executor.verifyDatabaseNames(connection);
      // The first instance is that of the primary group, which cannot be removed.
      if (!kind.isReader() && !instanceId.equals(settings.instances().getFirst().nodeId())) {
        settings.configurationCheck().requireMember(connection, instanceId);
      }
    }
    return status;
  }

  private void finishConfirmation(@Nullable String problem) {
    if (problem == null) {
      isPolling = false;
    } else {
      logProblem(problem);
      publishState(Mode.UNAVAILABLE, guard.findSuccessorId(instanceId, timeline));
      context.schedule(RECONNECT_DELAY.toNanos(), () -> isPolling = false);
    }
  }

  private void applyStatus(InstanceStatus status) {
    if (status.unconfirmedServer() != null && !kind.isReader()) {
      confirmation.confirmServer(
          status.unconfirmedServer(), status.head(), this::finishConfirmation);
    } else if (status.timeline() != 0
        && !kind.isReader()
        && kind != Instance.Kind.WRITER_ENDPOINT) {
      confirmation.verifyReplacement(
          problem -> {
            if (problem == null) {
              applyRole(status);
            } else {
              finishConfirmation(problem);
            }
          });
    } else {
      applyRole(status);
    }
  }

  private void applyRole(InstanceStatus status) {
    timeline = kind.isReader() ? 0 : status.timeline();
    if (timeline == 0 && kind == Instance.Kind.WRITER_ENDPOINT) {
      // Only a new connection finds the server to which the endpoint has moved.
      executor.abortConnectionsOpenedBefore(context.getClock().readNanos());
      context.schedule(RECONNECT_DELAY.toNanos(), () -> isPolling = false);
    } else {
      isPolling = false;
    }
    if (timeline == 0) {
      loggedProblem = null;
      head = status.head();
      guard.recordReplay(instanceId, head);
      if (head.historyId() == LogPosition.NO_HISTORY && !hasLoggedReplayWait) {
        hasLoggedReplayWait = true;
        LOGGER.info(
            "PostgreSQL instance={} serves once it has replayed the primary origin's first round",
            url);
      }
      publishState(Mode.REPLICA, guard.findSuccessorId(instanceId, timeline));
    }
  }

  private void publishWritableState() {
    String successorId = guard.findSuccessorId(instanceId, timeline);
    String revertedId = guard.findRevertedPrimaryId(instanceId, confirmationMicros);
    if (successorId != null) {
      logProblem("the instance of node_id=" + successorId + " has been promoted");
      publishState(Mode.UNAVAILABLE, successorId);
    } else if (revertedId != null) {
      guard.storeObservedDeclaration(instanceId);
      logProblem(
          ("node_id=%s was excluded on the server of node_id=%s after it became the primary; stop it and"
                  + " exclude it again, or to return to it, %s")
              .formatted(instanceId, revertedId, PrimaryConfirmation.REMEDY));
      publishState(Mode.UNAVAILABLE, null);
    } else if (guard.hasQueriedOtherInstances(instanceId)) {
      publishState(Mode.PRIMARY, context.getNodeId());
    } else {
      publishState(Mode.UNAVAILABLE, null);
    }
  }

  private void handleFailure(SQLException exception) {
    timeline = 0;
    String primaryId = guard.findSuccessorId(instanceId, timeline);
    logProblem(
        Sql.describeFailure(exception)
            + (primaryId == null || kind != Instance.Kind.PROMOTABLE
                ? ""
                : " (to go on without this server, run \"fencecache postgres exclude "
                    + instanceId
                    + "\")"));
    publishState(Mode.UNAVAILABLE, primaryId);
  }

  private void logProblem(String problem) {
    if (!problem.equals(loggedProblem)) {
      loggedProblem = problem;
      LOGGER.warn("PostgreSQL instance={} cannot serve: {}", url, problem);
    }
  }

  private void pollStandbys() {
    if (timeline != 0) {
      guard.pollStandbys(instanceId, timeline, isPrimary());
    }
  }

  private void runMaintenance() {
    executor.abortConnectionsOpenedBefore(guard.getReplacedServerNanos(instanceId));
    if (timeline == 0) {
      guard.loadExclusions(instanceId);
    } else if (isPrimary()) {
      guard.endExclusions(instanceId, walPosition);
      tableMonitor.pollTables();
      Outbox outbox = getOutbox();
      long expiredPosition = findRetainedPosition(OUTBOX_RETENTION);
      outbox.truncateThrough(
          outbox.planTruncation(expiredPosition, MAX_OUTBOX_BYTES, Integer.MAX_VALUE), _ -> {});
    }
  }

  private void startCleanup() {
    if (timeline != 0) {
      cleaner.startCleanup(sequencer.getLog());
    }
  }

  private final class RoundListener implements Sequencer.Listener {
    @Override
    public void onRoundSuccess(
        List<Exclusion> exclusions, WalPosition newWalPosition, long newConfirmationMicros) {
      if (kind == Instance.Kind.WRITER_ENDPOINT
          && !walPosition.equals(WalPosition.NONE)
          && !walPosition.startTime().equals(newWalPosition.startTime())) {
        // The other connections can still lead to the previous server.
        executor.abortConnectionsOpenedBefore(context.getClock().readNanos());
      }
      walPosition = newWalPosition;
      confirmationMicros = newConfirmationMicros;
      guard.setExclusions(exclusions);
      if (sequencer.getLog().getHead().historyId() != head.historyId()) {
        clearOutboxSamples();
        guard.recordServedHistory(sequencer.getLog().getHead().historyId());
      }
      head = sequencer.getLog().getHead();
      if (timeline != 0) {
        timeline = walPosition.timeline();
        publishWritableState();
      }
    }

    @Override
    public void onRoundFailure(SQLException exception) {
      handleFailure(exception);
    }
  }
}
