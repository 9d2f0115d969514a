package dev.fencecache.gateway.command;

import java.util.ArrayDeque;

/**
 * Paces one connection's reads by the bytes that their answers are expected to have. All
 * connections share the client's links to the cluster, so without it a few deep pipelines would
 * delay everyone. Confined to the event loop.
 */
public final class ReadWindow {
  /** The least cost of a read, which stands for its processing time. */
  private static final int MIN_READ_BYTES = 4096;

  private static final int INITIAL_READ_BYTES = 128 * 1024;

  /** A connection may have this much in flight whatever the others do. */
  private static final int GUARANTEED_BYTES = 8 * MIN_READ_BYTES;

  private static final int MAX_CONNECTION_BYTES = 2 << 20;
  private static final int MAX_GATEWAY_BYTES = 16 << 20;

  /** The bytes in flight for all connections of a gateway. */
  public static final class Total {
    private long inFlightBytes;
  }

  private final Total total;
  private final ArrayDeque<KeyRead> unsentReads = new ArrayDeque<>();
  private int inFlightBytes;
  private int expectedReadBytes = INITIAL_READ_BYTES;

  ReadWindow(Total total) {
    this.total = total;
  }

  /** Adds a read. The command that is next to reply goes first, since the others wait for it. */
  void addRead(KeyRead read) {
    if (read.isNextToReply()) {
      unsentReads.addFirst(read);
    } else {
      unsentReads.addLast(read);
    }
  }

  /** Sends one read if the window allows it, and returns whether it did. */
  boolean sendNextRead(boolean onlyNextToReply) {
    KeyRead read = unsentReads.peekFirst();
    boolean hasRoom =
        inFlightBytes < GUARANTEED_BYTES
            || (inFlightBytes < MAX_CONNECTION_BYTES && total.inFlightBytes < MAX_GATEWAY_BYTES);
    if (read == null || !hasRoom || (onlyNextToReply && !read.isNextToReply())) {
      return false;
    }
    addInFlightBytes(expectedReadBytes);
    unsentReads.removeFirst().send(expectedReadBytes);
    return true;
  }

  /** Ends a read that was sent at a cost of {@code chargedBytes}. */
  void completeRead(int chargedBytes, int valueBytes) {
    addInFlightBytes(-chargedBytes);
    expectedReadBytes = Math.max(MIN_READ_BYTES, Math.max(valueBytes, expectedReadBytes / 4 * 3));
  }

  void discardUnsentReads() {
    unsentReads.clear();
  }

  private void addInFlightBytes(int difference) {
    inFlightBytes += difference;
    total.inFlightBytes += difference;
  }
}
