package dev.fencecache.server.cache.feed;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.link.FeedLink;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the segments of all other cache nodes. The N nodes form about √N groups. A node
 * subscribes to each member of its own group, and to one member of each other group for all that
 * this member has from its group. Every node so has 2√N links and an equal share of the traffic.
 */
final class FeedExchange {

  /** The node that collects. */
  interface Listener {
    Subscribe createRequest(Scope scope, int replayTickCount);

    /** Receives a segment, with the smallest scope of this node that includes it. */
    void onSegment(Scope scope, Segment segment);
  }

  /** The nodes that can serve one link, the preferred one first. */
  private record Sources(Scope scope, List<Member> members) {}

  private final NodeContext context;
  private final long historyId;
  private final Listener listener;
  private Map<Sources, FeedLink> links = new LinkedHashMap<>();

  FeedExchange(NodeContext context, long historyId, Listener listener) {
    this.context = context;
    this.historyId = historyId;
    this.listener = listener;
  }

  void setNodes(List<Member> nodes) {
    Map<Sources, FeedLink> previousLinks = links;
    boolean resuming = !previousLinks.isEmpty();
    links = new LinkedHashMap<>();
    for (Sources sources : listSources(nodes)) {
      FeedLink link = previousLinks.remove(sources);
      links.put(
          sources,
          link != null
              ? link
              : new FeedLink(context, historyId, new LinkListener(sources), resuming));
    }
    previousLinks.values().forEach(FeedLink::close);
  }

  void handleTick() {
    links.values().forEach(FeedLink::handleTick);
  }

  void close() {
    setNodes(List.of());
  }

  private List<Sources> listSources(List<Member> nodes) {
    int ownIndex = nodes.stream().map(Member::id).toList().indexOf(context.getNodeId());
    var result = new ArrayList<Sources>();
    int groupCount = ownIndex < 0 ? 0 : (int) Math.sqrt(nodes.size());
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      var group = new ArrayList<Member>();
      for (int index = groupIndex; index < nodes.size(); index += groupCount) {
        group.add(nodes.get(index));
      }
      if (group.remove(nodes.get(ownIndex))) {
        group.forEach(member -> result.add(new Sources(Scope.NODE, List.of(member))));
      } else {
        Collections.rotate(group, -(ownIndex / groupCount));
        result.add(new Sources(Scope.GROUP, group));
      }
    }
    return result;
  }

  private final class LinkListener implements FeedLink.Listener {
    private final Sources sources;
    private boolean attempted;

    LinkListener(Sources sources) {
      this.sources = sources;
    }

    @Override
    public List<Member> listSources() {
      var members = new ArrayList<>(sources.members());
      if (attempted) {
        Collections.shuffle(members, context.getRandom());
      }
      attempted = true;
      return members;
    }

    @Override
    public Subscribe createRequest(int replayTickCount) {
      return listener.createRequest(sources.scope(), replayTickCount);
    }

    @Override
    public boolean onFrame(Frame frame) {
      Scope scope = sources.scope() == Scope.NODE ? Scope.GROUP : Scope.CLUSTER;
      frame.segments().forEach(segment -> listener.onSegment(scope, segment));
      return true;
    }
  }
}
