package dev.fencecache.client.engine.operation;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.PendingReads;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.flow.OpenLoopDetector;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts submitted operations in batches, each of which costs one write per connection. While many
 * independent calls arrive, it polls for them instead of being woken for each. Confined to the
 * event loop, except {@link #queue}.
 */
public final class OperationScheduler implements PendingReads {
  private static final int CHUNK_SIZE = 256;
  private static final long SLOW_START_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MIN_CALLS_PER_POLL = 4;
  private static final int MIN_POLLS_PER_TIMEOUT = 4;
  private static final int MAX_QUIET_POLL_COUNT = 3;
  private static final int MIN_PIPELINED_COUNT = 32;
  private static final int REPLIES_PER_QUEUE_CHECK = 8;

  /** After this long in the queue, an answer from the near cache is preferred to a newer one. */
  static final long MAX_BACKLOG_NANOS = Duration.ofMillis(250).toNanos();

  public final SubmissionQueue queue;
  final NodeContext context;
  public final DeadlineQueue deadlines;
  final Prober prober;
  final long timeoutNanos;
  private final ArrayDeque<Operation> backlog = new ArrayDeque<>();
  // A poll precedes the hedge deadlines of the calls that it starts. With a common timer, the calls
  // that are answered before the next poll therefore cause no wake-up.
  private final DeadlineQueue.Entry pollEntry =
      new DeadlineQueue.Entry() {
        @Override
        protected void onDeadline() {
          pollQueue();
        }
      };
  // The first read of each key. Null unless a chunk of several operations is being started.
  private @Nullable Map<Key, Operation> chunkReads;
  private int unfinishedCount;
  private int heldCount;
  private int missCount;
  private boolean chunkScheduled;
  private boolean hasFinishedSinceChunk;
  private @Nullable OpenLoopDetector detector;
  private long pollIntervalNanos;
  private boolean pollScheduled;
  private long nextPollNanos;
  private long newestCallNanos;
  private int quietPollCount;

  /** Operations beyond a total weight of {@code maxWeight} are refused with {@code limitName}. */
  public OperationScheduler(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Duration timeout,
      String limitName,
      long maxWeight) {
    this.context = context;
    this.deadlines = deadlines;
    this.prober = prober;
    this.timeoutNanos = timeout.toNanos();
    Runnable takeTask = this::takeOperations;
    this.queue =
        new SubmissionQueue(
            limitName,
            maxWeight,
            context.getMetrics().getCounter("queue_refusals_total"),
            () -> context.execute(takeTask));
  }

  /**
   * Lets a call wait up to {@code maxDelay} if {@code condition} holds on its thread. Thread-safe.
   */
  public void enablePolling(Duration maxDelay, BooleanSupplier condition) {
    context.execute(
        () -> {
          pollIntervalNanos = maxDelay.toNanos();
          detector =
              new OpenLoopDetector(
                  MIN_CALLS_PER_POLL * 1e9 / (double) pollIntervalNanos,
                  deadlines.clock.readNanos());
          queue.allowDelay(condition, MIN_POLLS_PER_TIMEOUT * pollIntervalNanos);
        });
  }

  /** Returns whether calls are being started in batches already. */
  public boolean isPolling() {
    return pollScheduled;
  }

  public int getUnfinishedCount() {
    return unfinishedCount;
  }

  @Override
  public void addHeldCount(int change) {
    heldCount += change;
  }

  /** Records a change in the number of unfinished reads that have needed the database. */
  public void addMissCount(int change) {
    missCount += change;
  }

  @Override
  public long countUnansweredReads() {
    return unfinishedCount - missCount + queue.getRefusalCount();
  }

  /**
   * Returns the first read of {@code key} in the chunk being started, which can be {@code read}.
   */
  public Operation registerRead(Key key, Operation read) {
    return chunkReads == null
        ? read
        : Objects.requireNonNullElse(chunkReads.putIfAbsent(key, read), read);
  }

  void recordFinish(Operation operation) {
    unfinishedCount--;
    hasFinishedSinceChunk = true;
    queue.releaseWeight(operation.getWeight());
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

  /** Fails the operations that have been taken from the queue. */
  public void failOperations() {
    for (DeadlineQueue.Entry entry : deadlines.listEntries()) {
      if (entry instanceof Operation operation && operation.scheduler.equals(this)) {
        backlog.add(operation);
      }
    }
    while (!backlog.isEmpty()) {
      backlog.remove().fail(new UnavailableException(SubmissionQueue.CLOSED_MESSAGE));
    }
  }

  /**
   * Callers that await their replies submit nothing in the second half of an interval. That shows
   * sooner than their rate does, and also on a busy machine.
   */
  private void pollQueue() {
    pollScheduled = false;
    long pollDueNanos = nextPollNanos;
    long nowNanos = deadlines.clock.readNanos();
    long previousCallNanos = newestCallNanos;
    takeOperations();
    // A poll without calls shows only that their thread has stalled.
    if (newestCallNanos != previousCallNanos) {
      quietPollCount =
          pollDueNanos - newestCallNanos > pollIntervalNanos / 2 ? quietPollCount + 1 : 0;
    }
    if (quietPollCount == MAX_QUIET_POLL_COUNT && detector != null) {
      quietPollCount = 0;
      detector.failTrial(nowNanos);
    }
  }

  private void schedulePoll(OpenLoopDetector arrivals) {
    long nowNanos = deadlines.clock.readNanos();
    arrivals.recordArrivals(queue.takeDelayableCallCount(), nowNanos);
    boolean polled = arrivals.isDelayAllowed();
    queue.setPolled(polled);
    if (polled && !pollScheduled) {
      pollScheduled = true;
      // At multiples of their intervals, the polls for reads and commits share a wake-up.
      nextPollNanos = nowNanos + pollIntervalNanos - Math.floorMod(nowNanos, pollIntervalNanos);
      deadlines.schedule(pollEntry, nextPollNanos);
    }
  }

  private void takeOperations() {
    if (detector != null) {
      schedulePoll(detector);
    }
    unfinishedCount += queue.moveOperations(backlog);
    if (!backlog.isEmpty()) {
      newestCallNanos = backlog.getLast().startedAtNanos;
    }
    if (!chunkScheduled) {
      startChunk();
    }
  }

  /**
   * Returns whether this loop is slow and replies keep arriving for many operations. More requests
   * would then only lengthen a queue in the sockets, which no limit sees, until all time out. If
   * the network is slow instead, the next iteration has no reply.
   */
  private boolean hasUnreadReplies(long nowNanos) {
    return hasFinishedSinceChunk
        && unfinishedCount - backlog.size() - heldCount >= CHUNK_SIZE
        && !backlog.isEmpty()
        && nowNanos - backlog.element().startedAtNanos > SLOW_START_NANOS;
  }

  /**
   * Starts some operations and lets the loop handle replies before it starts more. A saturated loop
   * that started them all would take so long per round trip that none finished in time.
   */
  private void startChunk() {
    chunkScheduled = false;
    chunkReads =
        backlog.size() > 1 ? new HashMap<>(2 * Math.min(CHUNK_SIZE, backlog.size())) : null;
    long startNanos = deadlines.clock.readNanos();
    try {
      int maxCount = hasUnreadReplies(startNanos) ? 0 : CHUNK_SIZE;
      for (int count = 0; count < maxCount && !backlog.isEmpty(); ) {
        Operation operation = backlog.remove();
        count += startNanos - operation.getDeadlineNanos() < 0 ? 1 : 0;
        operation.start(startNanos);
      }
    } finally {
      chunkReads = null;
      hasFinishedSinceChunk = false;
      Operation oldest = backlog.peek();
      if (oldest != null) {
        context.schedule(0, this::startChunk);
        chunkScheduled = true;
      }
      queue.setSaturated(
          oldest != null
              && deadlines.clock.readNanos() - oldest.startedAtNanos > MAX_BACKLOG_NANOS);
    }
  }
}
