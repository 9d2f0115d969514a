package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.failover.Observation.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one origin has observed of the listed instances since it started. It does no I/O, and
 * nothing of it is stored. Confined to the event loop.
 */
public final class Observations {
  private static final int MAX_REPLACED_TERM_COUNT = 64;

  private final List<Instance> instances;
  private final Map<String, Observation> lastObservations = new HashMap<>();
  private final Map<String, Reply> lastReplies = new HashMap<>();
  private final Map<String, SenderAttribution> attributionsByNodeId = new HashMap<>();

  /** Maps a {@link PrimaryStatus#getTermId} to the node whose server accepted writes after it. */
  private final LinkedHashMap<String, String> successorIdsByTermId = new LinkedHashMap<>();

  public Observations(List<Instance> instances) {
    this.instances = instances;
  }

  public List<Instance> getInstances() {
    return instances;
  }

  public void addObservation(Instance instance, Observation observation) {
    lastObservations.put(instance.nodeId(), observation);
    if (observation instanceof Reply reply) {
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
    return successorIdsByTermId.get(primary.getTermId());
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

  private ServerStatus getLastStatus(String nodeId) {
    return Objects.requireNonNull(findLastStatus(nodeId));
  }

  /** This includes the previous server at the successor's own URL, as with a writer endpoint. */
  private void recordReplacedTerms(String successorId, ServerStatus successor) {
    for (Reply reply : lastReplies.values()) {
      PrimaryStatus primary = reply.primary();
      if (primary != null && successor.hasLaterTimeline(primary)) {
        successorIdsByTermId.put(primary.getTermId(), successorId);
      }
    }
    while (successorIdsByTermId.size() > MAX_REPLACED_TERM_COUNT) {
      successorIdsByTermId.pollFirstEntry();
    }
  }
}
