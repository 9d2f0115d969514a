package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Which cache nodes hold each slot, as a function of the membership. A node's index in a slot's
 * preference list is its rank. Rank 0 owns the slot, the first {@link #getCopyCount} ranks keep its
 * values, and the first {@link #getTrackerCount} ranks apply its invalidations. Immutable.
 *
 * <p>If the cache nodes are in several zones, a slot has one copy in each zone. The loss of a zone
 * therefore leaves it a tracker, and each zone's clients have a node in their own zone.
 */
public final class Placement {
  public static final int MAX_PREFERENCE_COUNT = 8;

  /** The rank of a node that does not track the slot. */
  public static final int NO_RANK = -1;

  /** With more zones, each slot has copies in only this many. */
  private static final int MAX_ZONE_COPY_COUNT = 6;

  private static final int MIN_ZONED_TRACKER_COUNT = 4;

  // Construction takes milliseconds, so memberships with the same cache nodes share an instance.
  private static final AtomicReference<@Nullable Placement> LATEST = new AtomicReference<>();

  private final List<Member> cacheNodes;
  private final int copyCount;
  private final boolean zoned;
  private final int[][] preferenceLists;

  private Placement(List<Member> cacheNodes, int copyCount, boolean zoned) {
    this.cacheNodes = cacheNodes;
    this.copyCount = copyCount;
    this.zoned = zoned;
    preferenceLists = SlotAssignment.computePreferenceLists(cacheNodes, copyCount, zoned);
  }

  public static Placement of(Membership membership) {
    List<Member> cacheNodes = membership.getMembers(Role.CACHE);
    List<Location> locations = Membership.listLocations(cacheNodes);
    int zoneCount = (int) locations.stream().distinct().count();
    boolean zoned = zoneCount > 1 && !locations.contains(Location.UNKNOWN);
    int copyCount =
        zoned
            ? Math.min(zoneCount, MAX_ZONE_COPY_COUNT)
            : Math.min(membership.copyCount(), cacheNodes.size());
    Placement latest = LATEST.get();
    if (latest != null
        && latest.copyCount == copyCount
        && latest.cacheNodes.equals(cacheNodes)
        && Membership.listLocations(latest.cacheNodes).equals(locations)) {
      return latest;
    }
    var placement = new Placement(cacheNodes, copyCount, zoned);
    if (!cacheNodes.isEmpty()) {
      LATEST.set(placement);
    }
    return placement;
  }

  public List<Member> getCacheNodes() {
    return cacheNodes;
  }

  /** Returns whether the cache nodes are in several zones. */
  public boolean isZoned() {
    return zoned;
  }

  /** Returns the rank of the slot's copy in the zone of {@code reader}, or {@link #NO_RANK}. */
  public int findLocalRank(int slot, Location reader) {
    for (int rank = 0; zoned && rank < copyCount; rank++) {
      if (reader.containsMember(getNode(slot, rank))) {
        return rank;
      }
    }
    return NO_RANK;
  }

  /** Returns how many ranks keep a slot's values. */
  public int getCopyCount() {
    return copyCount;
  }

  /**
   * Returns how many ranks apply a slot's invalidations. Those beyond the copies keep only fences,
   * so that lagging replicas can fill them once they take over.
   */
  public int getTrackerCount() {
    return Math.min(
        zoned ? Math.max(copyCount, MIN_ZONED_TRACKER_COUNT) : copyCount + 2, getRankCount());
  }

  /** Returns the length of every preference list. */
  public int getRankCount() {
    return preferenceLists[0].length;
  }

  /** Returns the index in {@link #getCacheNodes} of the node with {@code rank}. */
  public int getNodeIndex(int slot, int rank) {
    return preferenceLists[slot][rank];
  }

  public Member getNode(int slot, int rank) {
    return cacheNodes.get(getNodeIndex(slot, rank));
  }

  public Member getOwner(int slot) {
    return getNode(slot, 0);
  }

  /** Returns the nodes that apply the slot's invalidations, in order of rank. */
  public List<Member> listTrackers(int slot) {
    return Arrays.stream(preferenceLists[slot], 0, getTrackerCount())
        .mapToObj(cacheNodes::get)
        .toList();
  }

  /** Returns the node's rank for each slot that it tracks, and {@link #NO_RANK} for the others. */
  public int[] findRanks(String nodeId) {
    int nodeIndex = cacheNodes.stream().map(Member::id).toList().indexOf(nodeId);
    int[] ranks = new int[Key.SLOT_COUNT];
    Arrays.fill(ranks, NO_RANK);
    for (int slot = 0; slot < ranks.length; slot++) {
      for (int rank = 0; rank < getTrackerCount(); rank++) {
        if (preferenceLists[slot][rank] == nodeIndex) {
          ranks[slot] = rank;
        }
      }
    }
    return ranks;
  }

  public SlotSet findOwnedSlots(String nodeId) {
    return findSlots(nodeId, 1);
  }

  /** Returns the slots whose values the node keeps. */
  public SlotSet findStoredSlots(String nodeId) {
    return findSlots(nodeId, copyCount);
  }

  /**
   * Returns the slots of which the node gets every fill. A zone's other copies keep only what the
   * zone reads.
   */
  public SlotSet findCompleteSlots(String nodeId) {
    return zoned ? findOwnedSlots(nodeId) : findStoredSlots(nodeId);
  }

  /** Returns the slots that the node stores and fills from a copy in another zone. */
  public SlotSet findSourcedSlots(String nodeId) {
    int[] ranks = findRanks(nodeId);
    return SlotSet.select(slot -> zoned && ranks[slot] > 0 && ranks[slot] < copyCount);
  }

  /** Returns the slots whose invalidations the node applies. */
  public SlotSet findTrackedSlots(String nodeId) {
    return findSlots(nodeId, getTrackerCount());
  }

  private SlotSet findSlots(String nodeId, int rankCount) {
    int[] ranks = findRanks(nodeId);
    return SlotSet.select(slot -> ranks[slot] != NO_RANK && ranks[slot] < rankCount);
  }
}
