package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SlotAssignment;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.runtime.NodeContext;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Maps keys and roles to peers, following the view. Confined to the event loop. */
public final class Router {

  public static final int NO_RANK = -1;

  private static final int EARLY_RETRIES_PER_SECOND = 10;
  private static final Duration SLOW_PRIMARY_LATENCY = Duration.ofMillis(100);

  // Linked in advance: doing so at the first node failure deoptimizes the read path.
  private static final Predicate<Peer> IS_RESPONSIVE = Peer::isResponsive;
  private static final Predicate<Peer> IS_WORTH_AWAITING = Peer::isWorthAwaiting;
  public static final Predicate<Peer> IS_REACHABLE = Peer::isReachable;

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final LatencyEstimator cacheLatency;
  private final LatencyEstimator replicaLatency;
  private final BatchDelayController batchDelay;
  private final TokenBucket earlyRetries;
  private final PrimaryLocator locator;
  private final HedgeBudget hedgeBudget;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();
  private ClusterView view = ClusterView.EMPTY;
  private SlotAssignment assignment = new SlotAssignment(ClusterView.EMPTY);
  private Peer[][] preferenceLists = new Peer[Key.SLOT_COUNT][];

  // One more than the index in cacheNodes of each slot's owner, or 0 until its list is computed.
  // Unlike the lists, this table stays in the processor's cache.
  private char[] ownerNumbers = new char[Key.SLOT_COUNT];
  private Peer[] cacheNodes = {};
  private List<ReplicaState> replicas = List.of();
  private byte[][] uncachedPrefixes = {};
  private @Nullable Peer primary;

  public Router(NodeContext context, DeadlineQueue deadlines, Duration minHedgeDelay) {
    this.context = context;
    this.deadlines = deadlines;
    this.hedgeBudget = new HedgeBudget(context.getMetrics());
    this.cacheLatency = new LatencyEstimator(minHedgeDelay);
    this.replicaLatency = new LatencyEstimator(minHedgeDelay);
    this.batchDelay = new BatchDelayController(context.getMetrics(), deadlines.clock.readNanos());
    this.earlyRetries = new TokenBucket(context.getClock(), EARLY_RETRIES_PER_SECOND, 2);
    this.locator = new PrimaryLocator(context, ClusterView.EMPTY, this::changePrimary);
  }

  public ClusterView getView() {
    return view;
  }

  public HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }

  public void updateView(ClusterView newView) {
    view = newView;
    assignment = new SlotAssignment(newView);
    preferenceLists = new Peer[Key.SLOT_COUNT][];
    ownerNumbers = new char[Key.SLOT_COUNT];
    cacheNodes = assignment.getCacheNodes().stream().map(this::connectPeer).toArray(Peer[]::new);
    replicas =
        newView.getMembers(Role.REPLICA).stream()
            .map(member -> new ReplicaState(connectPeer(member)))
            .toList();
    uncachedPrefixes =
        newView.uncachedPrefixes().stream()
            .map(prefix -> prefix.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    locator.updateView(newView);

    var members = new HashSet<>(newView.members());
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
    locator.close();
    updateView(ClusterView.EMPTY);
  }

  public boolean isUncached(Key key) {
    for (byte[] prefix : uncachedPrefixes) {
      if (key.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the cache nodes for {@code key}, most preferred first. Must not be modified. */
  public Peer[] getPreferenceList(Key key) {
    return getPreferenceList(key.getSlot());
  }

  public Peer[] getPreferenceList(int slot) {
    if (preferenceLists[slot] == null) {
      int[] indexes = assignment.getPreferenceList(slot);
      Peer[] nodes = new Peer[indexes.length];
      for (int rank = 0; rank < nodes.length; rank++) {
        nodes[rank] = cacheNodes[indexes[rank]];
      }
      preferenceLists[slot] = nodes;
      ownerNumbers[slot] = (char) (nodes.length == 0 ? 0 : indexes[0] + 1);
    }
    return preferenceLists[slot];
  }

  /** Returns the slot's owner if it is certain to be the choice of {@link #selectRank}. */
  public @Nullable Peer findHealthyOwner(int slot) {
    Peer owner = ownerNumbers[slot] == 0 ? null : cacheNodes[ownerNumbers[slot] - 1];
    return owner != null && owner.isWarm() && owner.congestion.getDivertedShare() == 0
        ? owner
        : null;
  }

  /**
   * Returns the rank of the node to ask, or {@link #NO_RANK} if none is likely to answer.
   *
   * @param excludedRanks a bit for each rank that must not be returned
   */
  public int selectRank(Peer[] nodes, int excludedRanks) {
    int rank = findResponsiveCopy(nodes, excludedRanks);
    if (rank != NO_RANK) {
      return avoidCongestion(nodes, rank, excludedRanks);
    }
    // Later nodes are cold, so a brief stall of every copy must not send their load to the
    // database.
    rank = findRank(nodes, view.getTrackingCount(), excludedRanks, IS_WORTH_AWAITING);
    return rank == NO_RANK ? findRank(nodes, nodes.length, excludedRanks, IS_REACHABLE) : rank;
  }

  /** Like {@link #selectRank}, but gives a restarted node its share of first attempts. */
  public int selectReadRank(Key key, Peer[] nodes, int triedRanks) {
    int rank = selectRank(nodes, triedRanks);
    return rank > 0 && triedRanks == 0 && nodes[0].tryAdmitSlowStartRead(key.getSlot()) ? 0 : rank;
  }

  /** Like {@link #selectRank}, among the responsive nodes that keep the slot's values. */
  public int findResponsiveCopy(Peer[] nodes, int excludedRanks) {
    int rank = findRank(nodes, view.copyCount(), excludedRanks, Peer::isWarm);
    return rank == NO_RANK ? findRank(nodes, view.copyCount(), excludedRanks, IS_RESPONSIVE) : rank;
  }

  public LatencyEstimator getReplicaLatency() {
    return replicaLatency;
  }

  public List<ReplicaState> getReplicas() {
    return replicas;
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

  /** Returns {@code rank}, or at random another copy's if that node is less congested. */
  private int avoidCongestion(Peer[] nodes, int rank, int excludedRanks) {
    double share = nodes[rank].congestion.getDivertedShare();
    if (share == 0) {
      return rank;
    }
    int otherRank = findRank(nodes, view.copyCount(), excludedRanks | (1 << rank), Peer::isWarm);
    return otherRank != NO_RANK
            && context.getRandom().nextDouble()
                < share - nodes[otherRank].congestion.getDivertedShare()
        ? otherRank
        : rank;
  }

  private static int findRank(
      Peer[] nodes, int rankCount, int excludedRanks, Predicate<Peer> condition) {
    for (int rank = 0; rank < Math.min(rankCount, nodes.length); rank++) {
      if ((excludedRanks & (1 << rank)) == 0 && condition.test(nodes[rank])) {
        return rank;
      }
    }
    return NO_RANK;
  }

  private void changePrimary(Member member) {
    replacePrimary(
        new Peer(
            context, deadlines, new LatencyEstimator(SLOW_PRIMARY_LATENCY), batchDelay, member));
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
    LatencyEstimator latency = member.role() == Role.CACHE ? cacheLatency : replicaLatency;
    return peers.computeIfAbsent(
        member,
        key ->
            new Peer(context, deadlines, latency, batchDelay, key).allowEarlyRetries(earlyRetries));
  }
}
