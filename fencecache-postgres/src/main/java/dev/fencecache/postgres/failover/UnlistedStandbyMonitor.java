package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the {@link UnlistedStandby}s on one primary, and gathers evidence that none has been
 * promoted or lacks a commit. Confined to the event loop.
 */
final class UnlistedStandbyMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnlistedStandbyMonitor.class);

  /** A change of the primary's own senders starts a scan at once. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** While this origin is paused, another can record a standby. */
  private static final Duration MAX_RECORD_AGE = Duration.ofMillis(500);

  private record Poll(
      long timeline,
      StandbyRecords records,
      List<String> senderIds,
      Map<String, Long> lsnsBySlotName,
      GuardedStandbyTracker.State guardState) {}

  private record Promotion(ServerStatus status, String declarationId) {}

  private record Waiter(Runnable nextAction, Consumer<@Nullable String> handler) {}

  private final NodeContext context;
  private final Map<String, SqlExecutor> executorsByNodeId;
  private final String primaryId;
  private final SqlExecutor primary;
  private final boolean hasWriterEndpoint;
  private final AcknowledgementChecker checker;
  private final GuardedStandbyTracker guardTracker;
  private final CheckQueue streamingChecks;
  private final CheckQueue flushChecks;
  private final StandbyMatcher matcher = new StandbyMatcher();
  private final SlotTracker slotTracker = new SlotTracker();
  private final Map<String, Promotion> unrecordedPromotionsByNodeId = new HashMap<>();
  private final Set<String> returningIds = new HashSet<>();
  private volatile List<UnlistedStandby> candidates = List.of();
  private List<Waiter> waiters = new ArrayList<>();
  private List<String> scannedSenderIds = List.of();
  private long nextScanNanos;
  private long recordsExpireAtNanos;
  private long recordsTimeline;
  private boolean isPolling;
  private boolean isScanning;

  UnlistedStandbyMonitor(
      NodeContext context,
      Map<String, SqlExecutor> executorsByNodeId,
      String primaryId,
      boolean hasWriterEndpoint) {
    this.context = context;
    this.executorsByNodeId = executorsByNodeId;
    this.primaryId = primaryId;
    this.primary = Objects.requireNonNull(executorsByNodeId.get(primaryId));
    this.hasWriterEndpoint = hasWriterEndpoint;
    this.checker = new AcknowledgementChecker(context, executorsByNodeId, primary);
    this.guardTracker = new GuardedStandbyTracker(primary, checker, hasWriterEndpoint);
    this.streamingChecks =
        new CheckQueue(
            (position, handler) ->
                checker.verifyStreaming(listProbedCandidates(), position, handler));
    this.flushChecks = new CheckQueue(this::checkFlush);
    this.nextScanNanos = context.getClock().readNanos();
    this.recordsExpireAtNanos = nextScanNanos;
  }

  /**
   * Makes the next poll record the server, if {@code status} shows that it replaced the primary.
   *
   * @param exclusion the server's, as this origin knew it when it received {@code status}
   */
  void addPromotion(String nodeId, ServerStatus status, @Nullable Exclusion exclusion) {
    if (!isCandidate(nodeId)) {
      unrecordedPromotionsByNodeId.putIfAbsent(
          nodeId, new Promotion(status, exclusion == null ? "" : exclusion.declarationId()));
    }
  }

  boolean hasUnrecordedPromotions() {
    return !unrecordedPromotionsByNodeId.isEmpty();
  }

  boolean hasDisconnectedCandidate() {
    return !candidates.stream().allMatch(UnlistedStandby::isConnected);
  }

  /** Describes the candidates about which there can be no more evidence, or returns null. */
  @Nullable String findDisconnectionProblem() {
    var ids = new TreeSet<>(unrecordedPromotionsByNodeId.keySet());
    listProbedCandidates().stream()
        .filter(standby -> !standby.isConnected())
        .forEach(standby -> ids.add(standby.id()));
    if (ids.isEmpty()) {
      return null;
    }
    String problem =
        executorsByNodeId.containsKey(ids.first())
            ? "the PostgreSQL server of node_id="
                + ids.first()
                + " was promoted, and may still run at another address"
            : "the unlisted PostgreSQL standby="
                + ids.first()
                + " may have been promoted (its connection has ended, and a new one can come from a copy)";
    return "%s; if no other server is the primary, run \"fencecache postgres exclude %s\""
        .formatted(problem, String.join(" ", ids));
  }

  /** Reloads the records, and scans all instances if that is due. */
  void pollPrimary() {
    if (isPolling) {
      return;
    }
    isPolling = true;
    boolean canScan = !isScanning;
    long startNanos = context.getClock().readNanos();
    Map<String, Promotion> promotionsByNodeId = Map.copyOf(unrecordedPromotionsByNodeId);
    primary.submitTask(
        connection -> runPoll(connection, promotionsByNodeId),
        /* isProbeTask= */ true,
        poll -> {
          unrecordedPromotionsByNodeId.keySet().removeAll(promotionsByNodeId.keySet());
          isPolling = false;
          recordsExpireAtNanos = startNanos + MAX_RECORD_AGE.toNanos();
          recordsTimeline = poll.timeline;
          setCandidates(poll.records.listCandidates());
          guardTracker.updateState(poll.guardState, candidates);
          endExclusions(poll);
          slotTracker.updatePositions(poll.lsnsBySlotName);
          if (canScan
              && (!poll.senderIds.equals(scannedSenderIds) || startNanos - nextScanNanos >= 0)) {
            startScan(poll);
          }
          takeWaiters().forEach(waiter -> waiter.nextAction.run());
        },
        exception -> {
          isPolling = false;
          takeWaiters().forEach(waiter -> waiter.handler.accept(Sql.describeFailure(exception)));
        });
  }

  /**
   * Verifies that no candidate was promoted before this call.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyCandidates(WalPosition position, Consumer<@Nullable String> handler) {
    awaitRecords(
        () -> {
          String problem = findDisconnectionProblem();
          if (problem != null || listProbedCandidates().isEmpty()) {
            handler.accept(problem);
          } else {
            streamingChecks.requestCheck(position, handler);
          }
        },
        handler);
  }

  /**
   * Waits until each candidate has flushed {@code position}.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyFlush(WalPosition position, Consumer<@Nullable String> handler) {
    awaitRecords(() -> flushChecks.requestCheck(position, handler), handler);
  }

  private void checkFlush(WalPosition position, Consumer<@Nullable String> handler) {
    if (recordsTimeline > position.timeline()) {
      handler.accept("the primary has been replaced by a server on timeline=" + recordsTimeline);
    } else if (candidates.isEmpty()) {
      handler.accept(null);
    } else {
      checker.verifyFlush(candidates, position, handler);
    }
  }

  /** A platform can promote a standby that was excluded for a stall, once it has caught up. */
  private void endExclusions(Poll poll) {
    WalPosition position = poll.guardState.position();
    if (!hasWriterEndpoint || position == null) {
      return;
    }
    for (UnlistedStandby standby : poll.records.standbys()) {
      if (standby.isExcluded() && checker.isStalled(standby) && returningIds.add(standby.id())) {
        checker.verifyFlush(
            List.of(standby),
            position,
            problem -> {
              returningIds.remove(standby.id());
              if (problem == null) {
                deleteExclusion(standby.id());
              }
            });
      }
    }
  }

  private void deleteExclusion(String id) {
    primary.submitTask(
        connection -> {
          StandbyRecords.deleteExclusion(connection, id);
          return id;
        },
        _ -> pollPrimary(),
        exception ->
            LOGGER.warn(
                "Ending the exclusion of standby={} failed: {}",
                id,
                Sql.describeFailure(exception)));
  }

  private void awaitRecords(Runnable nextAction, Consumer<@Nullable String> failureHandler) {
    if (context.getClock().readNanos() - recordsExpireAtNanos < 0) {
      nextAction.run();
    } else {
      waiters.add(new Waiter(nextAction, failureHandler));
      pollPrimary();
    }
  }

  /** Runs on a JDBC thread. */
  private Poll runPoll(Connection connection, Map<String, Promotion> promotionsByNodeId)
      throws SQLException {
    for (Map.Entry<String, Promotion> promotion : promotionsByNodeId.entrySet()) {
      if (promotion.getValue().status().isSuccessorOf(ServerStatus.fetch(connection))) {
        StandbyRecords.storePromotion(
            connection, promotion.getKey(), promotion.getValue().declarationId());
      }
    }
    CandidateSnapshot.requireCurrentRecords(connection);
    if (hasWriterEndpoint) {
      StandbyRecords.deleteRetiredStandbys(connection);
    }
    StandbyRecords records = StandbyRecords.load(connection);
    ReplicationStatus status =
        ReplicationStatus.fetch(connection, primaryId, primary.getUrl().getPort());
    return new Poll(
        status.timeline(),
        records,
        status.senders().stream().map(ReplicationStatus.Sender::id).toList(),
        SlotTracker.fetchPositions(connection),
        records.standbys().isEmpty()
            ? GuardedStandbyTracker.State.NONE
            : guardTracker.fetchState(connection));
  }

  /**
   * Returns the candidates about which a probe needs evidence. That includes a guarded one, which
   * accepts writes if it is restarted without {@code standby.signal}. Thread-safe.
   */
  private List<UnlistedStandby> listProbedCandidates() {
    return hasWriterEndpoint ? List.of() : candidates;
  }

  private List<Waiter> takeWaiters() {
    List<Waiter> taken = waiters;
    waiters = new ArrayList<>();
    return taken;
  }

  /** The instances answer at different moments, so a snapshot counts only if a second agrees. */
  private void startScan(Poll poll) {
    isScanning = true;
    ReplicationSnapshot.fetch(
        executorsByNodeId,
        executorsByNodeId.keySet(),
        first ->
            ReplicationSnapshot.fetch(
                executorsByNodeId,
                first.statuses().keySet(),
                second -> {
                  if (first.statuses().containsKey(primaryId)
                      && first.collectProcessIds().equals(second.collectProcessIds())) {
                    applySnapshot(poll, first);
                  } else {
                    isScanning = false;
                  }
                }));
  }

  private void applySnapshot(Poll poll, ReplicationSnapshot snapshot) {
    long nowNanos = context.getClock().readNanos();
    nextScanNanos = nowNanos + SCAN_INTERVAL.toNanos();
    scannedSenderIds = poll.senderIds;
    List<UnlistedStandby> standbys =
        slotTracker.addMissedStandbys(
            poll.records.standbys(),
            matcher.matchStandbys(poll.records, poll.guardState.guardedIds(), snapshot, nowNanos),
            snapshot);
    primary.submitTask(
        connection -> poll.records.tryReplaceStandbys(connection, standbys),
        isStored -> {
          isScanning = false;
          if (!isStored) {
            nextScanNanos = nowNanos;
          }
          if (!standbys.equals(poll.records.standbys())) {
            pollPrimary();
          }
        },
        exception -> {
          isScanning = false;
          LOGGER.warn("Recording the unlisted standbys failed: {}", Sql.describeFailure(exception));
        });
  }

  private void setCandidates(List<UnlistedStandby> newCandidates) {
    for (UnlistedStandby standby : newCandidates) {
      String id = standby.id();
      if (!isCandidate(id)) {
        LOGGER.info("Commits wait for the unlisted PostgreSQL standby={} until it is excluded", id);
        context
            .getMetrics()
            .registerGauge(
                "postgres_unlisted_standby", () -> needsOperator(id) ? 1 : 0, "name", id);
        context
            .getMetrics()
            .registerGauge(
                "postgres_disconnected_standby", () -> isDisconnected(id) ? 1 : 0, "name", id);
      }
    }
    candidates = newCandidates;
  }

  /** Thread-safe. */
  private boolean isCandidate(String id) {
    return candidates.stream().anyMatch(standby -> standby.id().equals(id));
  }

  /** Thread-safe. A connected standby behind a writer endpoint is expected to be unlisted. */
  private boolean needsOperator(String id) {
    return candidates.stream()
        .anyMatch(
            standby -> standby.id().equals(id) && !(hasWriterEndpoint && standby.isConnected()));
  }

  /** Thread-safe. */
  private boolean isDisconnected(String id) {
    return listProbedCandidates().stream()
        .anyMatch(standby -> standby.id().equals(id) && !standby.isConnected());
  }
}
