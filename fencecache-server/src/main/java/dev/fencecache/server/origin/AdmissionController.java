package dev.fencecache.server.origin;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;

/**
 * Admits database reads at no more than the database's capacity, in priority order. A request whose
 * turn would come too late is refused on arrival. Confined to the event loop.
 */
final class AdmissionController {
  // The database has its own token bucket with a burst of 100 ms. These margins keep it from
  // running empty when it charges a read up to 20 ms after the read was admitted.
  private static final double RATE_SHARE = 0.99;
  private static final double BURST_SECONDS = 0.08;

  // A queue that has been needed for this long is no longer absorbing a burst. Waiting in it adds
  // latency without adding throughput, so the permitted wait shrinks.
  private static final long STANDING_QUEUE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long STANDING_QUEUE_WAIT_NANOS = Duration.ofMillis(4).toNanos();
  // Clients that back off let the queue empty briefly, which does not end an overload.
  private static final long OVERLOAD_END_NANOS = Duration.ofMillis(100).toNanos();

  private static final long NEXT_CHUNK_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MIN_TIMER_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_TIMER_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_RETRY_MILLIS = 1000;
  private static final double URGENT_REPAIR_SHARE = 0.85;
  // Repairs do not queue, so tokens are kept for them for this long after one found none.
  private static final long REPAIR_RESERVATION_NANOS = Duration.ofMillis(250).toNanos();

  /** Work that costs database reads. */
  interface Task {
    /** Performs the next {@code readCount} reads. A large task is admitted in several chunks. */
    void onAdmitted(int readCount);

    /** No further chunk will be admitted. */
    void onRefused(RequestError error);
  }

  private final NodeContext context;
  private final TokenBucket bucket;
  private final TokenBucket urgentRepairBucket;
  private final double nanosPerRead;
  private final long maxQueueWaitNanos;
  private final int maxChunkSize;
  private final Map<ReadPriority, WaitQueue> queues = new EnumMap<>(ReadPriority.class);
  private final double maxRepairReserve;
  private long repairReservationEndNanos;
  private boolean timerScheduled;

  AdmissionController(NodeContext context, OriginSettings settings) {
    double rate = settings.readsPerSecond() * RATE_SHARE;
    double burst = Math.max(1, settings.readsPerSecond() * BURST_SECONDS);
    this.context = context;
    this.bucket = new TokenBucket(context.getClock(), rate, burst);
    this.urgentRepairBucket =
        new TokenBucket(context.getClock(), rate * URGENT_REPAIR_SHARE, burst);
    this.nanosPerRead = 1e9 / rate;
    this.maxQueueWaitNanos = settings.maxQueueWait().toNanos();
    this.maxChunkSize = (int) Math.max(1, burst / 4);
    this.maxRepairReserve = Math.floor(burst * 0.5);
    this.repairReservationEndNanos = context.getClock().readNanos();
    // The reserves let a burst of a higher priority pass without waiting.
    queues.put(ReadPriority.HIGH, new WaitQueue(0, 10));
    queues.put(ReadPriority.NORMAL, new WaitQueue(Math.floor(burst * 0.15), 25));
    queues.put(ReadPriority.BACKGROUND, new WaitQueue(Math.floor(burst * 0.5), 100));
  }

  void submitTask(Task task, int readCount, ReadPriority priority, long maxWaitNanos) {
    WaitQueue queue = requireNonNull(queues.get(priority));
    long queuedReadCount = 0;
    for (WaitQueue precedingQueue : queues.values()) {
      queuedReadCount += precedingQueue.readCount;
      if (precedingQueue.equals(queue)) {
        break;
      }
    }
    if (queuedReadCount == 0 && tryAcquire(queue, readCount)) {
      task.onAdmitted(readCount);
      return;
    }
    long nowNanos = context.getClock().readNanos();
    if (queue.entries.isEmpty() && nowNanos - queue.contendedAtNanos > OVERLOAD_END_NANOS) {
      queue.contendedSinceNanos = nowNanos;
    }
    queue.contendedAtNanos = nowNanos;
    long waitLimitNanos = Math.min(maxWaitNanos, maxQueueWaitNanos);
    long expectedWaitNanos =
        bucket.computeWaitNanos(computeReserve(queue) + (double) queuedReadCount);
    boolean standing = nowNanos - queue.contendedSinceNanos > STANDING_QUEUE_NANOS;
    if (expectedWaitNanos > waitLimitNanos
        || (standing && expectedWaitNanos > STANDING_QUEUE_WAIT_NANOS)) {
      task.onRefused(createRefusal(queue, expectedWaitNanos));
      return;
    }
    var entry = new Entry(task, readCount);
    setDeadline(entry, nowNanos + waitLimitNanos + MIN_TIMER_NANOS);
    queue.entries.add(entry);
    queue.readCount += readCount;
    if (queuedReadCount == 0) {
      admitQueuedTasks();
    }
  }

  /**
   * Returns how many records a gap repair may read now. One record can keep every entry of its slot
   * usable, so an urgent repair precedes all reads of rows, up to a share of the capacity. Others
   * yield to them.
   */
  int countRepairReads(boolean urgent) {
    double tokenCount = bucket.getAvailableTokens();
    double spareCount = tokenCount - requireNonNull(queues.get(ReadPriority.BACKGROUND)).reserve;
    return (int)
        Math.max(
            spareCount, urgent ? Math.min(tokenCount, urgentRepairBucket.getAvailableTokens()) : 0);
  }

  /** Charges at most the reads that {@link #countRepairReads} has just allowed. */
  void chargeRepairReads(int readCount, boolean urgent) {
    bucket.tryAcquire(readCount);
    if (urgent) {
      urgentRepairBucket.tryAcquire(readCount);
    }
  }

  /** Makes reads of rows leave tokens for the next attempt of an urgent repair that found none. */
  void reserveRepairReads() {
    repairReservationEndNanos = context.getClock().readNanos() + REPAIR_RESERVATION_NANOS;
  }

  /** Returns the number of tokens that the reads of {@code queue} must leave in the bucket. */
  private double computeReserve(WaitQueue queue) {
    return context.getClock().readNanos() - repairReservationEndNanos < 0
        ? queue.reserve + Math.min(maxRepairReserve, urgentRepairBucket.getAvailableTokens())
        : queue.reserve;
  }

  private boolean tryAcquire(WaitQueue queue, int readCount) {
    return bucket.getAvailableTokens() >= computeReserve(queue) + readCount
        && bucket.tryAcquire(readCount);
  }

  private void setDeadline(Entry entry, long turnDeadlineNanos) {
    entry.deadlineNanos = turnDeadlineNanos + (long) (getChunkSize(entry) * nanosPerRead);
  }

  private int getChunkSize(Entry entry) {
    return Math.min(maxChunkSize, entry.remainingCount);
  }

  private void admitQueuedTasks() {
    for (WaitQueue queue : queues.values()) {
      while (!queue.entries.isEmpty()) {
        Entry entry = queue.entries.getFirst();
        int chunkSize = getChunkSize(entry);
        if (!tryAcquire(queue, chunkSize)) {
          scheduleTimer(bucket.computeWaitNanos(computeReserve(queue) + chunkSize));
          return;
        }
        queue.readCount -= chunkSize;
        entry.remainingCount -= chunkSize;
        setDeadline(entry, context.getClock().readNanos() + NEXT_CHUNK_TIMEOUT_NANOS);
        if (entry.remainingCount == 0) {
          queue.entries.removeFirst();
        }
        entry.task.onAdmitted(chunkSize);
      }
    }
  }

  private void scheduleTimer(long delayNanos) {
    if (!timerScheduled) {
      timerScheduled = true;
      context.schedule(Math.clamp(delayNanos, MIN_TIMER_NANOS, MAX_TIMER_NANOS), this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    admitQueuedTasks();
    long nowNanos = context.getClock().readNanos();
    for (WaitQueue queue : queues.values()) {
      while (!queue.entries.isEmpty() && nowNanos - queue.entries.getFirst().deadlineNanos > 0) {
        Entry entry = queue.entries.removeFirst();
        queue.readCount -= entry.remainingCount;
        context.getMetrics().getCounter("admission_timeouts_total").increment();
        entry.task.onRefused(createRefusal(queue, 0));
      }
    }
  }

  private static RequestError createRefusal(WaitQueue queue, long expectedWaitNanos) {
    long retryMillis =
        Math.clamp(expectedWaitNanos / 1_000_000, queue.minRetryMillis, MAX_RETRY_MILLIS);
    return new RequestError(
        ErrorCode.OVERLOADED,
        "the database's read capacity is exhausted",
        (int) retryMillis,
        null,
        null);
  }

  private final class WaitQueue {
    private final Deque<Entry> entries = new ArrayDeque<>();
    // The number of tokens that this priority must leave in the bucket.
    private final double reserve;
    private final long minRetryMillis;
    private long readCount;
    // When the latest and the first request of an overload found no token.
    private long contendedAtNanos = context.getClock().readNanos();
    private long contendedSinceNanos = contendedAtNanos;

    WaitQueue(double reserve, long minRetryMillis) {
      this.reserve = reserve;
      this.minRetryMillis = minRetryMillis;
    }
  }

  private static final class Entry {
    private final Task task;
    private int remainingCount;
    private long deadlineNanos;

    Entry(Task task, int remainingCount) {
      this.task = task;
      this.remainingCount = remainingCount;
    }
  }
}
