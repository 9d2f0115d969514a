package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      List<UnlistedStandby> standbys, List<String> senderIds, Map<String, Long> lsnsBySlotName) {}

  private record Waiter(long timeline, Consumer<@Nullable String> handler) {}

  private final NodeContext context;
  private final Map<String, SqlExecutor> executorsByNodeId;
  private final String primaryId;
  private final SqlExecutor primary;
  private final StandbyMatcher matcher = new StandbyMatcher();
  private final SlotTracker slotTracker = new SlotTracker();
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

  /** Reloads the records, and scans all instances if that is due. */
  void pollPrimary() {
    if (isPolling) {
      return;
    }
    isPolling = true;
    boolean canScan = !isScanning;
    long startNanos = context.getClock().readNanos();
    primary.submitTask(
        connection ->
            new Poll(
                UnlistedStandby.loadAll(connection),
                ReplicationStatus.fetch(connection, primaryId).senders().stream()
                    .map(ReplicationStatus.Sender::id)
                    .toList(),
                SlotTracker.fetchPositions(connection)),
        poll -> {
          isPolling = false;
          recordsExpireAtNanos = startNanos + MAX_RECORD_AGE.toNanos();
          setCandidates(poll.standbys);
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
   * Verifies that no recorded candidate was promoted before this call.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyCandidates(long timeline, Consumer<@Nullable String> handler) {
    waiters.add(new Waiter(timeline, handler));
    if (context.getClock().readNanos() - recordsExpireAtNanos < 0) {
      startCheck();
    } else {
      pollPrimary();
    }
  }

  private void startCheck() {
    if (candidates.isEmpty()) {
      takeWaiters().forEach(waiter -> waiter.handler.accept(null));
    } else if (!waiters.isEmpty() && !isChecking) {
      isChecking = true;
      List<Waiter> checkedWaiters = takeWaiters();
      new AcknowledgementCheck(
              context,
              executorsByNodeId,
              candidates,
              checkedWaiters.getLast().timeline,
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
            poll.standbys, matcher.matchStandbys(poll.standbys, snapshot, nowNanos), snapshot);
    primary.submitTask(
        connection -> {
          UnlistedStandby.storeChanges(connection, poll.standbys, standbys);
          return standbys;
        },
        _ -> {
          isScanning = false;
          if (!standbys.equals(poll.standbys)) {
            pollPrimary();
          }
        },
        exception -> {
          isScanning = false;
          matcher.clearBaseline();
          LOGGER.warn("Recording the unlisted standbys failed: {}", Sql.describeFailure(exception));
        });
  }

  private void setCandidates(List<UnlistedStandby> standbys) {
    List<UnlistedStandby> newCandidates =
        standbys.stream().filter(standby -> !standby.isExcluded()).toList();
    for (UnlistedStandby standby : newCandidates) {
      String id = standby.id();
      if (!isCandidate(id)) {
        LOGGER.warn("The unlisted PostgreSQL standby={} is a failover candidate", id);
        context
            .getMetrics()
            .registerGauge("postgres_unlisted_standby", () -> isCandidate(id) ? 1 : 0, "name", id);
      }
    }
    candidates = newCandidates;
  }

  /** Thread-safe. */
  private boolean isCandidate(String id) {
    return candidates.stream().anyMatch(standby -> standby.id().equals(id));
  }
}
