package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.Observation.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one origin has observed of the listed instances since it started. It does no I/O, and
 * nothing of it is stored. Confined to the event loop.
 */
public final class Observations {
  private static final int MAX_REPLACED_TERM_COUNT = 64;

  /** Those of the file, without the replicas that a later member list has lacked. */
  private List<Instance> instances;

  private final Set<String> removedIds = new TreeSet<>();
  private ReplicaList latestReplicas = new ReplicaList(-1, Set.of());
  private final Map<String, Observation> lastObservations = new HashMap<>();
  private final Map<String, Reply> lastReplies = new HashMap<>();
  private final Map<String, SenderAttribution> attributionsByNodeId = new HashMap<>();

  /** Maps a {@link PrimaryStatus#getTermId} to the node whose server accepted writes after it. */
  private final LinkedHashMap<String, String> successorIdsByTermId = new LinkedHashMap<>();

  /** The same by {@link PrimaryStatus#getTimelineId}, until a server on it is confirmed again. */
  private final Map<PrimaryStatus.TimelineId, String> successorIdsByTimelineId = new HashMap<>();

  /** The same by {@link PrimaryStatus#getBranchId}. No confirmation removes an entry. */
  private final Map<PrimaryStatus.BranchId, String> successorIdsByBranchId = new HashMap<>();

  /** The branches of all observed primaries, including those whose URL now has another server. */
  private final Set<PrimaryStatus.BranchId> observedBranchIds = new HashSet<>();

  /** The first of {@code instances} is that of the primary group, which cannot be removed. */
  public Observations(List<Instance> instances) {
    this.instances = instances;
  }

  /**
   * Forgets each replica that {@code replicas} lacks. No list restores one, because its server can
   * have been promoted for other use, and its id can now denote another server.
   */
  public void adoptReplicas(ReplicaList replicas) {
    if (replicas.version() > latestReplicas.version()) {
      latestReplicas = replicas;
    }
    instances.stream()
        .skip(1)
        .map(Instance::nodeId)
        .filter(nodeId -> !replicas.nodeIds().contains(nodeId))
        .forEach(this::forgetReplica);
    instances = instances.stream().filter(this::isListed).toList();
  }

  /** Returns false once a member list has lacked the instance's replica. */
  public boolean isListed(Instance instance) {
    return !removedIds.contains(instance.nodeId());
  }

  /** Names the replicas in which the file differs from the member lists, or returns null. */
  public @Nullable String describeOutdatedReplicas() {
    List<String> addedIds = listAddedIds();
    return addedIds.isEmpty() && removedIds.isEmpty()
        ? null
        : "added=%s, removed=%s".formatted(addedIds, removedIds);
  }

  /** Returns the published replicas that have no instance. Their standbys may be promotable. */
  List<String> listAddedIds() {
    return latestReplicas.nodeIds().stream()
        .filter(nodeId -> instances.stream().noneMatch(listed -> listed.nodeId().equals(nodeId)))
        .sorted()
        .toList();
  }

  public List<Instance> getInstances() {
    return instances;
  }

  public void addObservation(Instance instance, Observation observation) {
    if (!isListed(instance)) {
      return;
    }
    lastObservations.put(instance.nodeId(), observation);
    if (observation instanceof Reply reply) {
      if (reply.primary() != null) {
        observedBranchIds.add(reply.primary().getBranchId());
        recordConfirmation(instance.nodeId(), reply.primary());
      }
      if (instance.isPromotable() && !reply.status().isStandby() && !reply.needsConfirmation()) {
        recordReplacedTerms(instance.nodeId(), reply.status());
      }
      lastReplies.put(instance.nodeId(), reply);
      getAttribution(instance).onSenders(reply);
    }
    ServerStatus status = findStatus(instance.nodeId());
    for (Instance upstream : instances) {
      ServerStatus upstreamStatus = findLastStatus(upstream.nodeId());
      boolean isDirect =
          status != null
              && upstreamStatus != null
              && status
                  .streams()
                  .streamsFrom(instance.url(), upstreamStatus.streams(), upstream.url());
      getAttribution(upstream)
          .onReceiver(
              instance.nodeId(), status != null && isDirect ? status.streams().receiver() : null);
    }
  }

  /** Returns null until the first poll has ended. */
  public @Nullable Observation findObservation(String nodeId) {
    return lastObservations.get(nodeId);
  }

  /** Returns null unless the last poll succeeded. */
  public @Nullable ServerStatus findStatus(String nodeId) {
    return findObservation(nodeId) instanceof Reply reply ? reply.status() : null;
  }

  /** Returns the last answer, even if later polls have failed. */
  public @Nullable ServerStatus findLastStatus(String nodeId) {
    Reply reply = lastReplies.get(nodeId);
    return reply == null ? null : reply.status();
  }

  /**
   * Returns the node whose instance is most likely the primary. That is a routing hint, and proves
   * nothing. It prefers a server that still answers, and then the newest. A system identifier
   * starts with its creation time, and {@code pg_upgrade} starts again at timeline 1.
   */
  public @Nullable String findPrimaryId() {
    return instances.stream()
        .filter(Instance::canServeAsPrimary)
        .map(Instance::nodeId)
        .filter(nodeId -> lastReplies.containsKey(nodeId) && !getLastStatus(nodeId).isStandby())
        .max(
            Comparator.<String, Boolean>comparing(nodeId -> findStatus(nodeId) != null)
                .thenComparing(nodeId -> getLastStatus(nodeId).isInstalled())
                .thenComparing(nodeId -> getLastStatus(nodeId).systemId(), Long::compareUnsigned)
                .thenComparingLong(nodeId -> getLastStatus(nodeId).timeline()))
        .orElse(null);
  }

  /** Returns whether the server of a node other than {@code nodeId} answers as the primary. */
  public boolean hasOtherPrimary(String nodeId) {
    String primaryId = findPrimaryId();
    return primaryId != null && !primaryId.equals(nodeId) && findStatus(primaryId) != null;
  }

  /** Returns the node whose server has replaced {@code primary}, even if that is now silent. */
  @Nullable String findSuccessorId(PrimaryStatus primary) {
    String successorId = successorIdsByTermId.get(primary.getTermId());
    if (successorId != null || !primary.confirmationTime().isEmpty()) {
      return successorId;
    }
    successorId = successorIdsByTimelineId.get(primary.getTimelineId());
    return successorId == null ? successorIdsByBranchId.get(primary.getBranchId()) : successorId;
  }

  /**
   * Makes a confirmation that followed a replacement outlast the server's next restart. It also
   * covers later timelines, whose numbers the next promotions can reuse. The servers that were
   * replaced on them lack this confirmation, so {@link #successorIdsByBranchId} still has them.
   */
  void recordConfirmation(String nodeId, PrimaryStatus primary) {
    if (!primary.confirmationTime().isEmpty() && findSuccessorId(primary) == null) {
      successorIdsByTimelineId
          .keySet()
          .removeIf(
              id -> id.systemId() == primary.systemId() && id.timeline() >= primary.timeline());
      recordRevertedBranches(nodeId, primary);
    }
  }

  /** Returns whether the standby receives WAL, or is silent while its upstream still sends it. */
  boolean canReceiveWal(Instance standby) {
    ServerStatus status = findLastStatus(standby.nodeId());
    WalStreams.Receiver receiver = status == null ? null : status.streams().receiver();
    return receiver != null
        && (findStatus(standby.nodeId()) != null
            || attributionsByNodeId.values().stream().anyMatch(each -> each.hasSender(receiver)));
  }

  /** Returns what is proven about the standbys that stream directly from {@code upstream}. */
  SenderAttribution getAttribution(Instance upstream) {
    return attributionsByNodeId.computeIfAbsent(upstream.nodeId(), _ -> new SenderAttribution());
  }

  private void forgetReplica(String nodeId) {
    ServerStatus status = findLastStatus(nodeId);
    WalStreams.Receiver receiver = status == null ? null : status.streams().receiver();
    removedIds.add(nodeId);
    lastObservations.remove(nodeId);
    lastReplies.remove(nodeId);
    attributionsByNodeId.remove(nodeId);
    attributionsByNodeId.values().forEach(each -> each.forgetStandby(nodeId, receiver));
    successorIdsByTermId.values().removeIf(nodeId::equals);
    successorIdsByTimelineId.values().removeIf(nodeId::equals);
    successorIdsByBranchId.values().removeIf(nodeId::equals);
  }

  private ServerStatus getLastStatus(String nodeId) {
    return Objects.requireNonNull(findLastStatus(nodeId));
  }

  /**
   * Records {@code confirmed} as the successor of the primaries on later timelines that lack its
   * confirmation. One that still answers is a second primary, which the operator can yet keep.
   */
  private void recordRevertedBranches(String successorId, PrimaryStatus confirmed) {
    for (PrimaryStatus.BranchId branchId : observedBranchIds) {
      if (branchId.timelineId().systemId() == confirmed.systemId()
          && branchId.timelineId().timeline() > confirmed.timeline()
          && !branchId.lineageId().equals(confirmed.lineageId())
          && !hasRespondingPrimary(branchId)) {
        successorIdsByBranchId.putIfAbsent(branchId, successorId);
      }
    }
  }

  private boolean hasRespondingPrimary(PrimaryStatus.BranchId branchId) {
    return lastObservations.values().stream()
        .map(observation -> observation instanceof Reply reply ? reply.primary() : null)
        .anyMatch(primary -> primary != null && primary.getBranchId().equals(branchId));
  }

  /** This includes the previous server at the successor's own URL, as with a writer endpoint. */
  private void recordReplacedTerms(String successorId, ServerStatus successor) {
    for (Reply reply : lastReplies.values()) {
      PrimaryStatus primary = reply.primary();
      if (primary != null && successor.hasLaterTimeline(primary)) {
        successorIdsByTermId.put(primary.getTermId(), successorId);
        successorIdsByTimelineId.put(primary.getTimelineId(), successorId);
        successorIdsByBranchId.put(primary.getBranchId(), successorId);
      }
    }
    while (successorIdsByTermId.size() > MAX_REPLACED_TERM_COUNT) {
      successorIdsByTermId.pollFirstEntry();
    }
  }
}
