package dev.fencecache.server.stream;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends the records that this node has read to the other nodes that track their slots. */
public final class RecordSharer {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private final NodeContext context;
  private final Map<Member, PeerLink> links = new LinkedHashMap<>();
  private Placement placement;
  private @Nullable Timer idleTimer;

  public RecordSharer(NodeContext context, Membership membership) {
    this.context = context;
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
            sendMessage(node, new CacheMessage.SharedRecords(historyId, nodeResults)));
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    idleTimer = context.schedule(IDLE_TIMEOUT_NANOS, this::closeLinks);
  }

  public void closeLinks() {
    links.values().forEach(PeerLink::close);
    links.clear();
  }

  private void sendMessage(Member node, CacheMessage message) {
    boolean connecting = !links.containsKey(node);
    PeerLink link = links.computeIfAbsent(node, _ -> new PeerLink(context, node, (_, _) -> {}));
    if (connecting || link.isWritable()) {
      link.send(message);
    }
  }
}
