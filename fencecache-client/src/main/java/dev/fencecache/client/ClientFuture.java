package dev.fencecache.client;

import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.exception.FenceCacheException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that, like its dependent stages, refuses to be awaited on the event loop. */
class ClientFuture<T> extends CompletableFuture<T> {
  private final EventLoopGuard guard;

  // Set and read by the watchdog.
  long startedAtNanos;
  long timeoutNanos;
  @Nullable UUID requestId;
  boolean overdue;

  // A completion that misses these writes only retains the result until the watchdog's next check.
  private int logIndex;
  private volatile @Nullable CallLog log;

  ClientFuture(EventLoopGuard guard) {
    this.guard = guard;
  }

  /** Returns the result, or throws the failure with the caller's stack trace. */
  final T await() {
    try {
      return join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof FenceCacheException error) {
        error.fillInStackTrace();
        throw error;
      }
      throw e;
    }
  }

  final void setLogElement(CallLog callLog, int index) {
    logIndex = index;
    log = callLog;
  }

  /** Completes the future with the engine's result, and returns false if it had ended. */
  final boolean completeCall(T value) {
    CallLog callLog = log;
    if (callLog != null) {
      log = null;
      callLog.endCall(logIndex);
    }
    return complete(value);
  }

  /** Completes the future with the engine's error, which its caller may no longer wait for. */
  final void failCall(FenceCacheException error, SessionState session) {
    if (!completeExceptionally(error)) {
      session.restoreLoss(error);
    }
  }

  /** Returns the error of a failed future, and otherwise null. */
  final @Nullable Throwable peekError() {
    return isCompletedExceptionally() ? handle((result, error) -> error).join() : null;
  }

  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(guard);
  }

  @Override
  public final T join() {
    checkWaitAllowed();
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    checkWaitAllowed();
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitAllowed();
    return super.get(timeout, unit);
  }

  private void checkWaitAllowed() {
    if (!isDone()) {
      guard.prepareToBlock();
    }
  }
}
