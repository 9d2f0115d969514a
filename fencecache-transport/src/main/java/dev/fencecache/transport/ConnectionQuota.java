package dev.fencecache.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares file descriptors among the connections that a node accepts on all its listeners.
 *
 * <p>Together they leave a reserve for files and outbound connections. Clients get three quarters
 * of the rest. When no descriptor remains, the oldest unauthenticated connection is closed, so a
 * node can always connect and prove that it is one. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The close future reports a close.
final class ConnectionQuota {
  private static final int MAX_RESERVED_DESCRIPTOR_COUNT = 4096;
  private static final int MAX_UNAUTHENTICATED_COUNT = 10_000;

  private final ErrorReporter errors;
  private final Set<Channel> unauthenticated = new LinkedHashSet<>();
  private final Set<Channel> clients = new HashSet<>();
  private final ArrayDeque<Channel> readers = new ArrayDeque<>();
  private final Set<Channel> pausedListeners = new HashSet<>();
  private long maxOpenCount;
  private int openCount;

  ConnectionQuota(ErrorReporter errors) {
    this.errors = errors;
  }

  /** Derives the quota from the descriptors that are free now. */
  synchronized void measureFreeDescriptors() {
    long freeCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount() + openCount
            : Integer.MAX_VALUE;
    maxOpenCount = freeCount - Math.min(freeCount / 2, MAX_RESERVED_DESCRIPTOR_COUNT);
  }

  /** Counts a new channel until it closes. Call it on the event loop of the listeners. */
  synchronized void addChannel(Channel channel) {
    unauthenticated.add(channel);
    channel.closeFuture().addListener(closed -> removeChannel(channel));
    if (++openCount >= maxOpenCount || unauthenticated.size() > MAX_UNAUTHENTICATED_COUNT) {
      // The descriptor is free only once the channel's own event loop has closed it.
      pausedListeners.add(channel.parent());
      channel.parent().config().setAutoRead(false);
      Channel oldest = unauthenticated.iterator().next();
      unauthenticated.remove(oldest);
      errors.reportDroppedConnection(
          "connection_limit",
          oldest.remoteAddress(),
          "unauthenticated at connection_count=" + openCount);
      oldest.close();
    }
  }

  synchronized void admitNode(Channel channel) {
    unauthenticated.remove(channel);
  }

  synchronized boolean hasClientDescriptor() {
    return clients.size() < maxOpenCount - maxOpenCount / 4;
  }

  /** Admits a client and returns null, or returns the limit that refuses it. */
  synchronized @Nullable String admitClient(Channel channel, int maxConnectionCount) {
    if (clients.size() >= maxConnectionCount) {
      return "max_connection_count=" + maxConnectionCount + " is reached";
    }
    if (!hasClientDescriptor()) {
      return "the node's file descriptor limit (ulimit -n) allows client_count=" + clients.size();
    }
    if (unauthenticated.remove(channel)) {
      clients.add(channel);
    }
    return null;
  }

  /** Like {@link #admitClient}, for a client that a writer may replace. */
  synchronized @Nullable String admitReader(Channel channel, int maxConnectionCount) {
    String limit = admitClient(channel, maxConnectionCount);
    if (clients.contains(channel)) {
      readers.add(channel);
    }
    return limit;
  }

  /** Like {@link #admitClient}, but at a limit it closes the newest reader, if there is one. */
  synchronized @Nullable String admitWriter(Channel channel, int maxConnectionCount) {
    String limit = admitClient(channel, maxConnectionCount);
    if (limit == null || readers.isEmpty()) {
      return limit;
    }
    Channel newest = readers.removeLast();
    clients.remove(newest);
    errors.reportDroppedConnection("connection_limit", newest.remoteAddress(), limit);
    newest.close();
    return admitClient(channel, maxConnectionCount);
  }

  private synchronized void removeChannel(Channel channel) {
    openCount--;
    unauthenticated.remove(channel);
    clients.remove(channel);
    readers.remove(channel);
    pausedListeners.forEach(listener -> listener.config().setAutoRead(listener.isOpen()));
    pausedListeners.clear();
  }
}
