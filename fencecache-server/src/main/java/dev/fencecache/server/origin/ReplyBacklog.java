package dev.fencecache.server.origin;

import dev.fencecache.core.runtime.Connection;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Bounds the read replies that wait in each connection. Small and large replies have separate
 * limits, because one connection carries the misses of all of a gateway's callers. Confined to the
 * event loop.
 */
final class ReplyBacklog {
  private static final int MIN_LARGE_REPLY_BYTES = 64 << 10;

  /** One large value makes a connection briefly unwritable, which is no reason to refuse. */
  private static final long MAX_EXCESS_BYTES = 4L << 20;

  /** Beyond this, even a read that began earlier loses its reply, or the connection would close. */
  private static final long MAX_UNSENT_BYTES = 48L << 20;

  /** The replies that were sent to a connection since it was last seen writable. */
  private static final class Excess {
    long smallReplyBytes;
    long largeReplyBytes;
  }

  private static final Excess NO_EXCESS = new Excess();

  private final Map<Connection, Excess> excesses = new WeakHashMap<>();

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
    return valueBytes < MIN_LARGE_REPLY_BYTES
        || findExcess(connection).largeReplyBytes
            <= (startedInBacklog ? MAX_EXCESS_BYTES : MAX_UNSENT_BYTES);
  }

  /** Call it before the reply is sent. */
  void recordReply(Connection connection, long valueBytes, long overheadBytes) {
    if (connection.isWritable()) {
      return;
    }
    Excess excess = excesses.computeIfAbsent(connection, _ -> new Excess());
    if (valueBytes < MIN_LARGE_REPLY_BYTES) {
      excess.smallReplyBytes += valueBytes + overheadBytes;
    } else {
      excess.largeReplyBytes += valueBytes + overheadBytes;
    }
  }

  private Excess findExcess(Connection connection) {
    if (connection.isWritable()) {
      excesses.remove(connection);
    }
    return excesses.getOrDefault(connection, NO_EXCESS);
  }
}
