package dev.fencecache.server.origin;

import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Bounds the read replies that wait in each connection, and the large ones of all together. Small
 * and large replies have separate limits, because one connection carries the misses of all of a
 * gateway's callers. Large replies wait outside the connection, so that small ones and probes pass
 * them. Confined to the event loop.
 */
final class ReplyBacklog {
  private static final int MIN_LARGE_REPLY_BYTES = 64 << 10;

  /** One large value makes a connection briefly unwritable, which is no reason to refuse. */
  private static final long MAX_EXCESS_BYTES = 4L << 20;

  /** Beyond this, even a read that began earlier loses its reply. */
  private static final long MAX_UNSENT_BYTES = 48L << 20;

  private record HeldReply(Message reply, long byteCount) {}

  /** The small replies since a connection was last seen writable, and its waiting large ones. */
  private static final class Excess {
    final Queue<HeldReply> heldReplies = new ArrayDeque<>();
    long smallReplyBytes;
    long largeReplyBytes;
  }

  private static final Excess NO_EXCESS = new Excess();

  private final Map<Connection, Excess> excesses = new WeakHashMap<>();

  // A read can outlast its connection, and nothing would remove its reply from the total.
  private final Set<Connection> closedConnections = Collections.newSetFromMap(new WeakHashMap<>());

  // The transport's buffer limit does not count the large replies, which wait on the heap.
  private final long maxTotalHeldBytes;

  ReplyBacklog(long heapBytes) {
    maxTotalHeldBytes = Math.max(MAX_UNSENT_BYTES, heapBytes / 16);
  }

  /** Returns whether a read may start. The size of its reply is unknown until it has ended. */
  boolean admitsRead(Connection connection) {
    return findExcess(connection).smallReplyBytes <= MAX_EXCESS_BYTES;
  }

  boolean hasLargeReplyBacklog(Connection connection) {
    return findExcess(connection).largeReplyBytes > MAX_EXCESS_BYTES;
  }

  /**
   * Returns whether a reply with {@code valueBytes} may be sent.
   *
   * @param startedInBacklog the result of {@link #hasLargeReplyBacklog} when its read started
   */
  boolean admitsReply(Connection connection, long valueBytes, boolean startedInBacklog) {
    if (valueBytes < MIN_LARGE_REPLY_BYTES) {
      return true;
    }
    return findExcess(connection).largeReplyBytes
            <= (startedInBacklog ? MAX_EXCESS_BYTES : MAX_UNSENT_BYTES)
        && (connection.isWritable() || canHoldReply(connection));
  }

  private boolean canHoldReply(Connection connection) {
    return !closedConnections.contains(connection)
        && excesses.values().stream().mapToLong(excess -> excess.largeReplyBytes).sum()
            <= maxTotalHeldBytes;
  }

  /** Sends an admitted reply. A large one waits while the connection is not writable. */
  void sendReply(Connection connection, Message reply, long valueBytes, long overheadBytes) {
    sendHeldReplies(connection);
    if (connection.isWritable()) {
      connection.send(reply);
      return;
    }
    Excess excess = excesses.computeIfAbsent(connection, _ -> new Excess());
    if (valueBytes < MIN_LARGE_REPLY_BYTES) {
      excess.smallReplyBytes += valueBytes + overheadBytes;
      connection.send(reply);
    } else {
      excess.largeReplyBytes += valueBytes + overheadBytes;
      excess.heldReplies.add(new HeldReply(reply, valueBytes + overheadBytes));
    }
  }

  /** Sends large replies for as long as {@code connection} is writable. */
  void sendHeldReplies(Connection connection) {
    Excess excess = connection.isWritable() ? excesses.get(connection) : null;
    if (excess == null) {
      return;
    }
    excess.smallReplyBytes = 0;
    while (connection.isWritable() && !excess.heldReplies.isEmpty()) {
      HeldReply held = excess.heldReplies.remove();
      excess.largeReplyBytes -= held.byteCount();
      connection.send(held.reply());
    }
    if (excess.heldReplies.isEmpty()) {
      excesses.remove(connection);
    }
  }

  void removeConnection(Connection connection) {
    excesses.remove(connection);
    closedConnections.add(connection);
  }

  private Excess findExcess(Connection connection) {
    sendHeldReplies(connection);
    return excesses.getOrDefault(connection, NO_EXCESS);
  }
}
