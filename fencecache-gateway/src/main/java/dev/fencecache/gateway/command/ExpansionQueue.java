package dev.fencecache.gateway.command;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Bounds the heap that the parts of one connection's views use, by delaying further expansions.
 * Discarding them, as the connection's byte limit does with answers, would serialize a pipeline of
 * views. Confined to the event loop.
 */
final class ExpansionQueue {
  /** Covers several times the reads that a {@link ReadWindow} has in flight. */
  private static final long MAX_PART_BYTES = 2 << 20;

  /** The command that is next to reply may always use this much, since the others wait for it. */
  private static final long GUARANTEED_PART_BYTES = 1 << 20;

  private record Expansion(ReadCommand command, Runnable task) {
    boolean isNextToReply() {
      return command.isNextToReply();
    }
  }

  private final ArrayDeque<Expansion> waitingExpansions = new ArrayDeque<>(0);
  private long partBytes;
  private long replyCountAtPromotion = -1;

  /** Runs {@code task} now, or once other views have released their parts. */
  void addExpansion(ReadCommand command, Runnable task) {
    if (canStart(command)) {
      task.run();
    } else if (command.isNextToReply()) {
      waitingExpansions.addFirst(new Expansion(command, task));
    } else {
      waitingExpansions.addLast(new Expansion(command, task));
    }
  }

  /**
   * Starts one waiting expansion if the limits allow it, and returns whether it did.
   *
   * @param replyCount changes when another command becomes the next to reply
   */
  boolean startNextExpansion(long replyCount) {
    if (waitingExpansions.isEmpty()) {
      return false;
    }
    if (replyCount != replyCountAtPromotion) {
      replyCountAtPromotion = replyCount;
      promoteExpansions();
    }
    if (!canStart(waitingExpansions.getFirst().command)) {
      return false;
    }
    waitingExpansions.removeFirst().task.run();
    return true;
  }

  /** Returns the approximate heap size of the parts that are being read or await a check. */
  long getPartBytes() {
    return partBytes;
  }

  void addPartBytes(long difference) {
    partBytes += difference;
  }

  void clear() {
    waitingExpansions.clear();
    partBytes = 0;
  }

  private boolean canStart(ReadCommand command) {
    return partBytes < MAX_PART_BYTES
        || (command.isNextToReply() && command.getPendingPartBytes() < GUARANTEED_PART_BYTES);
  }

  private void promoteExpansions() {
    List<Expansion> promoted = waitingExpansions.stream().filter(Expansion::isNextToReply).toList();
    if (!promoted.isEmpty()) {
      waitingExpansions.removeIf(Expansion::isNextToReply);
      promoted.reversed().forEach(waitingExpansions::addFirst);
    }
  }
}
