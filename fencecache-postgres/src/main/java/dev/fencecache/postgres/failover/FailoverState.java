package dev.fencecache.postgres.failover;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What an origin has read from servers that may be unreachable when a failover needs it.
 *
 * @param exclusionsByInstance each server's last answer, by node id and URL
 * @param endpointStartTime the {@link ServerStatus#startTime} of the writer endpoint's last primary
 * @param endpointTimeline the timeline of that primary
 * @param replacedStartTimes those of the endpoint's primaries that a promoted server has replaced
 * @param acknowledged covers each commit that this origin has acknowledged
 * @param replayed the highest position that this origin's own server has shown as a standby
 * @param candidatesByInstance each server's last {@link CandidateSnapshot}, by node id and URL
 */
public record FailoverState(
    Map<String, ExclusionSnapshot> exclusionsByInstance,
    String endpointStartTime,
    long endpointTimeline,
    Set<String> replacedStartTimes,
    Watermark acknowledged,
    Watermark replayed,
    Map<String, String> candidatesByInstance) {
  public static final FailoverState EMPTY =
      new FailoverState(Map.of(), "", 0, Set.of(), Watermark.NONE, Watermark.NONE, Map.of());

  /** Keeps the state across restarts of the origin. Thread-safe. */
  public interface Store {
    FailoverState getState();

    /** Does not block. */
    void saveState(FailoverState state);
  }

  public FailoverState {
    exclusionsByInstance = Map.copyOf(exclusionsByInstance);
    Objects.requireNonNull(endpointStartTime, "endpoint_start_time");
    replacedStartTimes = Set.copyOf(replacedStartTimes);
    Objects.requireNonNull(acknowledged, "acknowledged");
    Objects.requireNonNull(replayed, "replayed");
    candidatesByInstance = Map.copyOf(Objects.requireNonNullElse(candidatesByInstance, Map.of()));
  }

  FailoverState withExclusions(String instanceKey, ExclusionSnapshot snapshot) {
    var snapshots = new HashMap<>(exclusionsByInstance);
    snapshots.put(instanceKey, snapshot);
    return new FailoverState(
        snapshots,
        endpointStartTime,
        endpointTimeline,
        replacedStartTimes,
        acknowledged,
        replayed,
        candidatesByInstance);
  }

  FailoverState withCandidates(String instanceKey, String snapshot) {
    var snapshots = new HashMap<>(candidatesByInstance);
    snapshots.put(instanceKey, snapshot);
    return new FailoverState(
        exclusionsByInstance,
        endpointStartTime,
        endpointTimeline,
        replacedStartTimes,
        acknowledged,
        replayed,
        snapshots);
  }

  FailoverState withWatermarks(Watermark newAcknowledged, Watermark newReplayed) {
    return new FailoverState(
        exclusionsByInstance,
        endpointStartTime,
        endpointTimeline,
        replacedStartTimes,
        newAcknowledged,
        newReplayed,
        candidatesByInstance);
  }

  FailoverState withEndpointPrimary(WalPosition position) {
    var startTimes = new HashSet<>(replacedStartTimes);
    if (endpointTimeline != 0 && position.timeline() > endpointTimeline) {
      startTimes.add(endpointStartTime);
    }
    return new FailoverState(
        exclusionsByInstance,
        position.startTime(),
        position.timeline(),
        startTimes,
        acknowledged,
        replayed,
        candidatesByInstance);
  }
}
