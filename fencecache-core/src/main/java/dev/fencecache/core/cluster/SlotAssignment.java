package dev.fencecache.core.cluster;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Each slot's preference list of cache nodes, as a function of the membership. It is rendezvous
 * hashing with bounded loads: nodes keep and own nearly equal numbers of slots, and a change of the
 * member list moves few copies. Immutable; construction takes milliseconds.
 */
public final class SlotAssignment {
  public static final int MAX_PREFERENCE_COUNT = 8;

  /** A tighter bound on a node's copies would move more of them when a node joins or leaves. */
  private static final double MAX_LOAD_RATIO = 1.03;

  private static final int OWNER_PASS_COUNT = 4;

  private record Copy(int slot, long score) {}

  // Memberships with the same cache nodes share one table.
  private static final AtomicReference<@Nullable SlotAssignment> LATEST = new AtomicReference<>();

  private final List<Member> cacheNodes;
  private final int copyCount;
  private final int[][] preferenceLists;

  public SlotAssignment(Membership membership) {
    cacheNodes = membership.getMembers(Role.CACHE);
    copyCount = Math.min(membership.copyCount(), cacheNodes.size());
    SlotAssignment previous = LATEST.get();
    if (previous != null
        && previous.copyCount == copyCount
        && previous.cacheNodes.equals(cacheNodes)) {
      preferenceLists = previous.preferenceLists;
      return;
    }
    preferenceLists = new int[Key.SLOT_COUNT][Math.min(MAX_PREFERENCE_COUNT, cacheNodes.size())];
    if (!cacheNodes.isEmpty()) {

      var order = new RendezvousOrder(cacheNodes);
      BitSet[] storedSlots = assignCopies(order);
      for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
        fillPreferenceList(slot, order, storedSlots);
      }
      balanceOwners();
      LATEST.set(this);
    }
  }

  public List<Member> getCacheNodes() {
    return cacheNodes;
  }

  /**
   * Returns indexes into {@link #getCacheNodes}, most preferred first. The array must not be
   * modified.
   */
  public int[] getPreferenceList(int slot) {
    return preferenceLists[slot];
  }

  /** Returns the slots that have {@code nodeId} among their first {@code rankCount} nodes. */
  public SlotSet findSlots(String nodeId, int rankCount) {
    int nodeIndex = cacheNodes.stream().map(Member::id).toList().indexOf(nodeId);
    return SlotSet.select(
        slot -> {
          int[] nodes = preferenceLists[slot];
          for (int rank = 0; rank < Math.min(rankCount, nodes.length); rank++) {
            if (nodes[rank] == nodeIndex) {
              return true;
            }
          }
          return false;
        });
  }

  /**
   * Returns each node's slots by deferred acceptance (Gale and Shapley): a slot asks the nodes in
   * order of score, and a full node rejects its slot with the lowest. The result does not depend on
   * the order of members or requests.
   */
  private BitSet[] assignCopies(RendezvousOrder order) {
    int nodeCount = cacheNodes.size();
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
      if (!storedSlots[node].get(slot)) {
        nodes[length++] = node;
      }
    }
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
