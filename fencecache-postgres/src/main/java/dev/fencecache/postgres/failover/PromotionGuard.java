package dev.fencecache.postgres.failover;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that no other instance has been promoted. PostgreSQL does not tell a primary that it has
 * been replaced, so each probe and commit needs fresh evidence about every instance that could
 * replace it. Confined to the event loop, except for {@link #close}.
 */
public final class PromotionGuard implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PromotionGuard.class);
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(250);
  private static final Duration WATERMARK_SAVE_INTERVAL = Duration.ofSeconds(1);
  static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_FLUSH_POLL_DELAY = Duration.ofMillis(1);
  private static final Duration FIRST_REPLAY_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final Supplier<List<Member>> origins;
  private final FailoverState.Store stateStore;
  private final long createdAtNanos;
  private final Map<String, InstanceMonitor> monitors = new LinkedHashMap<>();

  /** Each is used only while its instance is the primary that this origin serves. */
  private final Map<String, UnlistedStandbyMonitor> unlistedMonitors = new HashMap<>();

  private final Map<String, EndpointMonitor> endpointMonitors = new HashMap<>();

  /** The primary's position at the previous call of {@link #endExclusions}. */
  private WalPosition catchUpPosition = WalPosition.NONE;

  private final List<Long> servedHistoryIds = new ArrayList<>();

  private Watermark acknowledged;
  private Watermark replayed;

  /** The time at which either watermark last moved to another history. */
  private long historyChangeNanos;

  private boolean isTaskRunning;
  private volatile int exclusionCount;

  /**
   * Creates a guard that watches {@code instances}.
   *
   * @param originsByNodeId returns the origin of each instance
   * @param origins returns all origins, the fallback origin included
   */
  public PromotionGuard(
      NodeContext context,
      List<Instance> instances,
      Function<String, Member> originsByNodeId,
      Supplier<List<Member>> origins,
      FailoverState.Store stateStore) {
    this.context = context;
    this.origins = origins;
    this.stateStore = stateStore;
    this.acknowledged = stateStore.getState().acknowledged();
    this.replayed = stateStore.getState().replayed();
    this.createdAtNanos = context.getClock().readNanos();
    this.historyChangeNanos = createdAtNanos;
    for (Instance instance : instances) {
      monitors.put(
          instance.nodeId(),
          new InstanceMonitor(
              context, instance, originsByNodeId.apply(instance.nodeId()), stateStore));
      if (instance.kind() == Instance.Kind.WRITER_ENDPOINT) {
        endpointMonitors.put(
            instance.nodeId(),
            new EndpointMonitor(context, getMonitor(instance.nodeId()).getExecutor(), stateStore));
      }
    }
  }

  /** Starts to poll every instance, including those that probes do not wait for. */
  public void start() {
    context.getMetrics().registerGauge("postgres_excluded_instances", () -> exclusionCount);
    context.scheduleRepeating(WATERMARK_SAVE_INTERVAL.toNanos(), this::saveWatermarks);
    for (InstanceMonitor monitor : monitors.values()) {
      monitor.startQuery();
      context.scheduleRepeating(QUERY_INTERVAL.toNanos(), monitor::startQuery);
    }
  }

  @Override
  public void close() {
    monitors.values().forEach(InstanceMonitor::close);
    endpointMonitors.values().forEach(EndpointMonitor::close);
  }

  /** Returns the node whose instance is most likely the primary. */
  public @Nullable String findPrimaryId() {
    return findWritableId(monitors.values().stream(), _ -> true);
  }

  /**
   * Returns another node whose instance has replaced that of {@code nodeId}.
   *
   * @param timeline the one on which the instance of {@code nodeId} accepts writes, or 0
   */
  public @Nullable String findSuccessorId(String nodeId, long timeline) {
    ServerStatus own = getMonitor(nodeId).findLastStatus();
    return findWritableId(
        streamOtherMonitors(nodeId),
        other ->
            (timeline == 0 || own == null)
                ? other.isPromotedFrom(timeline)
                : other.isSuccessorOf(own.withWritableTimeline(timeline)));
  }

  /**
   * Connections to the instance that were opened before this time lead to a server that is gone.
   */
  public long getReplacedServerNanos(String nodeId) {
    long replacedNanos = getMonitor(nodeId).getReplacedServerNanos();
    EndpointMonitor endpoint = endpointMonitors.get(nodeId);
    return endpoint != null && endpoint.getMovedAtNanos() - replacedNanos > 0
        ? endpoint.getMovedAtNanos()
        : replacedNanos;
  }

  public boolean isReachable(String nodeId) {
    return getMonitor(nodeId).getQueryFailure() == null;
  }

  /**
   * Returns whether the cluster can start without this node's own instance, which is no candidate
   * and is down or has had {@link #FIRST_REPLAY_TIMEOUT} to replay a round.
   */
  public boolean isOwnInstanceOptionalForStartup() {
    InstanceMonitor monitor = monitors.get(context.getNodeId());
    if (monitor == null || monitor.isCandidate()) {
      return false;
    }
    return monitor.getQueryFailure() != null
        || (monitor.getInstance().kind() != Instance.Kind.WRITER_ENDPOINT
            && monitor.getRepliedStandbyTimeline() != 0
            && context.getClock().readNanos() - createdAtNanos > FIRST_REPLAY_TIMEOUT.toNanos());
  }

  /**
   * Verifies that at some moment after this call, each failover candidate other than {@code nodeId}
   * was a standby on the timeline of {@code position} or an earlier one.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  public void verifyPrimary(
      String nodeId, WalPosition position, Consumer<@Nullable String> handler) {
    new Verification(nodeId, position, /* requiresFlush= */ false, handler).start();
  }

  /** Like {@link #verifyPrimary}, and waits until each candidate has flushed {@code position}. */
  public void verifyReplication(
      String nodeId, WalPosition position, Consumer<@Nullable String> handler) {
    new Verification(nodeId, position, /* requiresFlush= */ true, handler).start();
  }

  /** Like {@link #verifyPrimary}, but starts no search for unlisted standbys. */
  void verifyListedCandidates(
      String nodeId, WalPosition position, Consumer<@Nullable String> handler) {
    var verification = new Verification(nodeId, position, /* requiresFlush= */ false, handler);
    verification.isConfirmation = true;
    verification.queryCandidates();
    verification.addUnlistedResult(null);
  }

  /** Returns whether a failover candidate other than {@code nodeId} is known to be unreachable. */
  public boolean hasUnreachableCandidate(String nodeId) {
    return streamOtherMonitors(nodeId)
            .anyMatch(monitor -> monitor.isCandidate() && monitor.getQueryFailure() != null)
        || getUnlistedMonitor(nodeId).hasDisconnectedCandidate();
  }

  /**
   * Records promotions on the writable instance {@code primaryId}, and while this origin {@code
   * isServing} it, the standbys that are not listed.
   */
  public void pollStandbys(String primaryId, long timeline, boolean isServing) {
    EndpointMonitor endpoint = endpointMonitors.get(primaryId);
    if (endpoint != null) {
      getMonitor(primaryId).getExecutor().abortConnectionsOpenedBefore(endpoint.getMovedAtNanos());
    } else {
      collectPromotions(primaryId, timeline);
    }
    UnlistedStandbyMonitor monitor = getUnlistedMonitor(primaryId);
    if (isServing || monitor.hasUnrecordedPromotions()) {
      monitor.pollPrimary();
    }
  }

  /** Reads the data directory of this node's own instance for another origin. */
  public void readOwnStandbyTimeline(LongConsumer handler) {
    InstanceMonitor monitor = monitors.get(context.getNodeId());
    if (monitor == null || monitor.wasPrimary()) {
      handler.accept(0);
    } else {
      monitor.getDirectoryReader().readLocalTimeline(handler);
    }
  }

  /**
   * Loads the exclusions on an origin that runs no rounds: from its own instance, or from the
   * primary while that is down.
   */
  public void loadExclusions(String nodeId) {
    String sourceId = isReachable(nodeId) ? nodeId : findSuccessorId(nodeId, 0);
    if (sourceId != null) {
      submitIfIdle(getMonitor(sourceId).getExecutor(), Exclusion::loadAll, this::setExclusions);
    }
  }

  /**
   * Advances the exclusion of each instance that has returned. Commits wait for an instance from
   * the mark on, so it must first have caught up with the position of the previous call.
   */
  public void endExclusions(String primaryId, WalPosition position) {
    WalPosition previousPosition = catchUpPosition;
    catchUpPosition = position;
    for (InstanceMonitor monitor : monitors.values()) {
      Exclusion exclusion = monitor.getExclusion();
      if (exclusion != null && exclusion.isEnding()) {
        verifyReplication(
            primaryId,
            position,
            problem -> {
              if (problem == null) {
                advanceExclusion(primaryId, exclusion);
              }
            });
      } else if (exclusion != null && monitor.hasReturned()) {
        monitor.fetchStandbyTimeline(
            _ -> {
              if (monitor.hasFlushed(previousPosition)) {
                advanceExclusion(primaryId, exclusion);
              }
            });
      }
    }
  }

  /** Each round calls this, so that no probe or commit relies on an outdated exclusion. */
  public void setExclusions(List<Exclusion> exclusions) {
    // The exclusion of a removed replica remains in the database.
    exclusionCount =
        (int)
            exclusions.stream()
                .map(Exclusion::nodeId)
                .filter(monitors::containsKey)
                .distinct()
                .count();
    monitors.forEach(
        (nodeId, monitor) ->
            monitor.setExclusion(
                exclusions.stream()
                    .filter(exclusion -> exclusion.nodeId().equals(nodeId))
                    .findFirst()
                    .orElse(null)));
  }

  /** Returns null if the instance is not listed, or its last query failed or found a standby. */
  @Nullable SqlExecutor findWritableExecutor(@Nullable String nodeId) {
    InstanceMonitor monitor = monitors.get(nodeId);
    if (monitor == null || monitor.getQueryFailure() != null) {
      return null;
    }
    ServerStatus status = monitor.findStatus();
    return status != null && status.isStandby() ? null : monitor.getExecutor();
  }

  /** Returns those of the instances other than {@code nodeId} whose last query has not failed. */
  List<SqlExecutor> listOtherReachableExecutors(String nodeId) {
    return streamOtherMonitors(nodeId)
        .filter(monitor -> monitor.getQueryFailure() == null)
        .map(InstanceMonitor::getExecutor)
        .toList();
  }

  /** Precedes the acknowledgement of the commits up to {@code position}. */
  public void recordAcknowledgement(Lineage lineage, long position) {
    if (acknowledged.historyId() != lineage.historyId() || position > acknowledged.position()) {
      acknowledged =
          trackHistoryChange(
              acknowledged, acknowledged.createSuccessor(lineage, position, servedHistoryIds));
    }
  }

  /** Returns the instance's last {@link CandidateSnapshot}, or an empty string. Thread-safe. */
  public String getCandidateSnapshot(String nodeId) {
    return getMonitor(nodeId).getCandidateSnapshot();
  }

  /** Records a history that this origin starts to serve, perhaps without any commit. */
  public void recordServedHistory(long historyId) {
    servedHistoryIds.addFirst(historyId);
    if (servedHistoryIds.size() > Watermark.MAX_ANCESTOR_COUNT) {
      servedHistoryIds.removeLast();
    }
  }

  /** Records the last batch of the standby {@code nodeId}. It can fall only if that is rebuilt. */
  public void recordReplay(String nodeId, LogPosition head) {
    if (nodeId.equals(context.getNodeId()) && getMonitor(nodeId).getInstance().isPromotable()) {
      replayed = trackHistoryChange(replayed, replayed.advanceTo(head));
    }
  }

  /** Answers {@code request} from the watermarks and the other servers' last answers. */
  public boolean isServerOutdated(ExclusionRequest request) {
    var head = new LogPosition(request.historyId(), request.position());
    return acknowledged.isAfter(head)
        || (request.nodeId().equals(context.getNodeId()) && replayed.isAfter(head))
        || streamOtherMonitors(request.nodeId())
            .map(InstanceMonitor::findExclusionSnapshot)
            .anyMatch(snapshot -> snapshot != null && snapshot.hasUnreplicatedExclusion(request));
  }

  /** Passes to {@code handler} whether {@link #isServerOutdated} on any reachable origin. */
  void pollOrigins(ExclusionRequest request, Consumer<Boolean> handler) {
    if (isServerOutdated(request)) {
      handler.accept(true);
    } else {
      new ExclusionPoll(handler).sendRequest(context, origins.get(), request);
    }
  }

  /** Returns whether the first query of each other promotable instance has succeeded or failed. */
  public boolean hasQueriedOtherInstances(String nodeId) {
    return streamOtherMonitors(nodeId)
        .allMatch(monitor -> !monitor.getInstance().isPromotable() || monitor.hasCompletedQuery());
  }

  /**
   * Returns a node on whose server an operator excluded {@code nodeId} after {@code
   * confirmationMicros}, and so reverted the failover to it. Of two servers that exclude each
   * other, the one with the later exclusion is the primary.
   */
  public @Nullable String findRevertedPrimaryId(String nodeId, long confirmationMicros) {
    StoredRoles ownRoles = getMonitor(nodeId).getLastRoles();
    for (InstanceMonitor monitor : monitors.values()) {
      String otherId = monitor.getInstance().nodeId();
      if (!otherId.equals(nodeId)
          && getDeclarationMicros(monitor, nodeId)
              > Math.max(confirmationMicros, ownRoles.getDeclarationMicros(otherId))) {
        return otherId;
      }
    }
    return null;
  }

  /**
   * Makes the next confirmation of the writable server {@code nodeId} follow its known exclusions,
   * even if they were stored on a server whose clock is ahead.
   */
  public void storeObservedDeclaration(String nodeId) {
    long micros =
        streamOtherMonitors(nodeId)
            .mapToLong(monitor -> getDeclarationMicros(monitor, nodeId))
            .max()
            .orElse(0);
    submitIfIdle(
        getMonitor(nodeId).getExecutor(),
        connection -> {
          Exclusion.storeObservedDeclaration(connection, micros);
          return micros;
        },
        _ -> {});
  }

  private static long getDeclarationMicros(InstanceMonitor monitor, String excludedId) {
    ExclusionSnapshot snapshot = monitor.findExclusionSnapshot();
    return snapshot == null ? 0 : snapshot.declarationMicrosByNodeId().getOrDefault(excludedId, 0L);
  }

  private Watermark trackHistoryChange(Watermark previous, Watermark next) {
    if (previous.historyId() != next.historyId()) {
      historyChangeNanos = context.getClock().readNanos();
    }
    return next;
  }

  /** A revert to a primary that kept running continues an ancestor of the watermarks' history. */
  private void saveWatermarks() {
    for (InstanceMonitor monitor : monitors.values()) {
      if (isOnlyPrimary(monitor)) {
        long historyId = monitor.getLastRoles().historyId();
        acknowledged = acknowledged.discardIfDescendantOf(historyId);
        replayed = replayed.discardIfDescendantOf(historyId);
      }
    }
    stateStore.saveState(stateStore.getState().withWatermarks(acknowledged, replayed));
  }

  /**
   * Returns whether, after {@link #historyChangeNanos}, the history of {@code primary} was current
   * and each of its candidates was a standby on no later timeline.
   */
  private boolean isOnlyPrimary(InstanceMonitor primary) {
    ServerStatus status = primary.findStatus();
    StoredRoles roles = primary.getLastRoles();
    return endpointMonitors.isEmpty()
        && status != null
        && status.startTime().equals(roles.primaryStartTime())
        && primary.hasCompletedQueryStartedAfter(historyChangeNanos)
        && streamOtherMonitors(primary.getInstance().nodeId())
            .filter(other -> other.getInstance().isPromotable())
            .filter(other -> !roles.isExcluded(other.getInstance().nodeId()))
            .allMatch(
                other ->
                    other.hasCompletedQueryStartedAfter(historyChangeNanos)
                        && !other.wasPrimary()
                        && other.getRepliedStandbyTimeline() != 0
                        && other.getRepliedStandbyTimeline() <= status.timeline());
  }

  private void advanceExclusion(String primaryId, Exclusion exclusion) {
    submitIfIdle(
        getMonitor(primaryId).getExecutor(),
        connection -> {
          if (exclusion.isEnding()) {
            exclusion.deleteRecord(connection);
            LOGGER.info("node_id={} is a failover candidate again", exclusion.nodeId());
          } else {
            exclusion.markAsEnding(connection);
          }
          return exclusion;
        },
        _ -> {});
  }

  private void collectPromotions(String primaryId, long timeline) {
    if (timeline == 0) {
      // The connection to primaryId has failed.
      return;
    }
    for (InstanceMonitor monitor : streamOtherMonitors(primaryId).toList()) {
      ServerStatus status = monitor.takeHighestStatus();
      if (status != null && status.isPromotedFrom(timeline)) {
        getUnlistedMonitor(primaryId)
            .addPromotion(monitor.getInstance().nodeId(), status, monitor.getExclusion());
      }
    }
  }

  private <T> void submitIfIdle(
      SqlExecutor executor, SqlExecutor.Task<T> task, Consumer<T> successHandler) {
    if (!isTaskRunning) {
      isTaskRunning = true;
      executor.submitTask(
          task, successHandler.andThen(_ -> isTaskRunning = false), _ -> isTaskRunning = false);
    }
  }

  private InstanceMonitor getMonitor(String nodeId) {
    return Objects.requireNonNull(monitors.get(nodeId));
  }

  /** Describes a reader behind a writer endpoint that accepts writes on a later timeline. */
  private @Nullable String findPromotedReader(String primaryId, long timeline) {
    ServerStatus primary = getMonitor(primaryId).findStatus();
    for (InstanceMonitor monitor : streamOtherMonitors(primaryId).toList()) {
      ServerStatus status = monitor.findStatus();
      if (primary != null
          && status != null
          && monitor.getExclusion() == null
          && status.systemId() == primary.systemId()
          && status.getWritableTimeline() > timeline) {
        return ("the PostgreSQL server of node_id=%1$s has been promoted; move the writer endpoint, or if it is"
                + " not the primary run \"fencecache postgres exclude %1$s\"")
            .formatted(monitor.getInstance().nodeId());
      }
    }
    return null;
  }

  private UnlistedStandbyMonitor getUnlistedMonitor(String primaryId) {
    return unlistedMonitors.computeIfAbsent(
        primaryId,
        _ -> {
          var executors = new HashMap<String, SqlExecutor>();
          // The platform may promote a READ_ONLY server, and its URL can lead to several.
          monitors.values().stream()
              .filter(monitor -> monitor.getInstance().kind() != Instance.Kind.READ_ONLY)
              .forEach(
                  monitor -> executors.put(monitor.getInstance().nodeId(), monitor.getExecutor()));
          return new UnlistedStandbyMonitor(
              context, executors, primaryId, endpointMonitors.containsKey(primaryId));
        });
  }

  private Stream<InstanceMonitor> streamOtherMonitors(String nodeId) {
    return monitors.values().stream()
        .filter(monitor -> !monitor.getInstance().nodeId().equals(nodeId));
  }

  /**
   * Prefers a server that still answers, and then the newest. A system identifier starts with its
   * creation time, and {@code pg_upgrade} starts again at timeline 1.
   */
  private static @Nullable String findWritableId(
      Stream<InstanceMonitor> candidates, Predicate<ServerStatus> filter) {
    record Primary(String nodeId, boolean isReachable, long systemId, long timeline) {}
    return candidates
        .filter(monitor -> !monitor.getInstance().kind().isReader())
        .flatMap(
            monitor ->
                Stream.ofNullable(monitor.findLastStatus())
                    .filter(status -> !status.isStandby() && filter.test(status))
                    .map(
                        status ->
                            new Primary(
                                monitor.getInstance().nodeId(),
                                monitor.getQueryFailure() == null,
                                status.systemId(),
                                status.timeline())))
        .max(
            Comparator.comparing(Primary::isReachable)
                .thenComparing(Primary::systemId, Long::compareUnsigned)
                .thenComparingLong(Primary::timeline))
        .map(Primary::nodeId)
        .orElse(null);
  }

  private static @Nullable String findProblem(
      InstanceMonitor monitor, long standbyTimeline, long primaryTimeline) {
    if (standbyTimeline != 0 && standbyTimeline <= primaryTimeline) {
      return null;
    }
    String cause =
        standbyTimeline == 0
            ? Objects.requireNonNullElse(
                monitor.getQueryFailure(),
                monitor.wasPrimary() && monitor.getRepliedStandbyTimeline() != 0
                    ? "it has been the primary since it last followed another server"
                    : "it accepts writes")
            : "it is on timeline=%d and the primary on timeline=%d"
                .formatted(standbyTimeline, primaryTimeline);
    return ("the PostgreSQL server of node_id=%1$s at %2$s may have been promoted (%3$s); start it,"
            + " or if it is not the primary run \"fencecache postgres exclude %1$s\"")
        .formatted(monitor.getInstance().nodeId(), monitor.getInstance().url(), cause);
  }

  /** Calls its handler once: with the first problem, or after the last result. */
  private final class Verification {
    private final String nodeId;
    private final WalPosition position;
    private final boolean requiresFlush;
    private final Consumer<@Nullable String> handler;
    private final long startNanos = context.getClock().readNanos();
    private int pendingCount = 1;
    private @Nullable String unlistedProblem;
    private boolean isConfirmation;
    private boolean isComplete;

    Verification(
        String nodeId,
        WalPosition position,
        boolean requiresFlush,
        Consumer<@Nullable String> handler) {
      this.nodeId = nodeId;
      this.position = position;
      this.requiresFlush = requiresFlush;
      this.handler = handler;
    }

    void start() {
      EndpointMonitor endpoint = endpointMonitors.get(nodeId);
      if (requiresFlush) {
        pendingCount++;
        getUnlistedMonitor(nodeId).verifyFlush(position, this::addUnlistedResult);
      }
      if (endpoint != null) {
        if (requiresFlush) {
          queryReaders();
        }
        endpoint.verifyServer(
            position,
            problem ->
                addResult(
                    problem == null ? findPromotedReader(nodeId, position.timeline()) : problem));
        return;
      }
      queryCandidates();
      getUnlistedMonitor(nodeId).verifyCandidates(position, this::addUnlistedResult);
    }

    /** Leaves the listed candidates time to answer, because they can show the new primary. */
    private void addUnlistedResult(@Nullable String problem) {
      if (problem != null) {
        unlistedProblem = problem;
      }
      addResult(null);
    }

    private void queryCandidates() {
      for (InstanceMonitor monitor :
          streamOtherMonitors(nodeId).filter(InstanceMonitor::isCandidate).toList()) {
        pendingCount++;
        queryCandidate(monitor);
      }
    }

    /** A reader that streams in cascade, or not at all, has no WAL sender on the primary. */
    private void queryReaders() {
      for (InstanceMonitor monitor : monitors.values()) {
        Exclusion exclusion = monitor.getExclusion();
        if (monitor.getInstance().kind() == Instance.Kind.READ_ONLY
            && (monitor.getRepliedStandbyTimeline() != 0 || !monitor.hasCompletedQuery())
            && (exclusion == null || exclusion.isEnding())) {
          pendingCount++;
          queryReader(monitor);
        }
      }
    }

    private void queryReader(InstanceMonitor monitor) {
      monitor.fetchStandbyTimeline(
          _ -> {
            ServerStatus status = monitor.findStatus();
            if (status != null && status.isStandby() && !status.hasFlushed(position)) {
              awaitFlush(monitor, this::queryReader);
            } else {
              addResult(null);
            }
          });
    }

    private void queryCandidate(InstanceMonitor monitor) {
      monitor.fetchStandbyTimeline(
          standbyTimeline -> {
            collectPromotions(nodeId, position.timeline());
            // A data directory does not show whose promotion began its timeline.
            boolean lacksReply =
                isConfirmation
                    && standbyTimeline == position.timeline()
                    && monitor.getRepliedStandbyTimeline() != standbyTimeline;
            String problem =
                findProblem(monitor, lacksReply ? 0 : standbyTimeline, position.timeline());
            if (problem == null) {
              problem = getUnlistedMonitor(nodeId).findDisconnectionProblem();
            }
            if (problem == null && requiresFlush && !monitor.hasFlushed(position)) {
              awaitFlush(monitor, this::queryCandidate);
            } else {
              addResult(problem);
            }
          });
    }

    private void awaitFlush(InstanceMonitor monitor, Consumer<InstanceMonitor> retryAction) {
      long elapsedNanos = context.getClock().readNanos() - startNanos;
      if (monitor.getQueryFailure() != null || elapsedNanos > FLUSH_TIMEOUT.toNanos()) {
        addResult(
            ("the failover candidate node_id=%1$s at %2$s lacks the primary's WAL (%3$s); make it stream"
                    + " from the primary, or run \"fencecache postgres exclude %1$s\"")
                .formatted(
                    monitor.getInstance().nodeId(),
                    monitor.getInstance().url(),
                    Objects.requireNonNullElse(
                        monitor.getQueryFailure(),
                        "timeout=" + FLUSH_TIMEOUT.toSeconds() + "s expired")));
      } else if (!isComplete) {
        context.schedule(
            Math.max(MIN_FLUSH_POLL_DELAY.toNanos(), elapsedNanos / 4),
            () -> retryAction.accept(monitor));
      }
    }

    private void addResult(@Nullable String problem) {
      if ((--pendingCount == 0 || problem != null) && !isComplete) {
        isComplete = true;
        handler.accept(problem == null ? unlistedProblem : problem);
      }
    }
  }
}
