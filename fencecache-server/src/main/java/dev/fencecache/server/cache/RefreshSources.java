package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the origin of each refresh: a replica of this zone, another replica, or the primary if
 * every replica has failed recently. An origin gets one call at a time. Confined to the event loop.
 */
final class RefreshSources {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(5).toNanos();

  private final NodeContext context;
  private final PrimaryLocator locator;
  private final Set<Member> busyOrigins = new HashSet<>();
  private final Map<Member, Backoff> backoffs = new HashMap<>();
  // The positions of the replicas whose latest call has succeeded or was refused temporarily.
  private final Map<Member, Long> positions = new LinkedHashMap<>();
  private List<List<Member>> replicaTiers = List.of(List.of());
  private @Nullable Backoff primaryBackoff;

  /** A replica that has reached at least {@code position}. */
  record ReplicaPosition(Member replica, long position) {}

  private record Backoff(long startNanos, long durationNanos) {}

  RefreshSources(NodeContext context, PrimaryLocator locator) {
    this.context = context;
    this.locator = locator;
  }

  void updateMembership(Membership membership) {
    List<Member> replicas = membership.getMembers(Role.REPLICA);
    Location location =
        membership.findMember(context.getNodeId()).map(Member::location).orElse(Location.UNKNOWN);
    replicaTiers = List.of(replicas.stream().filter(location::containsMember).toList(), replicas);
    backoffs.keySet().retainAll(membership.members());
    positions.keySet().retainAll(replicas);
  }

  boolean isReplica(Member origin) {
    return replicaTiers.getLast().contains(origin);
  }

  /** Ignores an {@code origin} that is no replica. */
  void recordPosition(Member origin, long position) {
    if (isReplica(origin)) {
      positions.put(origin, position);
    }
  }

  /** Returns whether a replica that replied with {@code error} can serve the same call later. */
  static boolean isTemporaryRefusal(RequestError error) {
    return error.code() == ErrorCode.BEHIND || error.code() == ErrorCode.OVERLOADED;
  }

  void recordError(Member origin, RequestError error) {
    LogPosition position = error.sourcePosition();
    if (!isTemporaryRefusal(error)) {
      positions.remove(origin);
    } else if (position != null) {
      recordPosition(origin, position.position());
    }
  }

  /** Records that the primary has failed a refresh, or could not keep up with them. */
  void recordBusyPrimary() {
    primaryBackoff = new Backoff(context.getClock().readNanos(), MAX_BACKOFF_NANOS);
  }

  boolean isPrimaryBusy() {
    return isActive(primaryBackoff);
  }

  boolean hasAnsweringReplica() {
    return !positions.isEmpty();
  }

  /** Returns the replica with the highest known position, or null if no replica answers. */
  @Nullable ReplicaPosition findLeadingReplica() {
    return positions.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(entry -> new ReplicaPosition(entry.getKey(), entry.getValue()))
        .orElse(null);
  }

  /** Returns the origin for a call, or null if the preferred ones all have a call in progress. */
  @Nullable Member acquireOrigin() {
    for (List<Member> tier : replicaTiers) {
      List<Member> usable =
          tier.stream().filter(replica -> !isActive(backoffs.get(replica))).toList();
      if (!usable.isEmpty()) {
        return acquireIdleOrigin(usable);
      }
    }
    Member primary = locator.getPrimary();
    return primary == null ? null : acquireIdleOrigin(List.of(primary));
  }

  /** Ends the call. Each consecutive failure doubles the time for which a replica is avoided. */
  void releaseOrigin(Member origin, boolean failed) {
    busyOrigins.remove(origin);
    Backoff previous = backoffs.remove(origin);
    if (failed) {
      long durationNanos =
          previous == null
              ? MIN_BACKOFF_NANOS
              : Math.min(MAX_BACKOFF_NANOS, 2 * previous.durationNanos());
      backoffs.put(origin, new Backoff(context.getClock().readNanos(), durationNanos));
    }
  }

  private @Nullable Member acquireIdleOrigin(List<Member> origins) {
    List<Member> idle = origins.stream().filter(origin -> !busyOrigins.contains(origin)).toList();
    if (idle.isEmpty()) {
      return null;
    }
    Member origin = idle.get(context.getRandom().nextInt(idle.size()));
    busyOrigins.add(origin);
    return origin;
  }

  private boolean isActive(@Nullable Backoff backoff) {
    return backoff != null
        && context.getClock().readNanos() - backoff.startNanos() < backoff.durationNanos();
  }
}
