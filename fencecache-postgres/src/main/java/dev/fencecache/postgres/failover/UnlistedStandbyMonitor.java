package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the {@link UnlistedStandby}s on one primary, and gathers evidence that none has been
 * promoted. Confined to the event loop.
 */
final class UnlistedStandbyMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnlistedStandbyMonitor.class);

  /** A change of the primary's own senders starts a scan at once. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** While this origin is paused, another can record a standby. */
  private static final Duration MAX_RECORD_AGE = Duration.ofMillis(500);

  private record Poll(
      StandbyRecords records, List<String> senderIds, Map<String, Long> lsnsBySlotName) {}

  private record Promotion(ServerStatus status, String declarationId) {}

  private record Waiter(WalPosition position, Consumer<@Nullable String> handler) {}

  private final NodeContext context;
  private final Map<String, SqlExecutor> executorsByNodeId;
  private final String primaryId;
  private final SqlExecutor primary;
  private final StandbyMatcher matcher = new StandbyMatcher();
  private final SlotTracker slotTracker = new SlotTracker();
  private final Map<String, Promotion> unrecordedPromotionsByNodeId = new HashMap<>();
  private volatile List<UnlistedStandby> candidates = List.of();
  private List<Waiter> waiters = new ArrayList<>();
  private List<String> scannedSenderIds = List.of();
  private long nextScanNanos;
  private long recordsExpireAtNanos;
  private boolean isPolling;
  private boolean isScanning;
  private boolean isChecking;

  UnlistedStandbyMonitor(
      NodeContext context, Map<String, SqlExecutor> executorsByNodeId, String primaryId) {
    this.context = context;
    this.executorsByNodeId = executorsByNodeId;
    this.primaryId = primaryId;
    this.primary = Objects.requireNonNull(executorsByNodeId.get(primaryId));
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

  /** Describes the candidates about which there can be no more evidence, or returns null. */
  @Nullable String findDisconnectionProblem() {
    var ids = new TreeSet<>(unrecordedPromotionsByNodeId.keySet());
    candidates.stream()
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
          setCandidates(poll.records.listCandidates());
          slotTracker.updatePositions(poll.lsnsBySlotName);
          if (canScan
              && (!poll.senderIds.equals(scannedSenderIds) || startNanos - nextScanNanos >= 0)) {
            startScan(poll);
          }
          startCheck();
        },
        exception -> {
          isPolling = false;
          takeWaiters().forEach(waiter -> waiter.handler.accept(Sql.describeFailure(exception)));
        });
  }

  /**
   * Verifies that no recorded candidate was promoted before this call, or lacks {@code position}.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyCandidates(WalPosition position, Consumer<@Nullable String> handler) {
    waiters.add(new Waiter(position, handler));
    if (context.getClock().readNanos() - recordsExpireAtNanos < 0) {
      startCheck();
    } else {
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
    return new Poll(
        StandbyRecords.load(connection),
        ReplicationStatus.fetch(connection, primaryId, primary.getUrl().getPort())
            .senders()
            .stream()
            .map(ReplicationStatus.Sender::id)
            .toList(),
        SlotTracker.fetchPositions(connection));
  }

  private void startCheck() {
    String disconnectionProblem = findDisconnectionProblem();
    if (candidates.isEmpty() || disconnectionProblem != null) {
      takeWaiters().forEach(waiter -> waiter.handler.accept(disconnectionProblem));
    } else if (!waiters.isEmpty() && !isChecking) {
      isChecking = true;
      List<Waiter> checkedWaiters = takeWaiters();
      new AcknowledgementCheck(
              context,
              executorsByNodeId,
              candidates,
              checkedWaiters.getLast().position,
              problem -> {
                isChecking = false;
                checkedWaiters.forEach(waiter -> waiter.handler.accept(problem));
                startCheck();
              })
          .start(primaryId);
    }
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
            matcher.matchStandbys(poll.records, snapshot, nowNanos),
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
        LOGGER.warn(
            "Reads stop once the unlisted PostgreSQL standby={} is disconnected, until it is excluded",
            id);
        context
            .getMetrics()
            .registerGauge("postgres_unlisted_standby", () -> isCandidate(id) ? 1 : 0, "name", id);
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

  /** Thread-safe. */
  private boolean isDisconnected(String id) {
    return candidates.stream()
        .anyMatch(standby -> standby.id().equals(id) && !standby.isConnected());
  }
}
