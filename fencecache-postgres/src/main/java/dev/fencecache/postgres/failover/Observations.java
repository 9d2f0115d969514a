package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.Observation.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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
 * <p>A server is replaced exactly if a higher {@link Term} was observed or is stored in it. The
 * order of the observations does not matter.
 */
public final class Observations {
  /** Those of the file, without the replicas that a later member list has lacked. */
  private List<Instance> instances;

  private final Set<String> removedIds = new TreeSet<>();
  private final Set<Successor> removedSuccessors = new HashSet<>();
  private ReplicaList latestReplicas = new ReplicaList(-1, Set.of());
  private final Map<String, Observation> lastObservations = new HashMap<>();
  private final Map<String, Reply> lastReplies = new HashMap<>();
  private final Map<String, SenderAttribution> attributionsByNodeId = new HashMap<>();

  /** By database identity, the highest term number that each node's servers have had. */
  private final Map<String, Map<String, Long>> termNumbersByIdentity = new HashMap<>();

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
      if (instance.isPromotable() && !reply.status().isStandby() && !reply.needsConfirmation()) {
        recordWritableServer(instance.nodeId(), reply);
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

  /** Returns the server that has replaced {@code primary}, even if that is now silent. */
  @Nullable Successor findSuccessor(PrimaryStatus primary) {
    Term term = primary.term();
    if (term == null) {
      return null;
    }
    Successor latest =
        isRemoved(primary.storedSuccessor()) ? Successor.NONE : primary.storedSuccessor();
    for (var entry :
        termNumbersByIdentity.getOrDefault(term.databaseIdentity(), Map.of()).entrySet()) {
      if (entry.getValue() > latest.termNumber()) {
        latest = new Successor(entry.getKey(), entry.getValue());
      }
    }
    return latest.termNumber() > getLatestTermNumber(primary.startTime(), term) ? latest : null;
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
      termNumbersByIdentity
          .computeIfAbsent(term.databaseIdentity(), _ -> new HashMap<>())
          .merge(nodeId, term.number(), Math::max);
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
    for (Map<String, Long> termNumbers : termNumbersByIdentity.values()) {
      Long termNumber = termNumbers.remove(nodeId);
      if (termNumber != null) {
        removedSuccessors.add(new Successor(nodeId, termNumber));
      }
    }
  }

  private ServerStatus getLastStatus(String nodeId) {
    return Objects.requireNonNull(findLastStatus(nodeId));
  }

  /** A poll can show a running server's confirmation before its next round does. */
  private long getLatestTermNumber(String startTime, Term term) {
    long number = term.number();
    for (PrimaryStatus polled : lastPrimaries.values()) {
      Term polledTerm = polled.term();
      if (polledTerm != null
          && polled.startTime().equals(startTime)
          && polledTerm.databaseIdentity().equals(term.databaseIdentity())) {
        number = Math.max(number, polledTerm.number());
      }
    }
    return number;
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
    // Without a readable schema, only a new timeline shows that it follows the known primaries.
    PrimaryStatus previous = lastPrimaries.get(nodeId);
    if (previous != null && previous.timeline() == reply.status().timeline()) {
      return;
    }
    for (PrimaryStatus primary : lastPrimaries.values()) {
      Term term = primary.term();
      if (term != null && reply.status().hasLaterTimeline(primary)) {
        recordTerm(nodeId, new Term(term.databaseIdentity(), term.number() + 1));
      }
    }
  }
}
