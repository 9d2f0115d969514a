package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.SlotAssignment;
import dev.fencecache.core.data.Key;
import java.util.Arrays;
import java.util.List;

/**
 * What the feed needs of a member list.
 *
 * @param ranks this node's index in each slot's preference list, or -1 if it does not track the
 *     slot
 */
record FeedLayout(List<Member> nodes, int[] ranks, int copyCount, int storedSlotCount) {

  static FeedLayout of(Membership membership, SlotAssignment assignment, String nodeId) {
    int[] ranks = new int[Key.SLOT_COUNT];
    Arrays.fill(ranks, -1);
    for (int rank = membership.getTrackingCount() - 1; rank >= 0; rank--) {
      for (int slot : assignment.findSlots(nodeId, rank + 1).toArray()) {
        ranks[slot] = rank;
      }
    }
    return new FeedLayout(
        assignment.getCacheNodes(),
        ranks,
        membership.copyCount(),
        assignment.findSlots(nodeId, membership.copyCount()).size());
  }
}
