package dev.fencecache.client.engine;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands operations to the event loop, and bounds the weight of those in progress. All that is
 * submitted before the loop runs shares one task, and so one write per connection. Thread-safe.
 */
final class SubmissionQueue {
  static final String CLOSED_MESSAGE = "the client is closed";

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int CHUNK_SIZE = 256;
  private static final long MAX_BACKLOG_NANOS = Duration.ofMillis(250).toNanos();

  private final NodeContext context;
  private final BatchClock clock;
  private final String limitName;
  private final long maxWeight;
  private final AtomicLong pendingWeight = new AtomicLong();
  private final AtomicReference<@Nullable Operation> newest = new AtomicReference<>();
  private final Runnable takeTask = this::takeOperations;
  private final Runnable startTask = this::startOperations;
  private final ArrayDeque<Operation> backlog = new ArrayDeque<>();
  private volatile boolean saturated;
  private volatile boolean closed;

  SubmissionQueue(NodeContext context, BatchClock clock, String limitName, long maxWeight) {
    this.context = context;
    this.clock = clock;
    this.limitName = limitName;
    this.maxWeight = maxWeight;
  }

  /**
   * Submits {@code head} and the older operations linked from it. Either all of them start on the
   * event loop, or all fail on one thread.
   */
  void submit(Operation head) {
    if (saturated && !closed) {
      refuseOperations(
          head, () -> new OverloadedException("the client's event loop is saturated", RETRY_DELAY));
      return;
    }
    Operation tail = head;
    long weight = head.getWeight();
    while (tail.next != null) {
      tail = tail.next;
      weight += tail.getWeight();
    }
    if (!closed && pendingWeight.addAndGet(weight) > maxWeight) {
      releaseWeight(weight);
      refuseOperations(
          head,
          () ->
              new OverloadedException(
                  "the client has reached " + limitName + "=" + maxWeight, RETRY_DELAY));
      return;
    }
    Operation previous;
    do {
      previous = newest.get();
      tail.next = previous;
    } while (!newest.compareAndSet(previous, head));
    if (closed) {
      // The event loop may have stopped.
      close();
    } else if (previous == null) {
      context.execute(takeTask);
    }
  }

  void releaseWeight(long weight) {
    pendingWeight.addAndGet(-weight);
  }

  /** Fails the operations that have not started, and all later ones. */
  void close() {
    closed = true;
    refuseOperations(newest.getAndSet(null), () -> new UnavailableException(CLOSED_MESSAGE));
  }

  /** Fails the operations that the event loop has taken but not started. Call it on the loop. */
  void failBacklog() {
    while (!backlog.isEmpty()) {
      backlog.remove().fail(new UnavailableException(CLOSED_MESSAGE));
    }
  }

  private void takeOperations() {
    if (closed) {
      close();
      return;
    }
    boolean chunkScheduled = !backlog.isEmpty();
    Operation oldest = null;
    for (Operation operation = newest.getAndSet(null); operation != null; ) {
      Operation older = operation.next;
      operation.next = oldest;
      oldest = operation;
      operation = older;
    }
    while (oldest != null) {
      Operation operation = oldest;
      oldest = operation.next;
      operation.next = null;
      backlog.add(operation);
    }
    if (!chunkScheduled) {
      startChunk();
    }
  }

  /**
   * Starts some operations and lets the loop handle replies before it starts more. A saturated loop
   * that started them all would take so long per round trip that none finished in time.
   */
  private void startChunk() {
    clock.runBatch(startTask);
    boolean overdue =
        !backlog.isEmpty()
            && clock.readNanos() - backlog.element().startedAtNanos > MAX_BACKLOG_NANOS;
    if (saturated != overdue) {
      saturated = overdue;
    }
    if (!backlog.isEmpty()) {
      context.schedule(0, this::startChunk);
    }
  }

  private void startOperations() {
    for (int count = 0; count < CHUNK_SIZE && !backlog.isEmpty(); count++) {
      backlog.remove().start();
    }
  }

  private static void refuseOperations(
      @Nullable Operation head, Supplier<FenceCacheException> errorFactory) {
    for (Operation operation = head; operation != null; operation = operation.next) {
      operation.deliverFailure(errorFactory.get());
    }
  }
}
