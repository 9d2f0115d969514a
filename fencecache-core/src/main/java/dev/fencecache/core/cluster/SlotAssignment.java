package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Computes each slot's preference list by rendezvous hashing with bounded loads: nodes keep and own
 * nearly equal numbers of slots, and a change of the member list moves few copies.
 */
final class SlotAssignment {
  /** A tighter bound on a node's copies would move more of them when a node joins or leaves. */
  private static final double MAX_LOAD_RATIO = 1.03;

  private static final int OWNER_PASS_COUNT = 4;

  private record Copy(int slot, long score) {}

  private final List<Member> cacheNodes;
  private final int copyCount;
  private final int[][] preferenceLists;

  private SlotAssignment(List<Member> cacheNodes, int copyCount) {
    this.cacheNodes = cacheNodes;
    this.copyCount = copyCount;
    preferenceLists =
        new int[Key.SLOT_COUNT][Math.min(Placement.MAX_PREFERENCE_COUNT, cacheNodes.size())];
  }

  /** Returns indexes into {@code cacheNodes} for each slot, most preferred first. */
  static int[][] computePreferenceLists(List<Member> cacheNodes, int copyCount, boolean zoned) {
    var assignment = new SlotAssignment(cacheNodes, copyCount);
    if (!cacheNodes.isEmpty()) {
      var order = new RendezvousOrder(cacheNodes);
      BitSet[] storedSlots =
          zoned ? assignZoneCopies(cacheNodes) : assignCopies(order, cacheNodes.size(), copyCount);
      for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
        assignment.fillPreferenceList(slot, order, storedSlots);
      }
      assignment.balanceOwners();
    }
    return assignment.preferenceLists;
  }

  /** Gives each slot to one node of each zone, whatever the other zones' nodes are. */
  private static BitSet[] assignZoneCopies(List<Member> nodes) {
    var storedSlots = new BitSet[nodes.size()];
    for (Location zone : Membership.listLocations(nodes).stream().distinct().toList()) {
      List<Member> zoneNodes = nodes.stream().filter(zone::containsMember).toList();
      BitSet[] zoneSlots = assignCopies(new RendezvousOrder(zoneNodes), zoneNodes.size(), 1);
      for (int index = 0; index < zoneSlots.length; index++) {
        storedSlots[nodes.indexOf(zoneNodes.get(index))] = zoneSlots[index];
      }
    }
    return storedSlots;
  }

  /**
   * Returns each node's slots by deferred acceptance (Gale and Shapley): a slot asks the nodes in
   * order of score, and a full node rejects its slot with the lowest. The result does not depend on
   * the order of members or requests.
   */
  private static BitSet[] assignCopies(RendezvousOrder order, int nodeCount, int copyCount) {
    int capacity = (int) Math.ceil(MAX_LOAD_RATIO * copyCount * Key.SLOT_COUNT / nodeCount);
    var copies = new ArrayList<PriorityQueue<Copy>>();
    var storedSlots = new BitSet[nodeCount];
    for (int node = 0; node < nodeCount; node++) {
      copies.add(new PriorityQueue<>(Comparator.comparingLong(Copy::score)));
      storedSlots[node] = new BitSet();
    }
    int[] nextRanks = new int[Key.SLOT_COUNT];
    for (int index = 0; index < copyCount * Key.SLOT_COUNT; index++) {
      for (int slot = index / copyCount; nextRanks[slot] < nodeCount; ) {
        int node = order.findNode(slot, nextRanks[slot]++);
        copies.get(node).add(new Copy(slot, order.computeScore(node, slot)));
        storedSlots[node].set(slot);
        if (copies.get(node).size() <= capacity) {
          break;
        }
        slot = copies.get(node).remove().slot();
        storedSlots[node].clear(slot);
      }
    }
    return storedSlots;
  }

  /** Lists the nodes that accepted the slot and then the others, each in order of score. */
  private void fillPreferenceList(int slot, RendezvousOrder order, BitSet[] storedSlots) {
    int[] nodes = preferenceLists[slot];
    int length = 0;
    for (int rank = 0; rank < cacheNodes.size() && length < copyCount; rank++) {
      int node = order.findNode(slot, rank);
      if (storedSlots[node].get(slot)) {
        nodes[length++] = node;
      }
    }
    for (int rank = 0; length < nodes.length; rank++) {
      int node = order.findNode(slot, rank);
      if (!containsNode(nodes, length, node)) {
        nodes[length++] = node;
      }
    }
  }

  private static boolean containsNode(int[] nodes, int length, int node) {
    for (int index = 0; index < length; index++) {
      if (nodes[index] == node) {
        return true;
      }
    }
    return false;
  }

  /** Swaps an owner that has too many slots with another copy, which moves no data. */
  private void balanceOwners() {
    int capacity = (int) Math.ceil(MAX_LOAD_RATIO * Key.SLOT_COUNT / cacheNodes.size());
    int[] ownedCounts = new int[cacheNodes.size()];
    for (int[] nodes : preferenceLists) {
      ownedCounts[nodes[0]]++;
    }
    for (int pass = 0; pass < OWNER_PASS_COUNT; pass++) {
      for (int[] nodes : preferenceLists) {
        for (int rank = 1; rank < copyCount; rank++) {
          int owner = nodes[0];
          if (ownedCounts[owner] > Math.max(capacity, ownedCounts[nodes[rank]] + 1)) {
            nodes[0] = nodes[rank];
            nodes[rank] = owner;
            ownedCounts[owner]--;
            ownedCounts[nodes[0]]++;
          }
        }
      }
    }
  }
}
