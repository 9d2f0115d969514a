package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.Observation.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one origin has observed of the listed instances since it started. It does no I/O. Confined
 * to the event loop.
 *
 * <p>A server is replaced if a successor is stored in it, or if an observed {@link Term} is known
 * to follow its own. A term that only the clocks order after its own replaces it once that term has
 * been observed on the sole writable server.
 */
public final class Observations {
  private record NodeTerm(String nodeId, Term term) {}

  /** Those of the file, without the replicas that a later member list has lacked. */
  private List<Instance> instances;

  private final Set<String> removedIds = new TreeSet<>();
  private final Set<Successor> removedSuccessors = new HashSet<>();
  private ReplicaList latestReplicas = new ReplicaList(-1, Set.of());
  private final Map<String, Observation> lastObservations = new HashMap<>();
  private final Map<String, Reply> lastReplies = new HashMap<>();
  private final Map<String, SenderAttribution> attributionsByNodeId = new HashMap<>();

  private final Set<NodeTerm> observedTerms = new LinkedHashSet<>();

  /** Those of {@link #observedTerms} that were not replaced while no other server was writable. */
  private final Set<NodeTerm> soleTerms = new HashSet<>();

  /** The last reply of each node that had a term. */
  private final Map<String, PrimaryStatus> lastPrimaries = new HashMap<>();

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
      if (isWritable(instance)) {
        recordWritableServer(instance.nodeId(), reply);
      }
      lastReplies.put(instance.nodeId(), reply);
      getAttribution(instance).onSenders(reply);
    }
    recordSoleTerm();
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

  /** Returns the server that has replaced {@code primary}, even if that is now silent. */
  @Nullable Successor findSuccessor(PrimaryStatus primary) {
    if (primary.term() == null) {
      return null;
    }
    Term term = getLatestTerm(primary.startTime(), primary.term());
    Successor latest =
        isRemoved(primary.storedSuccessor()) ? Successor.NONE : primary.storedSuccessor();
    for (NodeTerm observed : observedTerms) {
      // After a clock error, a later term can have a lower number.
      long number = Math.max(observed.term.number(), term.number() + 1);
      if (number > latest.termNumber() && replacesTerm(observed, term)) {
        latest = new Successor(observed.nodeId, number);
      }
    }
    return latest.termNumber() > term.number() ? latest : null;
  }

  /** Returns the successor to store in {@code primary}, or null if the stored one is right. */
  @Nullable Successor findSuccessorToStore(PrimaryStatus primary) {
    Successor stored = primary.storedSuccessor();
    Successor successor = findSuccessor(primary);
    if (successor == null) {
      return isRemoved(stored) ? Successor.NONE : null;
    }
    return successor.equals(stored) ? null : successor;
  }

  void recordTerm(String nodeId, @Nullable Term term) {
    if (term != null) {
      observedTerms.add(new NodeTerm(nodeId, term));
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
    lastPrimaries.remove(nodeId);
    for (NodeTerm observed : List.copyOf(observedTerms)) {
      if (observed.nodeId.equals(nodeId)) {
        observedTerms.remove(observed);
        soleTerms.remove(observed);
        removedSuccessors.add(new Successor(nodeId, observed.term.number()));
      }
    }
  }

  private ServerStatus getLastStatus(String nodeId) {
    return Objects.requireNonNull(findLastStatus(nodeId));
  }

  /** A poll can show a running server's confirmation before its next round does. */
  private Term getLatestTerm(String startTime, Term term) {
    Term latest = term;
    for (PrimaryStatus polled : lastPrimaries.values()) {
      Term polledTerm = polled.term();
      if (polledTerm != null
          && polled.startTime().equals(startTime)
          && polledTerm.isKnownToFollow(latest)) {
        latest = polledTerm;
      }
    }
    return latest;
  }

  private boolean replacesTerm(NodeTerm observed, Term term) {
    return observed.term.isKnownToFollow(term)
        || (observed.term.isLaterByClock(term) && soleTerms.contains(observed));
  }

  /** If a later member list has reused the id, only the term identifies the removed server. */
  private boolean isRemoved(Successor successor) {
    return removedSuccessors.contains(successor)
        || (removedIds.contains(successor.nodeId())
            && !latestReplicas.nodeIds().contains(successor.nodeId()));
  }

  private void recordWritableServer(String nodeId, Reply reply) {
    if (reply.primary() != null && reply.primary().term() != null) {
      lastPrimaries.put(nodeId, reply.primary());
      recordTerm(nodeId, reply.primary().term());
      return;
    }
    // Without a readable schema, only an observed promotion shows that it follows the known
    // primaries. A higher timeline alone can be that of a reverted failover.
    ServerStatus previous = findLastStatus(nodeId);
    if (previous == null || !previous.isStandby()) {
      return;
    }
    for (PrimaryStatus primary : lastPrimaries.values()) {
      Term term = primary.term();
      if (term != null && reply.status().hasLaterTimeline(primary)) {
        recordTerm(
            nodeId,
            new Term(
                term.databaseIdentity(), term.number() + 1, term.number(), term.startMicros()));
      }
    }
  }

  private void recordSoleTerm() {
    List<Instance> candidates =
        instances.stream()
            .filter(Instance::isPromotable)
            .filter(listed -> findObservation(listed.nodeId()) == null || isWritable(listed))
            .toList();
    for (Instance candidate : candidates) {
      PrimaryStatus primary =
          findObservation(candidate.nodeId()) instanceof Reply reply ? reply.primary() : null;
      Term term = primary == null ? null : primary.term();
      if (primary != null
          && term != null
          && candidates.stream().allMatch(other -> hasStartTime(other, primary.startTime()))
          && findSuccessor(primary) == null) {
        soleTerms.add(new NodeTerm(candidate.nodeId(), term));
      }
    }
  }

  /** A writer endpoint and a replica's URL can lead to one server. */
  private boolean hasStartTime(Instance instance, String startTime) {
    ServerStatus status = findStatus(instance.nodeId());
    return status != null && status.startTime().equals(startTime);
  }

  private boolean isWritable(Instance instance) {
    return instance.isPromotable()
        && findObservation(instance.nodeId()) instanceof Reply reply
        && !reply.status().isStandby()
        && !reply.needsConfirmation();
  }
}
