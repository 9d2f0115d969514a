package dev.fencecache.server.stream;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connections for messages that may be lost. They open on demand and close after a minute or two
 * without a message. Confined to the event loop.
 */
public final class OneWayLinks {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private final NodeContext context;
  private final Map<Member, PeerLink> links = new LinkedHashMap<>();
  private @Nullable Timer idleTimer;
  private boolean used;

  public OneWayLinks(NodeContext context) {
    this.context = context;
  }

  /** Drops {@code message} if the connection to {@code node} is down or backed up. */
  public void sendMessage(Member node, Message message) {
    boolean connecting = !links.containsKey(node);
    PeerLink link = links.computeIfAbsent(node, _ -> new PeerLink(context, node, (_, _) -> {}));
    if (connecting || link.isWritable()) {
      link.send(message);
    }
    used = true;
    if (idleTimer == null) {
      idleTimer = context.scheduleRepeating(IDLE_TIMEOUT_NANOS, this::closeIfIdle);
    }
  }

  public void closeLinks() {
    links.values().forEach(PeerLink::close);
    links.clear();
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
  }

  private void closeIfIdle() {
    if (!used) {
      closeLinks();
    }
    used = false;
  }
}
