package dev.fencecache.client.engine.operation;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands operations from callers to an {@link OperationScheduler}, and bounds the weight of those in
 * progress. The event loop touches it once per batch, so its memory stays in the caller's CPU
 * cache. Thread-safe.
 */
public final class SubmissionQueue {
  public static final String CLOSED_MESSAGE = "the client is closed";
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private enum Refusal {
    CLOSED,
    SATURATED,
    FULL
  }

  private final String limitMessage;
  private final long maxWeight;
  private final LongSupplier finishedWeightSource;
  private final Runnable wakeUp;
  private List<Operation> operations = new ArrayList<>();
  private long submittedWeight;
  // A lower bound, which is read again only when the limit appears to be reached.
  private long finishedWeight;
  private boolean wakeUpNeeded = true;
  private boolean saturated;
  private boolean closed;

  public SubmissionQueue(
      String limitName, long maxWeight, LongSupplier finishedWeightSource, Runnable wakeUp) {
    this.limitMessage = "the client has reached " + limitName + "=" + maxWeight;
    this.maxWeight = maxWeight;
    this.finishedWeightSource = finishedWeightSource;
    this.wakeUp = wakeUp;
  }

  /**
   * Submits {@code head} and the operations linked from it. Either all of them start on the event
   * loop, or all end on one thread.
   */
  public void submit(Operation head) {
    long weight = 0;
    for (Operation operation = head; operation != null; operation = operation.next) {
      weight += operation.getWeight();
    }
    Refusal refusal;
    synchronized (this) {
      refusal = findRefusal(weight);
      if (refusal == null) {
        submittedWeight += weight;
        addOperations(head);
        if (!wakeUpNeeded) {
          return;
        }
        wakeUpNeeded = false;
      }
    }
    if (refusal == null) {
      wakeUp.run();
      return;
    }
    for (Operation operation = head; operation != null; operation = operation.next) {
      if (refusal == Refusal.CLOSED || !operation.tryAnswerLocally()) {
        operation.deliverFailure(createException(refusal));
      }
    }
  }

  /**
   * Removes and returns the submitted operations, oldest first.
   *
   * @param minPollingCount with at least this many, the caller must call again without a wake-up
   */
  synchronized List<Operation> takeOperations(int minPollingCount) {
    List<Operation> taken = operations;
    operations = new ArrayList<>(2 * taken.size());
    wakeUpNeeded = taken.size() < minPollingCount;
    return taken;
  }

  /**
   * Counts an operation that starts without being queued, unless {@link #submit} would refuse it.
   */
  synchronized boolean tryReserveWeight(long weight) {
    if (findRefusal(weight) != null) {
      return false;
    }
    submittedWeight += weight;
    return true;
  }

  synchronized int getOperationCount() {
    return operations.size();
  }

  /** While the event loop is saturated, new operations are refused. */
  synchronized void setSaturated(boolean saturated) {
    this.saturated = saturated;
  }

  /** Fails the operations that have not been taken, and all later ones. */
  public void close() {
    synchronized (this) {
      closed = true;
    }
    for (Operation operation : takeOperations(0)) {
      operation.deliverFailure(new UnavailableException(CLOSED_MESSAGE));
    }
  }

  private boolean hasCapacity(long weight) {
    long requiredFinishedWeight = submittedWeight + weight - maxWeight;
    if (finishedWeight < requiredFinishedWeight) {
      finishedWeight = finishedWeightSource.getAsLong();
    }
    return finishedWeight >= requiredFinishedWeight;
  }

  private void addOperations(Operation head) {
    for (Operation operation = head; operation != null; ) {
      Operation next = operation.next;
      operation.next = null;
      operations.add(operation);
      operation = next;
    }
  }

  private FenceCacheException createException(Refusal refusal) {
    return switch (refusal) {
      case CLOSED -> new UnavailableException(CLOSED_MESSAGE);
      case SATURATED ->
          new OverloadedException("the client's event loop is saturated", RETRY_DELAY);
      case FULL -> new OverloadedException(limitMessage, RETRY_DELAY);
    };
  }

  private @Nullable Refusal findRefusal(long weight) {
    if (closed) {
      return Refusal.CLOSED;
    } else if (saturated) {
      return Refusal.SATURATED;
    } else if (!hasCapacity(weight)) {
      return Refusal.FULL;
    }
    return null;
  }
}
