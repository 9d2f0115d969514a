package dev.fencecache.server.stream;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** Sends the records that this node has read to the other nodes that track their slots. */
public final class RecordSharer {

  private final NodeContext context;
  private final OneWayLinks links;
  private Placement placement;

  public RecordSharer(NodeContext context, Membership membership) {
    this.context = context;
    links = new OneWayLinks(context);
    placement = Placement.of(membership);
  }

  public void updateMembership(Membership membership) {
    placement = Placement.of(membership);
    closeLinks();
  }

  /** A node that misses the message reads the records itself. */
  public void shareRecords(long historyId, List<SlotRecords> results) {
    var resultsByNode = new LinkedHashMap<Member, List<SlotRecords>>();
    for (SlotRecords result : results) {
      for (Member node : placement.listTrackers(result.getSlot())) {
        if (!node.id().equals(context.getNodeId())) {
          resultsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(result);
        }
      }
    }
    resultsByNode.forEach(
        (node, nodeResults) ->
            links.sendMessage(node, new CacheMessage.SharedRecords(historyId, nodeResults)));
  }

  public void closeLinks() {
    links.closeLinks();
  }
}
