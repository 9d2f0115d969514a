package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import java.util.List;

/**
 * What the feed needs of a member list.
 *
 * @param ranks this node's index in each slot's preference list, or -1 if it does not track the
 *     slot
 */
record FeedLayout(List<Member> nodes, int[] ranks, int copyCount, int storedSlotCount) {

  static FeedLayout of(Placement placement, String nodeId) {
    return new FeedLayout(
        placement.getCacheNodes(),
        placement.findRanks(nodeId),
        placement.getCopyCount(),
        placement.findStoredSlots(nodeId).size());
  }
}
