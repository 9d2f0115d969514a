package dev.fencecache.server.control;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells clients when a cache node connects, so that they need not poll the nodes that are down.
 * Confined to the event loop.
 */
final class StartAnnouncer {
  private static final int MIN_SPREAD_MILLIS = 20;

  /** Limits a starting node to 250 handshakes a second. */
  private static final int SPREAD_MILLIS_PER_CLIENT = 4;

  private final Set<Connection> watchers = new LinkedHashSet<>();

  void addWatcher(Connection connection) {
    watchers.add(connection);
  }

  void removeWatcher(Connection connection) {
    watchers.remove(connection);
  }

  /** Announces the peer of {@code connection} if it is a cache node of {@code membership}. */
  void announcePeer(Connection connection, Membership membership) {
    String peerId = connection.getPeerId();
    if (!watchers.isEmpty()
        && connection.hasPermission(Permission.NODE)
        && membership
            .findMember(peerId)
            .filter(member -> member.role() == Role.CACHE)
            .isPresent()) {
      int spreadMillis =
          Math.clamp(
              (long) SPREAD_MILLIS_PER_CLIENT * watchers.size(),
              MIN_SPREAD_MILLIS,
              ControlMessage.NodeStarted.MAX_SPREAD_MILLIS);
      var announcement = new ControlMessage.NodeStarted(peerId, spreadMillis);
      watchers.stream()
          .filter(Connection::isWritable)
          .forEach(watcher -> watcher.send(announcement));
    }
  }
}
