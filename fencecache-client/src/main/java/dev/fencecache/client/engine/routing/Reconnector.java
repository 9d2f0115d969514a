package dev.fencecache.client.engine.routing;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to reconnect to cache nodes. Relays announce each node that starts, so retries only
 * cover a lost announcement or a healed network, and their total rate does not grow with the number
 * of nodes that are down. Confined to the event loop.
 */
final class Reconnector implements ConnectionHandler {
  private static final long BACKOFF_PER_NODE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(16).toNanos();

  /** Renewing the request also makes a connection to a replaced host fail. */
  private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeContext context;
  private final Map<Member, PeerLink> relayLinks = new LinkedHashMap<>();

  // By node id, the links that are down and have not been announced since their last attempt.
  private final Map<String, PeerLink> downLinks = new LinkedHashMap<>();
  private final Set<String> openNodeIds = new HashSet<>();
  private @Nullable Timer renewalTimer;
  private long burstStartNanos;
  private int burstLinkCount;

  Reconnector(NodeContext context) {
    this.context = context;
  }

  /** An empty membership closes all connections. */
  void updateMembership(Membership membership) {
    downLinks.values().removeIf(link -> !membership.members().contains(link.getMember()));
    openNodeIds.removeIf(id -> membership.findMember(id).isEmpty());
    List<Member> relays = membership.getMembers(Role.RELAY);
    relayLinks.values().stream()
        .filter(link -> !relays.contains(link.getMember()))
        .forEach(PeerLink::close);
    relayLinks.keySet().retainAll(relays);
    relays.forEach(
        relay -> relayLinks.computeIfAbsent(relay, key -> new PeerLink(context, key, this)));
    if (renewalTimer != null) {
      renewalTimer.cancel();
    }
    renewalTimer =
        relays.isEmpty()
            ? null
            : context.scheduleRepeating(RENEWAL_INTERVAL_NANOS, this::renewRequests);
  }

  void recordClose(PeerLink link) {
    if (link.getMember().role() != Role.CACHE) {
      return;
    }
    context.getMetrics().getCounter("cache_connection_failures_total").increment();
    downLinks.put(link.getMember().id(), link);
    link.setMaxBackoff(Math.min(MAX_BACKOFF_NANOS, BACKOFF_PER_NODE_NANOS * downLinks.size()));
    if (openNodeIds.remove(link.getMember().id())) {
      spreadFirstRetry(link);
    }
  }

  /** Links that fail together would otherwise all make their first, short retries together. */
  private void spreadFirstRetry(PeerLink link) {
    long nowNanos = context.getClock().readNanos();
    if (burstLinkCount == 0 || nowNanos - burstStartNanos > BACKOFF_PER_NODE_NANOS) {
      burstStartNanos = nowNanos;
      burstLinkCount = 0;
    }
    if (++burstLinkCount > 1) {
      link.restartBackoff(Math.min(MAX_BACKOFF_NANOS, BACKOFF_PER_NODE_NANOS * burstLinkCount));
    }
  }

  /** A node that returns unannounced suggests that others have too. */
  void recordOpen(PeerLink link) {
    openNodeIds.add(link.getMember().id());
    if (downLinks.remove(link.getMember().id(), link)) {
      shortenBackoffs();
    }
  }

  /** Announcements can have been missed while the relay was disconnected. */
  @Override
  public void onOpen(Connection connection) {
    connection.send(new ControlMessage.WatchStarts());
    shortenBackoffs();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof ControlMessage.NodeStarted started) {
      PeerLink link = downLinks.remove(started.nodeId());
      if (link != null) {
        link.shortenBackoff(TimeUnit.MILLISECONDS.toNanos(started.spreadMillis()));
      }
    }
  }

  private void shortenBackoffs() {
    downLinks.values().forEach(link -> link.shortenBackoff(BACKOFF_PER_NODE_NANOS));
  }

  private void renewRequests() {
    relayLinks.values().forEach(link -> link.send(new ControlMessage.WatchStarts()));
  }
}
