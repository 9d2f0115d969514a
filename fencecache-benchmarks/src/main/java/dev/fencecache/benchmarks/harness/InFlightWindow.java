package dev.fencecache.benchmarks.harness;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the asynchronous calls that one thread has in progress, and reports their first failure.
 */
public final class InFlightWindow {
  private final int size;
  private final Semaphore permits;
  private int reservedCount;
  private volatile @Nullable Throwable failure;

  public InFlightWindow(int size) {
    this.size = size;
    this.permits = new Semaphore(size);
  }

  /** Waits until the window has capacity, then starts {@code call}. */
  public void startCall(Supplier<CompletableFuture<?>> call) {
    if (reservedCount == 0) {
      // Waking this thread for each reply would cost more than the calls being measured.
      reservedCount = Math.ceilDiv(size, 2);
      permits.acquireUninterruptibly(reservedCount);
      checkFailure();
    }
    CompletableFuture<?> future = call.get();
    if (future.isDone() && !future.isCompletedExceptionally()) {
      return;
    }
    reservedCount--;
    var _ =
        future.whenComplete(
            (_, error) -> {
              if (error != null) {
                failure = error;
              }
              permits.release();
            });
  }

  public void waitUntilEmpty() {
    permits.acquireUninterruptibly(size - reservedCount);
    reservedCount = size;
    checkFailure();
  }

  private void checkFailure() {
    if (failure != null) {
      throw new IllegalStateException("a benchmark call failed: " + failure, failure);
    }
  }
}
