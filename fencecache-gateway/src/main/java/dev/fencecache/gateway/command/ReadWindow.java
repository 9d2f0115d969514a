package dev.fencecache.gateway.command;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Paces one connection's reads by the bytes that their answers are expected to have. All
 * connections share the client's links to the cluster, so without it a few deep pipelines would
 * delay everyone. Confined to the event loop.
 */
public final class ReadWindow {
  /** The least cost of a read, which stands for its processing time. */
  private static final int MIN_READ_BYTES = 4096;

  /** A connection may have this much in flight whatever the sizes of the others' values. */
  private static final int GUARANTEED_BYTES = 8 * MIN_READ_BYTES;

  private static final int MAX_CONNECTION_BYTES = 2 << 20;
  private static final int MAX_GATEWAY_BYTES = 16 << 20;

  /**
   * Active connections get equal shares of this, and at least one read each. More would only queue
   * in the client, which refuses new reads once its queue is long.
   */
  private static final int MAX_GATEWAY_READ_COUNT = 2048;

  /** A read that calls {@link #completeRead} some time after it is sent. */
  interface PacedRead {
    boolean isNextToReply();

    void send(int expectedBytes);
  }

  /**
   * The connections that have reads in flight, and their bytes beyond the guarantees, on one event
   * loop. The loops get equal shares of the gateway's limits.
   */
  public static final class Total {
    private final IntSupplier loopCount;
    private final LinkedHashSet<CommandQueue> blockedQueues = new LinkedHashSet<>();
    private long inFlightBytes;
    private int activeConnectionCount;
    private boolean resuming;

    public Total(IntSupplier loopCount) {
      this.loopCount = loopCount;
    }

    private boolean hasCapacity() {
      return inFlightBytes * loopCount.getAsInt() < MAX_GATEWAY_BYTES;
    }

    private void resumeBlockedQueues() {
      if (resuming) {
        return;
      }
      resuming = true;
      try {
        while (!blockedQueues.isEmpty() && hasCapacity()) {
          blockedQueues.removeFirst().advance();
        }
      } finally {
        resuming = false;
      }
    }
  }

  private final CommandQueue queue;
  private final ArrayDeque<PacedRead> unsentReads = new ArrayDeque<>();
  // The first read goes alone, since nothing is known about the size of the values.
  private int maxInFlightBytes = GUARANTEED_BYTES;
  private Total total;
  private int inFlightBytes;
  private int inFlightCount;
  private long replyCountAtPromotion = -1;
  private int expectedReadBytes = GUARANTEED_BYTES;

  ReadWindow(Total total, CommandQueue queue) {
    this.total = total;
    this.queue = queue;
  }

  /** Adds a read. The command that is next to reply goes first, since the others wait for it. */
  void addRead(PacedRead read) {
    if (read.isNextToReply()) {
      unsentReads.addFirst(read);
    } else {
      unsentReads.addLast(read);
    }
  }

  /** Sends one read if the window allows it, and returns whether it did. */
  boolean sendNextRead() {
    if (queue.exceedsByteLimit() && replyCountAtPromotion != queue.getReplyCount()) {
      promoteReads();
    }
    PacedRead read = unsentReads.peekFirst();
    if (read == null
        || inFlightBytes >= maxInFlightBytes
        || (long) inFlightCount * total.activeConnectionCount * total.loopCount.getAsInt()
            >= MAX_GATEWAY_READ_COUNT
        || (queue.exceedsByteLimit() && !read.isNextToReply())) {
      return false;
    }
    if (inFlightBytes + expectedReadBytes > GUARANTEED_BYTES && !total.hasCapacity()) {
      total.blockedQueues.add(queue);
      return false;
    }
    addInFlightReads(1, expectedReadBytes);
    unsentReads.removeFirst().send(expectedReadBytes);
    return true;
  }

  /** Ends a read that was sent at a cost of {@code chargedBytes}. */
  void completeRead(int chargedBytes, int valueBytes) {
    addInFlightReads(-1, -chargedBytes);
    expectedReadBytes = Math.max(MIN_READ_BYTES, Math.max(valueBytes, expectedReadBytes / 4 * 3));
    maxInFlightBytes = MAX_CONNECTION_BYTES;
    total.resumeBlockedQueues();
  }

  /** Requires that no read is in flight. */
  void switchTotal(Total newTotal) {
    discardUnsentReads();
    total = newTotal;
  }

  void discardUnsentReads() {
    unsentReads.clear();
    total.blockedQueues.remove(queue);
  }

  /**
   * Moves to the front the reads that the oldest command added before it was the oldest. Above the
   * byte limit only they may be sent, and only its reply frees any bytes.
   */
  private void promoteReads() {
    replyCountAtPromotion = queue.getReplyCount();
    List<PacedRead> promoted = unsentReads.stream().filter(PacedRead::isNextToReply).toList();
    if (!promoted.isEmpty()) {
      unsentReads.removeIf(PacedRead::isNextToReply);
      promoted.reversed().forEach(unsentReads::addFirst);
    }
  }

  private void addInFlightReads(int countDifference, int byteDifference) {
    total.activeConnectionCount -= Integer.signum(inFlightCount);
    inFlightCount += countDifference;
    total.activeConnectionCount += Integer.signum(inFlightCount);
    total.inFlightBytes -= Math.max(0, inFlightBytes - GUARANTEED_BYTES);
    inFlightBytes += byteDifference;
    total.inFlightBytes += Math.max(0, inFlightBytes - GUARANTEED_BYTES);
  }
}
