package dev.fencecache.client.engine.operation;

import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.metrics.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands operations from callers to an {@link OperationScheduler}, and bounds the weight of those in
 * progress. Thread-safe.
 */
public final class SubmissionQueue {
  static final String CLOSED_MESSAGE = "the client is closed";
  private static final String SATURATED_MESSAGE = "the client's event loop is saturated";
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final String limitMessage;
  private final long maxWeight;
  private final Runnable wakeUp;
  private final Counter refusalCounter;
  private final List<Operation> operations = new ArrayList<>();
  private final AtomicLong finishedWeight = new AtomicLong();
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private volatile boolean saturated;
  private volatile BooleanSupplier callerMayWait = () -> false;
  private volatile long minDelayedTimeoutNanos;
  private volatile boolean polled;
  // The calls that could have waited for a poll, less those whose caller then blocked.
  private final AtomicInteger delayableCallCount = new AtomicInteger();
  private long submittedWeight;
  private boolean closed;

  SubmissionQueue(String limitName, long maxWeight, Counter refusalCounter, Runnable wakeUp) {
    this.limitMessage = "the client has reached " + limitName + "=" + maxWeight;
    this.maxWeight = maxWeight;
    this.refusalCounter = refusalCounter;
    this.wakeUp = wakeUp;
  }

  /** Either all of {@code batch} start on the event loop, or all end on one thread. */
  public void submit(List<? extends Operation> batch) {
    String refusal = tryAddOperations(batch);
    if (refusal == null) {
      boolean delayable = callerMayWait.getAsBoolean() && haveLongTimeouts(batch);
      if (delayable) {
        delayableCallCount.incrementAndGet();
      }
      if (!delayable || !polled) {
        wakeEventLoop();
      }
      return;
    }
    for (Operation operation : batch) {
      if (refusal.equals(CLOSED_MESSAGE)) {
        operation.deliverFailure(new UnavailableException(refusal));
      } else if (!operation.tryAnswerLocally(/* started= */ false)) {
        refusalCounter.increment();
        operation.deliverFailure(new OverloadedException(refusal, RETRY_DELAY));
      }
    }
  }

  /**
   * Lets operations with at least {@code minTimeoutNanos} wait for a poll, if {@code condition}
   * holds on the thread that submits them.
   */
  void allowDelay(BooleanSupplier condition, long minTimeoutNanos) {
    minDelayedTimeoutNanos = minTimeoutNanos;
    callerMayWait = condition;
  }

  /** Starts the waiting operations, because a caller is about to block on one of them. */
  public void endDelay() {
    delayableCallCount.decrementAndGet();
    if (polled) {
      wakeEventLoop();
    }
  }

  /**
   * While the event loop polls, it is not woken. After it stops, it must take the operations once
   * more.
   */
  void setPolled(boolean polled) {
    this.polled = polled;
  }

  /** Returns the number of calls since the previous one that could have waited for a poll. */
  int takeDelayableCallCount() {
    return Math.max(0, delayableCallCount.getAndSet(0));
  }

  public long getMaxWeight() {
    return maxWeight;
  }

  /** Fails the operations that have not been taken, and all later ones. */
  public void close() {
    var remaining = new ArrayList<Operation>();
    synchronized (this) {
      closed = true;
      moveOperations(remaining);
    }
    submit(remaining);
  }

  /** Moves the submitted operations to {@code target}, oldest first, and returns their count. */
  synchronized int moveOperations(Collection<Operation> target) {
    wakeUpPending.set(false);
    int count = operations.size();
    target.addAll(operations);
    operations.clear();
    return count;
  }

  long getRefusalCount() {
    return refusalCounter.getCount();
  }

  synchronized int getOperationCount() {
    return operations.size();
  }

  /** Only the event loop may call this. */
  void releaseWeight(int weight) {
    finishedWeight.lazySet(finishedWeight.get() + weight);
  }

  /** While the event loop is saturated, new operations are refused. */
  void setSaturated(boolean saturated) {
    this.saturated = saturated;
  }

  /** Returns null, or the reason why {@code batch} is refused. */
  private synchronized @Nullable String tryAddOperations(List<? extends Operation> batch) {
    long weight = 0;
    for (Operation operation : batch) {
      weight += operation.getWeight();
    }
    long unfinishedWeight = submittedWeight - finishedWeight.get();
    if (closed) {
      return CLOSED_MESSAGE;
    } else if (saturated) {
      return SATURATED_MESSAGE;
    } else if (unfinishedWeight > 0 && unfinishedWeight + weight > maxWeight) {
      // A batch that exceeds maxWeight by itself could otherwise never start.
      return limitMessage;
    }
    operations.addAll(batch);
    submittedWeight += weight;
    return null;
  }

  private boolean haveLongTimeouts(List<? extends Operation> batch) {
    for (Operation operation : batch) {
      if (operation.getDeadlineNanos() - operation.startedAtNanos < minDelayedTimeoutNanos) {
        return false;
      }
    }
    return true;
  }

  private void wakeEventLoop() {
    if (!wakeUpPending.get() && wakeUpPending.compareAndSet(false, true)) {
      try {
        wakeUp.run();
      } catch (RuntimeException | Error e) {
        wakeUpPending.set(false);
        throw e;
      }
    }
  }
}
