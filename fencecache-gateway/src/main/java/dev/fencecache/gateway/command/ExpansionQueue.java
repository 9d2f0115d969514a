package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the heap that the parts of one connection's incomplete views use, by delaying further
 * expansions. Discarding them, as the connection's byte limit does with answers, would serialize a
 * pipeline of views. Confined to the event loop.
 */
final class ExpansionQueue {
  /** Covers several times the reads that a {@link ReadWindow} has in flight. */
  private static final long MAX_PART_BYTES = 2 << 20;

  /** The command that is next to reply may always use this much, since the others wait for it. */
  private static final long GUARANTEED_PART_BYTES = 1 << 20;

  /** Lets a view that has spent its timeout in this queue still read the parts that are cached. */
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private record Expansion(
      ReadCommand command,
      Consumer<ReadRequirement> task,
      long arrivedAtNanos,
      long failureCountAtArrival) {
    boolean isNextToReply() {
      return command.isNextToReply();
    }
  }

  private final CommandQueue queue;
  private final ArrayDeque<Expansion> waitingExpansions = new ArrayDeque<>(0);
  private long partBytes;
  private int unsentReadCount;
  private long failureCount;
  private long replyCountAtPromotion = -1;

  ExpansionQueue(CommandQueue queue) {
    this.queue = queue;
  }

  /** Runs {@code task} with the parts' requirement, now or once other views are complete. */
  void addExpansion(ReadCommand command, Consumer<ReadRequirement> task) {
    if (canStart(command)) {
      task.accept(command.getRequirement());
      return;
    }
    var expansion = new Expansion(command, task, queue.readNanos(), failureCount);
    if (command.isNextToReply()) {
      waitingExpansions.addFirst(expansion);
    } else {
      waitingExpansions.addLast(expansion);
    }
  }

  /** Starts one waiting expansion if the limits allow it, and returns whether it did. */
  boolean startNextExpansion() {
    if (waitingExpansions.isEmpty()) {
      return false;
    }
    if (queue.getReplyCount() != replyCountAtPromotion) {
      replyCountAtPromotion = queue.getReplyCount();
      promoteExpansions();
    }
    if (!canStart(waitingExpansions.getFirst().command)) {
      return false;
    }
    Expansion expansion = waitingExpansions.removeFirst();
    expansion.task.accept(computeRequirement(expansion));
    return true;
  }

  /** Returns the approximate heap size of the parts of the incomplete views. */
  long getPartBytes() {
    return partBytes;
  }

  void addPartBytes(long difference) {
    partBytes += difference;
  }

  /** Counts the reads of parts that wait in the {@link ReadWindow}. */
  void addUnsentReads(int difference) {
    unsentReadCount += difference;
  }

  void recordFailedView() {
    failureCount++;
  }

  void clear() {
    waitingExpansions.clear();
    partBytes = 0;
    unsentReadCount = 0;
  }

  /**
   * With no read left to send, the incomplete views wait for a few slow parts. Further views then
   * use the gateway's spare memory, so that their slow parts are read concurrently.
   */
  private boolean canStart(ReadCommand command) {
    return partBytes < MAX_PART_BYTES
        || (command.isNextToReply() && command.getPendingPartBytes() < GUARANTEED_PART_BYTES)
        || (unsentReadCount == 0 && queue.hasSpareMemory());
  }

  /**
   * Counts a wait behind a view that failed in the timeout, or else each group of views would take
   * another one. Other waits do not count, as in the {@link ReadWindow}.
   */
  private ReadRequirement computeRequirement(Expansion expansion) {
    ReadRequirement requirement = expansion.command.getRequirement();
    if (failureCount == expansion.failureCountAtArrival) {
      return requirement;
    }
    long waitNanos = queue.readNanos() - expansion.arrivedAtNanos;
    return requirement.withTimeout(
        Math.max(MIN_TIMEOUT_NANOS, queue.getClient().getTimeoutNanos() - waitNanos));
  }

  private void promoteExpansions() {
    List<Expansion> promoted = waitingExpansions.stream().filter(Expansion::isNextToReply).toList();
    if (!promoted.isEmpty()) {
      waitingExpansions.removeIf(Expansion::isNextToReply);
      promoted.reversed().forEach(waitingExpansions::addFirst);
    }
  }
}
