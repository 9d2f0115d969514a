package dev.fencecache.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** A peer chooses its id, so the connections of all clients together need a limit too. */
  private static final long MEAN_CONNECTIONS_PER_CLIENT = 4;

  private final ErrorReporter errors;
  private final Set<Channel> unauthenticated = new LinkedHashSet<>();
  private final Map<Channel, String> clientIds = new HashMap<>();
  private final Map<String, Set<Channel>> channelsByClientId = new HashMap<>();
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
    return clientIds.size() < maxOpenCount - maxOpenCount / 4;
  }

  /** Admits a caller of another protocol and returns null, or returns the limit that refuses it. */
  synchronized @Nullable String admitCaller(Channel channel) {
    return admitClient(channel, "", Integer.MAX_VALUE);
  }

  /** Like {@link #admitClient}, for a client that a writer may replace. */
  synchronized @Nullable String admitReader(Channel channel, String clientId, int maxClientCount) {
    String limit = admitClient(channel, clientId, maxClientCount);
    if (clientIds.containsKey(channel)) {
      readers.add(channel);
    }
    return limit;
  }

  /** Like {@link #admitClient}, but at a limit it closes the newest reader, if there is one. */
  synchronized @Nullable String admitWriter(Channel channel, String clientId, int maxClientCount) {
    String limit = admitClient(channel, clientId, maxClientCount);
    while (limit != null && !readers.isEmpty()) {
      String readerId = clientIds.get(readers.getLast());
      for (Channel reader : List.copyOf(Objects.requireNonNull(channelsByClientId.get(readerId)))) {
        if (readers.removeLastOccurrence(reader)) {
          removeClientChannel(reader);
          errors.reportDroppedConnection("connection_limit", reader.remoteAddress(), limit);
          reader.close();
        }
      }
      limit = admitClient(channel, clientId, maxClientCount);
    }
    return limit;
  }

  /** Admits a connection of a client and returns null, or returns the limit that refuses it. */
  private @Nullable String admitClient(Channel channel, String clientId, int maxClientCount) {
    if ((channelsByClientId.size() >= maxClientCount && !channelsByClientId.containsKey(clientId))
        || clientIds.size() >= MEAN_CONNECTIONS_PER_CLIENT * maxClientCount) {
      return "max_connection_count=%d is reached, with client_count=%d and connection_count=%d"
          .formatted(maxClientCount, channelsByClientId.size(), clientIds.size());
    }
    if (!hasClientDescriptor()) {
      return "the node's file descriptor limit (ulimit -n) allows connection_count="
          + clientIds.size();
    }
    if (unauthenticated.remove(channel)) {
      clientIds.put(channel, clientId);
      channelsByClientId.computeIfAbsent(clientId, id -> new HashSet<>()).add(channel);
    }
    return null;
  }

  private void removeClientChannel(Channel channel) {
    String clientId = clientIds.remove(channel);
    if (clientId != null) {
      channelsByClientId.computeIfPresent(
          clientId,
          (id, channels) -> channels.remove(channel) && channels.isEmpty() ? null : channels);
    }
  }

  private synchronized void removeChannel(Channel channel) {
    openCount--;
    unauthenticated.remove(channel);
    removeClientChannel(channel);
    readers.remove(channel);
    pausedListeners.forEach(listener -> listener.config().setAutoRead(listener.isOpen()));
    pausedListeners.clear();
  }
}
