package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.link.FeedTree;
import java.util.List;
import java.util.Optional;

/**
 * What the feed needs of a member list.
 *
 * @param ranks this node's index in each slot's preference list, or -1 if it does not track the
 *     slot
 * @param sources the nodes from which this one takes the whole feed; none if it is a root
 * @param depth in the {@link FeedTree}
 */
record FeedLayout(
    Placement placement,
    int[] ranks,
    SlotSet completeSlots,
    String zone,
    List<Member> sources,
    int depth) {

  static FeedLayout of(Placement placement, String nodeId) {
    var tree = new FeedTree(placement.getCacheNodes());
    Optional<Member> node =
        placement.getCacheNodes().stream().filter(member -> member.id().equals(nodeId)).findFirst();
    return new FeedLayout(
        placement,
        placement.findRanks(nodeId),
        placement.findCompleteSlots(nodeId),
        node.map(member -> member.location().zone()).orElse(""),
        node.map(tree::listSources).orElse(List.of()),
        node.map(tree::computeDepth).orElse(0));
  }
}
