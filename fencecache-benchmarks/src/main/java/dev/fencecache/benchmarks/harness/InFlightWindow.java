package dev.fencecache.benchmarks.harness;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the asynchronous calls that one thread has in progress, and reports their first failure.
 */
public final class InFlightWindow {
  private final int size;
  private final AtomicLong completedCount = new AtomicLong();
  private long startedCount;
  private long startLimit;
  private volatile long awaitedCount;
  private volatile @Nullable Thread waiter;
  private volatile @Nullable Throwable failure;

  public InFlightWindow(int size) {
    this.size = size;
  }

  /** Waits until the window has capacity, then starts {@code call}. */
  public void startCall(Supplier<CompletableFuture<?>> call) {
    waitForCapacity();
    addCall(call.get(), _ -> {});
  }

  /** Waits until another call may start. */
  public void waitForCapacity() {
    if (startedCount == startLimit) {
      // Waking this thread for each reply would cost more than the calls being measured.
      startLimit += Math.ceilDiv(size, 2);
      waitForCompletions(startLimit - size);
    }
  }

  /** Adds a call that has started. An exception from {@code resultCheck} counts as its failure. */
  public <T> void addCall(CompletableFuture<T> future, Consumer<? super T> resultCheck) {
    if (future.isDone() && !future.isCompletedExceptionally()) {
      resultCheck.accept(future.join());
      return;
    }
    startedCount++;
    var _ =
        future.whenComplete(
            (result, error) -> {
              try {
                if (error == null) {
                  resultCheck.accept(result);
                } else {
                  failure = error;
                }
              } catch (RuntimeException e) {
                failure = e;
              }
              if (completedCount.incrementAndGet() == awaitedCount) {
                LockSupport.unpark(waiter);
              }
            });
  }

  public void waitUntilEmpty() {
    waitForCompletions(startedCount);
  }

  private void waitForCompletions(long count) {
    waiter = Thread.currentThread();
    awaitedCount = count;
    while (completedCount.get() < count) {
      LockSupport.park(this);
    }
    if (failure != null) {
      throw new IllegalStateException("a benchmark call failed: " + failure, failure);
    }
  }
}
