package dev.fencecache.client;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A future that, like its dependent stages, refuses to be awaited on the event loop.
 *
 * <p>It acknowledges a {@link HistoryChangedException} once a wait throws it or a dependent stage
 * receives it. A call is abandoned if any of its stages is completed from outside, or a wait for
 * one ends early. Its dependent stages then no longer count as receivers.
 */
class ClientFuture<T> extends CompletableFuture<T> {
  private final EventLoopGuard guard;

  // A completion that misses this write only retains the result until the next check.
  CallWatchdog.@Nullable Entry watchdogEntry;

  // The call's own future, which holds the following fields for all its stages.
  private final ClientFuture<?> root;
  private volatile @Nullable HistoryChangedException historyError;
  private volatile boolean hasDependentStage;
  private volatile boolean abandoned;

  ClientFuture(EventLoopGuard guard) {
    this.guard = guard;
    this.root = this;
  }

  private ClientFuture(ClientFuture<?> root) {
    this.guard = root.guard;
    this.root = root;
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

  /** Completes the future with the engine's result. */
  final void completeCall(T value) {
    CallWatchdog.Entry entry = watchdogEntry;
    if (entry != null) {
      entry.future = null;
    }
    super.complete(value);
  }

  /** Completes the future with the engine's error. */
  final void failCall(FenceCacheException error) {
    if (error instanceof HistoryChangedException change) {
      historyError = change;
      acknowledgeForDependentStage();
      super.completeExceptionally(abandoned ? change.copyWithoutAcknowledgement() : change);
    } else {
      super.completeExceptionally(error);
    }
  }

  @Override
  public final boolean complete(T value) {
    abandonCall();
    return super.complete(value);
  }

  @Override
  public final boolean completeExceptionally(Throwable error) {
    abandonCall();
    return super.completeExceptionally(error);
  }

  @Override
  public final boolean cancel(boolean mayInterruptIfRunning) {
    abandonCall();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
    root.hasDependentStage = true;
    root.acknowledgeForDependentStage();
    return new ClientFuture<>(root);
  }

  @Override
  public final T join() {
    checkWaitAllowed();
    try {
      return super.join();
    } catch (CompletionException e) {
      acknowledgeCause(e);
      throw e;
    }
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    checkWaitAllowed();
    try {
      return super.get();
    } catch (ExecutionException e) {
      acknowledgeCause(e);
      throw e;
    } catch (InterruptedException e) {
      abandonCall();
      throw e;
    }
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkWaitAllowed();
    try {
      return super.get(timeout, unit);
    } catch (ExecutionException e) {
      acknowledgeCause(e);
      throw e;
    } catch (InterruptedException | TimeoutException e) {
      abandonCall();
      throw e;
    }
  }

  private void abandonCall() {
    root.abandoned = true;
    HistoryChangedException error = historyError;
    if (error != null) {
      // A concurrent failCall may have acknowledged the error, so it must be the outcome.
      super.completeExceptionally(error);
    }
  }

  private void acknowledgeForDependentStage() {
    HistoryChangedException error = historyError;
    if (error != null && hasDependentStage && !abandoned) {
      error.acknowledgeReceipt();
    }
  }

  private void acknowledgeCause(Exception thrown) {
    HistoryChangedException error = root.historyError;
    if (error != null && thrown.getCause() instanceof HistoryChangedException) {
      error.acknowledgeReceipt();
    }
  }

  private void checkWaitAllowed() {
    if (!isDone()) {
      guard.checkBlockingAllowed();
    }
  }
}
