package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps keys and roles to peers, following the membership. Confined to the event loop. */
public final class Router {

  public static final int NO_RANK = -1;

  private static final Duration SLOW_PRIMARY_LATENCY = Duration.ofMillis(100);

  private static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  // Added to a peer's cost. The first keeps a key's readers on one lease. The second exceeds the
  // cost of a brief stall, because a node without values must read the database.
  private static final double OTHER_COPY_COST = 1;
  private static final double FENCES_ONLY_COST = 5;
  private static final double UNTRACKED_COST = 50;
  // A miss there is filled from an earlier rank anyway, and the value then crosses zones twice
  // more.
  private static final double THIRD_ZONE_COST = 2.5;

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final HedgeDelay cacheHedgeDelay;
  private final HedgeDelay replicaHedgeDelay;
  private final LatencyBaseline cacheBaseline;
  private final LatencyBaseline replicaBaseline;
  private final Reconnector reconnector;
  private final PrimaryLocator locator;
  private final Timer clockSampleTimer;
  private final HedgeBudget hedgeBudget;
  private final ReadBatcher batcher;
  private final ZoneFilters zoneFilters;
  private final PendingReads pendingReads;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();
  private final Location configuredLocation;
  private Location location;
  private volatile @Nullable String zoneWarning;
  private Membership membership = Membership.EMPTY;
  private Placement placement = Placement.of(Membership.EMPTY);
  private Peer[][] preferenceLists = new Peer[Key.SLOT_COUNT][];

  private Peer[] cacheNodes = {};
  private List<ReplicaState> replicas = List.of();
  private volatile byte[][] uncachedPrefixes = {};
  private @Nullable Peer primary;

  /** The replica whose PostgreSQL server was last seen as the primary. */
  private @Nullable Member promotedReplica;

  public Router(
      NodeContext context,
      DeadlineQueue deadlines,
      Duration minHedgeDelay,
      Location configuredLocation,
      PendingReads pendingReads) {
    this.pendingReads = pendingReads;
    this.configuredLocation = configuredLocation;
    this.location = configuredLocation;
    this.context = context;
    this.deadlines = deadlines;
    this.hedgeBudget = new HedgeBudget(context.getMetrics());
    this.cacheHedgeDelay = new HedgeDelay(minHedgeDelay);
    this.replicaHedgeDelay = new HedgeDelay(minHedgeDelay);
    this.cacheBaseline = new LatencyBaseline(context.getClock(), minHedgeDelay);
    this.replicaBaseline = new LatencyBaseline(context.getClock(), minHedgeDelay);

    this.batcher = new ReadBatcher(context, deadlines);
    this.zoneFilters = new ZoneFilters(context, this);
    this.reconnector = new Reconnector(context);
    this.locator = new PrimaryLocator(context, Membership.EMPTY, this::changePrimary);
    this.clockSampleTimer =
        context.scheduleRepeating(Peer.CLOCK_SAMPLE_INTERVAL.toNanos(), this::samplePrimaryClock);
  }

  public Membership getMembership() {
    return membership;
  }

  Placement getPlacement() {
    return placement;
  }

  /** Returns where this client runs, by the member list or else by its settings. */
  public Location getLocation() {
    return location;
  }

  /**
   * Returns a warning if the cluster has zones and this client's is not one of them. Thread-safe.
   */
  public @Nullable String getZoneWarning() {
    return zoneWarning;
  }

  public HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }

  public ReadBatcher getBatcher() {
    return batcher;
  }

  public void updateMembership(Membership newMembership) {
    membership = newMembership;
    location = newMembership.findLocation(context.getNodeId(), configuredLocation);
    placement = Placement.of(newMembership);
    preferenceLists = new Peer[Key.SLOT_COUNT][];

    cacheNodes = placement.getCacheNodes().stream().map(this::connectPeer).toArray(Peer[]::new);
    batcher.setNodes(cacheNodes);
    zoneFilters.setNodeCount(
        placement.isZoned() ? (int) Arrays.stream(cacheNodes).filter(Peer::isLocal).count() : 0);
    zoneWarning = describeMissingZone();
    cacheBaseline.setPeers(List.of(cacheNodes));
    updateReplicas();
    locator.updateMembership(newMembership);
    reconnector.updateMembership(newMembership);

    var members = new HashSet<>(newMembership.members());
    if (primary == null || !members.contains(primary.member)) {
      replacePrimary(null);
      locator.searchPrimary();
    }
    List<Peer> removed =
        peers.values().stream().filter(peer -> !members.contains(peer.member)).toList();
    peers.keySet().retainAll(members);
    removed.forEach(Peer::close);
  }

  public void close() {
    clockSampleTimer.cancel();
    locator.close();
    updateMembership(Membership.EMPTY);
  }

  /** Returns whether {@code prefixes} differs from the previous ones. */
  public boolean updateUncachedPrefixes(List<String> prefixes) {
    byte[][] previous = uncachedPrefixes;
    uncachedPrefixes =
        prefixes.stream()
            .map(prefix -> prefix.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    return !Arrays.deepEquals(previous, uncachedPrefixes);
  }

  /** Thread-safe. */
  public boolean isUncached(Key key) {
    for (byte[] prefix : uncachedPrefixes) {
      if (ReadPolicy.matchesPrefix(key.getBytes(), prefix)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the cache nodes for {@code key} in order of rank, except that the copy in this client's
   * zone comes first. This package calls an index in this list a rank too. Must not be modified.
   */
  public Peer[] getPreferenceList(Key key) {
    return getPreferenceList(key.getSlot());
  }

  public Peer[] getPreferenceList(int slot) {
    if (preferenceLists[slot] == null) {
      Peer[] nodes = new Peer[placement.getRankCount()];
      for (int rank = 0; rank < nodes.length; rank++) {
        nodes[rank] = getNode(slot, rank);
      }
      int localRank = placement.findLocalRank(slot, location);
      if (localRank > 0) {
        System.arraycopy(nodes, 0, nodes, 1, localRank);
        nodes[0] = getNode(slot, localRank);
      }
      preferenceLists[slot] = nodes;
    }
    return preferenceLists[slot];
  }

  /** Returns the node with {@code rank} in the placement, or null if the slot has no such rank. */
  public @Nullable Peer findNode(int slot, int rank) {
    return rank < placement.getRankCount() ? getNode(slot, rank) : null;
  }

  private Peer getNode(int slot, int rank) {
    return cacheNodes[placement.getNodeIndex(slot, rank)];
  }

  /**
   * Returns how many nodes at the head of the preference list get this client's commits and fills.
   * The copies in other zones than the client's and the owner's keep only what their zone reads.
   */
  int countUpdatedCopies(int slot) {
    if (!placement.isZoned()) {
      return placement.getCopyCount();
    }
    return placement.findLocalRank(slot, location) == 0 ? 1 : 2;
  }

  /**
   * Returns the copy that a lease of {@code node} is filled from, or null for the database. With
   * zones, it is the first responsive copy that precedes {@code node} in the placement, so a write
   * costs one read of the database and not one for each zone.
   */
  public @Nullable Peer findFillSource(Key key, Peer node) {
    int slot = key.getSlot();
    for (int rank = 0; placement.isZoned() && rank < placement.getCopyCount(); rank++) {
      Peer source = getNode(slot, rank);
      if (source.equals(node)) {
        break;
      }
      if (source.isResponsive() && !source.mayLackDeletes()) {
        return source;
      }
      source.checkHealth();
    }
    return null;
  }

  /**
   * Returns the rank of the fill source of this zone's copy if that lacks {@code key}, and
   * otherwise 0. The caller must offer the source's answer to the copy.
   */
  public int skipEmptyCopy(Key key) {
    Peer[] nodes = getPreferenceList(key);
    Peer source = isSourcedCopy(key, nodes[0]) ? findFillSource(key, nodes[0]) : null;
    return source != null && zoneFilters.takePredictedMiss(key, nodes[0])
        ? Arrays.asList(nodes).indexOf(source)
        : 0;
  }

  /** Records that {@code node} has granted a lease on {@code key}. */
  public void recordMiss(Key key, Peer node) {
    if (isSourcedCopy(key, node)) {
      zoneFilters.recordMiss(key, node);
    }
  }

  private boolean isSourcedCopy(Key key, Peer node) {
    return placement.isZoned()
        && node.isLocal()
        && getPreferenceList(key)[0].equals(node)
        && !getNode(key.getSlot(), 0).equals(node);
  }

  /**
   * Returns a later copy than {@code node} that may have the key, or null. It is for a node that
   * stands in for the owner, and so lacks the rows that only the other zones have read.
   */
  public @Nullable Peer findLaterCopy(Key key, Peer node) {
    int slot = key.getSlot();
    if (!placement.isZoned() || getNode(slot, 0).equals(node)) {
      return null;
    }
    for (int rank = placement.getCopyCount() - 1;
        rank > 0 && !getNode(slot, rank).equals(node);
        rank--) {
      if (getNode(slot, rank).isResponsive() && !getNode(slot, rank).mayLackDeletes()) {
        return getNode(slot, rank);
      }
    }
    return null;
  }

  /**
   * Returns the rank of the cache node with the lowest cost, or {@link #NO_RANK} if none is likely
   * to answer. The nodes that it passes over are checked.
   *
   * @param excludedRanks a bit for each rank that must not be returned
   */
  public int selectRank(Key key, int excludedRanks) {
    Peer[] nodes = getPreferenceList(key);
    int bestRank = NO_RANK;
    double bestCost = Double.POSITIVE_INFINITY;
    // No peer costs less than 1, so a healthy owner ends the search.
    for (int rank = 0; rank < nodes.length && computeRankCost(rank) + 1 < bestCost; rank++) {
      // A node without values would spend its scarce capacity on a lease and a fill.
      if ((excludedRanks & (1 << rank)) == 0
          && !(rank >= placement.getCopyCount()
              && nodes[rank].isBacklogged()
              && bestRank != NO_RANK)) {
        double cost =
            computeRankCost(rank)
                + nodes[rank].computeCost(
                    key, rank == 0 && placement.isZoned() && nodes[0].isLocal());
        if (cost < bestCost) {
          bestCost = cost;
          bestRank = rank;
        }
      }
    }
    for (int rank = 0; rank < (bestRank == NO_RANK ? nodes.length : bestRank); rank++) {
      if ((excludedRanks & (1 << rank)) == 0) {
        nodes[rank].checkHealth();
      }
    }
    return bestRank;
  }

  /**
   * Returns the rank of a responsive node that keeps the slot's values, has all deletes and would
   * get a read at once, or {@link #NO_RANK}.
   */
  public int findResponsiveCopy(Peer[] nodes, int excludedRanks) {
    for (int rank = 0; rank < placement.getCopyCount(); rank++) {
      if ((excludedRanks & (1 << rank)) == 0
          && nodes[rank].isResponsive()
          && !nodes[rank].isWindowFull()
          && !nodes[rank].mayLackDeletes()) {
        return rank;
      }
    }
    return NO_RANK;
  }

  /** Returns the cache nodes in the order of the member list. */
  public List<Peer> listCacheNodes() {
    return List.of(cacheNodes);
  }

  public HedgeDelay getReplicaHedgeDelay() {
    return replicaHedgeDelay;
  }

  public List<ReplicaState> getReplicas() {
    return replicas;
  }

  public boolean isReplicaLikelyToMeet(long floor, long nowNanos) {
    return replicas.stream()
        .anyMatch(replica -> replica.peer.isAvailable() && replica.isLikelyToMeet(floor, nowNanos));
  }

  /** Returns whether the primary has refused a read for lack of capacity in the last second. */
  public boolean isPrimaryOverloaded(long nowNanos) {
    return primary != null && primary.isInBackoff(nowNanos - OVERLOAD_MEMORY_NANOS);
  }

  /** Returns the primary if it is known and connected. Otherwise starts a search for it. */
  public @Nullable Peer findPrimary() {
    if (primary != null && primary.isConnected()) {
      return primary;
    }
    locator.searchPrimary();
    return null;
  }

  public void reportSlowPrimary() {
    locator.searchPrimary();
  }

  public void reportPrimaryError(RequestError error) {
    locator.reportError(error);
  }

  private @Nullable String describeMissingZone() {
    if (!placement.isZoned()
        || !location.isKnown()
        || Arrays.stream(cacheNodes).anyMatch(Peer::isLocal)) {
      return null;
    }
    return "zone=%s has no cache node, so reads go to zones=%s"
        .formatted(
            location.zone(),
            placement.getCacheNodes().stream()
                .map(node -> node.location().zone())
                .distinct()
                .toList());
  }

  private double computeRankCost(int rank) {
    int copyCount = placement.getCopyCount();
    if (placement.isZoned() && rank > 1 && rank < copyCount) {
      return THIRD_ZONE_COST;
    }
    if (rank < copyCount) {
      return Math.min(rank, 1) * OTHER_COPY_COST;
    }
    return (rank < placement.getTrackerCount() ? FENCES_ONLY_COST : UNTRACKED_COST)
        + (rank - copyCount) * OTHER_COPY_COST / 2;
  }

  private void samplePrimaryClock() {
    if (primary != null && primary.isConnected()) {
      primary.requestStatus();
    }
  }

  /**
   * After a failover of PostgreSQL, the first server is a standby once it has returned. Its origin,
   * the first of the primary group, then takes the reads of the promoted replica.
   */
  private void updateReplicas() {
    List<Member> group = membership.getMembers(Role.PRIMARY_GROUP);
    replicas =
        membership.getMembers(Role.REPLICA).stream()
            .map(
                member ->
                    member.equals(promotedReplica) && !group.isEmpty() ? group.get(0) : member)
            .map(member -> new ReplicaState(connectPeer(member)))
            .toList();
    replicaBaseline.setPeers(replicas.stream().map(replica -> replica.peer).toList());
  }

  private void changePrimary(Member member) {
    // The fallback origin, which is second in its group, can serve any server.
    if (member.role() == Role.REPLICA
        || (promotedReplica != null
            && membership.getMembers(Role.PRIMARY_GROUP).indexOf(member) == 0)) {
      promotedReplica = member.role() == Role.REPLICA ? member : null;
      updateReplicas();
    }
    replacePrimary(
        new Peer(
            context,
            deadlines,
            new HedgeDelay(SLOW_PRIMARY_LATENCY),
            new LatencyBaseline(context.getClock(), SLOW_PRIMARY_LATENCY),
            reconnector,
            pendingReads,
            member));
  }

  /** Closes the previous primary's connection, which makes its callers retry. */
  private void replacePrimary(@Nullable Peer newPrimary) {
    Peer previous = primary;
    primary = newPrimary;
    if (previous != null) {
      previous.close();
    }
  }

  private Peer connectPeer(Member member) {
    HedgeDelay hedgeDelay = member.role() == Role.CACHE ? cacheHedgeDelay : replicaHedgeDelay;
    LatencyBaseline baseline = member.role() == Role.CACHE ? cacheBaseline : replicaBaseline;
    Peer peer =
        peers.computeIfAbsent(
            member,
            key ->
                new Peer(context, deadlines, hedgeDelay, baseline, reconnector, pendingReads, key));
    peer.setLocal(location.containsMember(member));
    return peer;
  }
}
