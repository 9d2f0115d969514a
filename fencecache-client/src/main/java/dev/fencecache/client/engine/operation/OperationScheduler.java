package dev.fencecache.client.engine.operation;

import dev.fencecache.client.engine.loop.BatchClock;
import dev.fencecache.client.engine.read.ReadCoalescer;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Starts submitted operations in batches, each of which costs one write per connection. A wake-up
 * costs as much as tens of operations, so while many are in progress, callers do not wake the loop
 * and it polls for their operations instead. Confined to the event loop, except {@link #queue} and
 * where stated.
 */
public final class OperationScheduler {
  private static final int MIN_POLLING_OPERATION_COUNT = 16;
  private static final int CHUNK_SIZE = 256;
  private static final int MIN_PIPELINED_COUNT = 32;
  private static final int REPLIES_PER_QUEUE_CHECK = 8;
  private static final int POLLS_PER_ROUND_TRIP = 4;
  private static final int MAX_POLL_INTERVAL_FACTOR = 3;
  private static final long MAX_BACKLOG_NANOS = Duration.ofMillis(250).toNanos();

  public final SubmissionQueue queue;
  public final ReadCoalescer coalescer = new ReadCoalescer();

  private final NodeContext context;
  private final BatchClock clock;
  private final long minPollIntervalNanos;
  private long pollIntervalNanos;
  private final Runnable takeTask = this::takeOperations;
  private final Runnable startTask = this::startOperations;
  private final ArrayDeque<Operation> backlog = new ArrayDeque<>();

  private int unfinishedCount;
  private final AtomicLong finishedWeight = new AtomicLong();
  private boolean saturated;

  /** With a {@code pollInterval} of zero, the loop never polls. */
  public OperationScheduler(
      NodeContext context,
      BatchClock clock,
      String limitName,
      long maxWeight,
      Duration pollInterval) {
    this.context = context;
    this.clock = clock;
    this.minPollIntervalNanos = pollInterval.toNanos();
    this.pollIntervalNanos = minPollIntervalNanos;
    this.queue =
        new SubmissionQueue(
            limitName, maxWeight, finishedWeight::get, () -> context.execute(takeTask));
  }

  /**
   * Submits an operation whose caller blocks. If no other is in progress and the loop is asleep,
   * the calling thread sends the request. Thread-safe.
   */
  public void submitAwaited(Operation operation) {
    // The count is only a hint outside the event loop.
    if (unfinishedCount > 0 || !context.tryRunInline(() -> startAlone(operation))) {
      queue.submit(operation);
    }
  }

  public int getUnfinishedCount() {
    return unfinishedCount;
  }

  /** Lets the poll interval grow while it adds little to an operation's latency. */
  public void recordRoundTrip(long durationNanos) {
    pollIntervalNanos =
        Math.max(
            minPollIntervalNanos,
            Math.min(
                MAX_POLL_INTERVAL_FACTOR * minPollIntervalNanos,
                durationNanos / POLLS_PER_ROUND_TRIP));
  }

  void recordFinish(Operation operation) {
    unfinishedCount--;
    finishedWeight.lazySet(finishedWeight.get() + operation.getWeight());
  }

  /**
   * Starts a batch between two replies of a peer with many calls in progress. The peer then serves
   * it while this loop handles the remaining replies, instead of each sleeping while the other
   * works.
   */
  public void refillPipeline(Peer peer) {
    int callCount = peer.getCallCount();
    if (callCount >= MIN_PIPELINED_COUNT
        && callCount % REPLIES_PER_QUEUE_CHECK == 0
        && queue.getOperationCount() >= MIN_PIPELINED_COUNT) {
      takeOperations();
      peer.flushRequests();
    }
  }

  /** Fails the operations that have been taken but not started. */
  public void failBacklog() {
    while (!backlog.isEmpty()) {
      backlog.remove().fail(new UnavailableException(SubmissionQueue.CLOSED_MESSAGE));
    }
  }

  /** Starts no other operation, whose callback must not run on an application's thread. */
  private void startAlone(Operation operation) {
    if (unfinishedCount == 0 && queue.tryReserveWeight(operation.getWeight())) {
      unfinishedCount++;
      operation.start();
    } else {
      queue.submit(operation);
    }
  }

  private void takeOperations() {
    int minPollingCount =
        pollIntervalNanos == 0
            ? Integer.MAX_VALUE
            : Math.max(1, MIN_POLLING_OPERATION_COUNT - unfinishedCount);
    List<Operation> taken = queue.takeOperations(minPollingCount);
    if (taken.size() >= minPollingCount) {
      context.schedule(pollIntervalNanos, takeTask);
    }
    unfinishedCount += taken.size();
    boolean chunkScheduled = !backlog.isEmpty();
    backlog.addAll(taken);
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
      queue.setSaturated(overdue);
    }
    if (!backlog.isEmpty()) {
      context.schedule(0, this::startChunk);
    }
  }

  private void startOperations() {
    coalescer.startBatch(Math.min(CHUNK_SIZE, backlog.size()));
    for (int count = 0; count < CHUNK_SIZE && !backlog.isEmpty(); count++) {
      backlog.remove().start();
    }
    coalescer.endBatch();
  }
}
