package dev.fencecache.postgres.failover;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the role of one instance. It queries the server, and reads its data directory while the
 * server is slow or down. A failure to connect is no evidence, because a server can be promoted,
 * written to and stopped between any two attempts. Confined to the event loop.
 */
final class InstanceMonitor implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SLOW_QUERY_TIME = Duration.ofMillis(20);

  /**
   * One answer of the server.
   *
   * @param roles of a standby, as of its start or of a later query that needed them
   */
  private record Reply(
      ServerStatus status,
      @Nullable DataDirectory directory,
      StoredRoles roles,
      @Nullable String candidateSnapshot) {
    Reply(ServerStatus status, @Nullable DataDirectory directory, StoredRoles roles) {
      this(status, directory, roles, null);
    }
  }

  private record Waiter(long requestNumber, LongConsumer handler) {}

  private final NodeContext context;
  private final Instance instance;
  private final SqlExecutor executor;
  private final DirectoryReader directoryReader;
  private final FailoverState.Store stateStore;
  private final String instanceKey;

  // Invariant: a check that began at requestNumber=n completes only the waiters up to n.
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long requestNumber;
  private long probedUntilNanos;

  /** Survives failures, so that a promoted server stays promoted until it replies otherwise. */
  private @Nullable Reply lastReply;

  /** Survives later replies, because a copy can take over the URL of a promoted server. */
  private @Nullable ServerStatus highestStatus;

  /** That of the last position that was passed to {@link #hasFlushed}. */
  private volatile @Nullable String expectedPrimaryStartTime;

  private @Nullable String queryFailure;
  private long completedQueryStartNanos;
  private long replacedServerNanos;
  private boolean isQuerying;
  private boolean isQuerySlow;
  private boolean isReadingDirectory;

  private @Nullable Exclusion exclusion;
  private boolean hasFailedWhileExcluded;
  private boolean hasReturned;

  InstanceMonitor(
      NodeContext context, Instance instance, Member origin, FailoverState.Store stateStore) {
    this.context = context;
    this.instance = instance;
    this.stateStore = stateStore;
    this.instanceKey = instance.nodeId() + "@" + instance.url();
    this.executor = new SqlExecutor(instance.url(), SOCKET_TIMEOUT, context);
    this.directoryReader = new DirectoryReader(context, origin);
    this.completedQueryStartNanos = context.getClock().readNanos();
    this.probedUntilNanos = context.getClock().readNanos();
    this.replacedServerNanos = context.getClock().readNanos();
  }

  Instance getInstance() {
    return instance;
  }

  SqlExecutor getExecutor() {
    return executor;
  }

  DirectoryReader getDirectoryReader() {
    return directoryReader;
  }

  /** Returns the last reply's status, even if later queries have failed. */
  @Nullable ServerStatus findLastStatus() {
    return lastReply == null ? null : lastReply.status;
  }

  /** Returns the reply with the highest timeline since the last call or declared exclusion. */
  @Nullable ServerStatus takeHighestStatus() {
    ServerStatus status = highestStatus;
    highestStatus = null;
    return status;
  }

  /**
   * Returns a time until which the URL led to a server that has since restarted or been replaced.
   */
  long getReplacedServerNanos() {
    return replacedServerNanos;
  }

  /** Returns why the last query failed, or null if it succeeded. */
  @Nullable String getQueryFailure() {
    return queryFailure;
  }

  void setExclusion(@Nullable Exclusion newExclusion) {
    if (!Objects.equals(exclusion, newExclusion)) {
      exclusion = newExclusion;
      hasFailedWhileExcluded = false;
      hasReturned = false;
      if (newExclusion != null && newExclusion.isDeclared() && !newExclusion.isEnding()) {
        highestStatus = null;
        lastReply = queryFailure == null ? lastReply : null;
      }
    }
  }

  @Nullable Exclusion getExclusion() {
    return exclusion;
  }

  /**
   * Returns whether the server answers as a standby after a restart or an outage under its
   * exclusion.
   */
  boolean hasReturned() {
    return hasReturned && queryFailure == null;
  }

  boolean isCandidate() {
    return instance.isPromotable() && (exclusion == null || exclusion.isEnding());
  }

  /** Returns the timeline on which the last query found a standby, or 0. */
  long getRepliedStandbyTimeline() {
    ServerStatus status = findStatus();
    return status != null && status.isStandby() ? status.timeline() : 0;
  }

  /** Returns the result of the last query, or null if it failed. */
  @Nullable ServerStatus findStatus() {
    return lastReply == null || queryFailure != null ? null : lastReply.status;
  }

  /**
   * Returns whether its last history is its own. It can then have writes that the primary lacks on
   * any timeline, because two promotions can choose one number.
   */
  boolean wasPrimary() {
    return lastReply != null && hasOwnHistory(lastReply);
  }

  /**
   * Returns whether the standby has the primary's WAL up to {@code position}. Other WAL can have
   * the same timeline and LSN, so it must also have replayed the start of a history of that
   * primary.
   */
  boolean hasFlushed(WalPosition position) {
    expectedPrimaryStartTime = position.startTime();
    return lastReply != null
        && position.startTime().equals(lastReply.roles.primaryStartTime())
        && lastReply.status.hasFlushed(position);
  }

  /** Returns the exclusions in the server's last answer, which can precede this origin's start. */
  @Nullable ExclusionSnapshot findExclusionSnapshot() {
    return stateStore.getState().exclusionsByInstance().get(instanceKey);
  }

  /** Thread-safe. */
  String getCandidateSnapshot() {
    return stateStore.getState().candidatesByInstance().getOrDefault(instanceKey, "");
  }

  /** Returns the last reply's roles, even if later queries have failed. */
  StoredRoles getLastRoles() {
    return lastReply == null ? StoredRoles.NONE : lastReply.roles;
  }

  boolean hasCompletedQueryStartedAfter(long nanos) {
    return completedQueryStartNanos - nanos > 0;
  }

  boolean hasCompletedQuery() {
    return lastReply != null || queryFailure != null;
  }

  /**
   * Passes to {@code handler} the timeline on which the instance was a standby at a moment after
   * this call, or 0 if there is no evidence that it was one.
   */
  void fetchStandbyTimeline(LongConsumer handler) {
    probedUntilNanos = context.getClock().readNanos() + MAX_PROBE_INTERVAL.toNanos();
    waiters.add(new Waiter(++requestNumber, handler));
    startChecks();
  }

  void startQuery() {
    if (isQuerying) {
      return;
    }
    isQuerying = true;
    long startNumber = requestNumber;
    long startNanos = context.getClock().readNanos();
    Exclusion startExclusion = exclusion;
    Reply previous = lastReply;
    Timer slowTimer =
        context.schedule(
            SLOW_QUERY_TIME.toNanos(),
            () -> {
              isQuerySlow = true;
              startChecks();
            });
    executor.submitTask(
        connection -> queryServer(connection, previous),
        /* isProbeTask= */ startNanos - probedUntilNanos < 0,
        reply -> {
          if (previous != null && !previous.status.startTime().equals(reply.status.startTime())) {
            replacedServerNanos = completedQueryStartNanos;
          }
          if (instance.kind() == Instance.Kind.WRITER_ENDPOINT && reply.status.isStandby()) {
            // Only a new connection finds the server to which the endpoint has moved.
            executor.abortConnectionsOpenedBefore(context.getClock().readNanos());
          }
          if (highestStatus == null
              || highestStatus.systemId() != reply.status.systemId()
              || reply.status.isPromotedFrom(highestStatus.timeline())) {
            highestStatus = reply.status;
          }
          lastReply = reply;
          if (previous == null || !previous.roles.equals(reply.roles)) {
            saveExclusions(reply);
          }
          if (reply.candidateSnapshot != null) {
            stateStore.saveState(
                stateStore.getState().withCandidates(instanceKey, reply.candidateSnapshot));
          }
          queryFailure = null;
          directoryReader.setDirectory(reply.directory);
          hasReturned =
              exclusion != null
                  && exclusion.equals(startExclusion)
                  && reply.status.isStandby()
                  && !wasPrimary()
                  && (hasFailedWhileExcluded
                      || !reply.status.startTime().equals(exclusion.startTime()));
          completeWaiters(startNumber, reply.status.isStandby() ? reply.status.timeline() : 0);
          finishQuery(slowTimer, startNanos);
        },
        exception -> {
          queryFailure = Sql.describeFailure(exception);
          hasFailedWhileExcluded = exclusion != null;
          finishQuery(slowTimer, startNanos);
        });
  }

  /** Thread-safe. */
  @Override
  public void close() {
    executor.close();
  }

  /** Runs on a JDBC thread. A restarted server can have another data directory. */
  private Reply queryServer(Connection connection, @Nullable Reply previous) throws SQLException {
    ServerStatus status = ServerStatus.fetch(connection);
    if (!status.isStandby()) {
      return queryPrimary(connection, status, previous);
    }
    if (previous == null || !previous.status.startTime().equals(status.startTime())) {
      return new Reply(status, DataDirectory.find(connection), StoredRoles.load(connection));
    }
    String expectedStartTime = expectedPrimaryStartTime;
    boolean needsRoles =
        hasOwnHistory(previous)
            || (expectedStartTime != null
                && !expectedStartTime.equals(previous.roles.primaryStartTime()));
    return new Reply(
        status, previous.directory, needsRoles ? StoredRoles.load(connection) : previous.roles);
  }

  private Reply queryPrimary(Connection connection, ServerStatus status, @Nullable Reply previous)
      throws SQLException {
    StoredRoles roles = previous == null ? StoredRoles.NONE : previous.roles;
    try {
      roles = StoredRoles.load(connection);
      return new Reply(
          status,
          null,
          roles,
          roles.equals(StoredRoles.NONE) ? null : CandidateSnapshot.fetchJson(connection));
    } catch (SQLException e) {
      // A locked table must not hide that the server accepts writes.
      Sql.runStatements(connection, "ROLLBACK");
      return new Reply(status, null, roles);
    }
  }

  private void saveExclusions(Reply reply) {
    if (!reply.roles.equals(StoredRoles.NONE)) {
      stateStore.saveState(
          stateStore
              .getState()
              .withExclusions(instanceKey, ExclusionSnapshot.of(reply.status, reply.roles)));
    }
  }

  private boolean hasOwnHistory(Reply reply) {
    return instance.nodeId().equals(reply.roles.primaryId());
  }

  private void finishQuery(Timer slowTimer, long startNanos) {
    slowTimer.cancel();
    completedQueryStartNanos = startNanos;
    isQuerying = false;
    isQuerySlow = false;
    startChecks();
  }

  /** Only the periodic queries reconnect to a server that is down. */
  private void startChecks() {
    if (waiters.isEmpty()) {
      return;
    }
    if (queryFailure == null) {
      startQuery();
    }
    if ((queryFailure != null || isQuerySlow) && !isReadingDirectory) {
      isReadingDirectory = true;
      long startNumber = requestNumber;
      directoryReader.readTimeline(timeline -> finishDirectoryRead(startNumber, timeline));
    }
  }

  private void finishDirectoryRead(long startNumber, long timeline) {
    isReadingDirectory = false;
    if (timeline != 0 || queryFailure != null) {
      completeWaiters(startNumber, timeline);
    } else {
      // The query in flight decides.
      isQuerySlow = false;
    }
    startChecks();
  }

  private void completeWaiters(long startNumber, long timeline) {
    while (!waiters.isEmpty() && waiters.getFirst().requestNumber <= startNumber) {
      waiters.removeFirst().handler.accept(wasPrimary() ? 0 : timeline);
    }
  }
}
