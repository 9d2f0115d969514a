package dev.fencecache.client;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future that, like its dependent stages, refuses to be awaited on the event loop.
 *
 * <p>It acknowledges a {@link HistoryChangedException} once a wait throws it or a handler receives
 * it. A call is abandoned if any of its stages is completed from outside, or a wait for one ends
 * early. Its handlers then no longer count as receivers.
 */
class ClientFuture<T> extends CompletableFuture<T> {
  private final EventLoopGuard guard;

  // A completion that misses this write only retains the result until the next check.
  CallWatchdog.@Nullable Entry watchdogEntry;

  // The call's own future, whose field abandoned applies to all its stages.
  private final ClientFuture<?> root;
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
    super.completeExceptionally(
        error instanceof HistoryChangedException change
            ? new PendingHistoryException(change)
            : error);
  }

  /** Returns the error of a failed future, without acknowledging it, and otherwise null. */
  final @Nullable Throwable peekError() {
    return isCompletedExceptionally()
        ? super.handle((result, error) -> unwrapError(error)).join()
        : null;
  }

  @Override
  public final boolean complete(T value) {
    root.abandoned = true;
    return super.complete(value);
  }

  @Override
  public final boolean completeExceptionally(Throwable error) {
    root.abandoned = true;
    return super.completeExceptionally(error);
  }

  @Override
  public final boolean cancel(boolean mayInterruptIfRunning) {
    root.abandoned = true;
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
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
      root.abandoned = true;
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
      root.abandoned = true;
      throw e;
    }
  }

  /** The superclass would cancel its timer in a handler, which would count as a receiver. */
  @Override
  public final CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return runOnTimeout(timeout, unit, this::completeExceptionally);
  }

  @Override
  public final CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return runOnTimeout(timeout, unit, error -> complete(value));
  }

  @Override
  public final <U> CompletableFuture<U> handle(
      BiFunction<? super T, Throwable, ? extends U> handler) {
    return super.handle((result, error) -> handler.apply(result, receiveError(error)));
  }

  @Override
  public final <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> handler) {
    return super.handleAsync((result, error) -> handler.apply(result, receiveError(error)));
  }

  @Override
  public final <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> handler, Executor executor) {
    return super.handleAsync(
        (result, error) -> handler.apply(result, receiveError(error)), executor);
  }

  @Override
  public final CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> handler) {
    return super.whenComplete((result, error) -> handler.accept(result, receiveError(error)));
  }

  @Override
  public final CompletableFuture<T> whenCompleteAsync(
      BiConsumer<? super T, ? super Throwable> handler) {
    return super.whenCompleteAsync((result, error) -> handler.accept(result, receiveError(error)));
  }

  @Override
  public final CompletableFuture<T> whenCompleteAsync(
      BiConsumer<? super T, ? super Throwable> handler, Executor executor) {
    return super.whenCompleteAsync(
        (result, error) -> handler.accept(result, receiveError(error)), executor);
  }

  @Override
  public final CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> handler) {
    return super.exceptionally(handler.compose(this::receiveError));
  }

  @Override
  public final CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> handler) {
    return super.exceptionallyAsync(handler.compose(this::receiveError));
  }

  @Override
  public final CompletableFuture<T> exceptionallyAsync(
      Function<Throwable, ? extends T> handler, Executor executor) {
    return super.exceptionallyAsync(handler.compose(this::receiveError), executor);
  }

  @Override
  public final CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> handler) {
    return super.exceptionallyCompose(handler.compose(this::receiveError));
  }

  @Override
  public final CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> handler) {
    return super.exceptionallyComposeAsync(handler.compose(this::receiveError));
  }

  @Override
  public final CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> handler, Executor executor) {
    return super.exceptionallyComposeAsync(handler.compose(this::receiveError), executor);
  }

  private CompletableFuture<T> runOnTimeout(
      long timeout, TimeUnit unit, Consumer<Throwable> action) {
    var unused =
        allOf(this)
            .orTimeout(timeout, unit)
            .whenComplete(
                (result, error) -> {
                  if (error instanceof TimeoutException) {
                    action.accept(error);
                  }
                });
    return this;
  }

  private @Nullable Throwable receiveError(@Nullable Throwable error) {
    if (error instanceof PendingHistoryException pending && !root.abandoned) {
      pending.error.acknowledgeReceipt();
    }
    return unwrapError(error);
  }

  /** Gives a history error the form that any other error has in this stage. */
  private @Nullable Throwable unwrapError(@Nullable Throwable error) {
    if (error instanceof PendingHistoryException pending) {
      return equals(root) ? pending.error : new CompletionException(pending.error);
    }
    return error;
  }

  private static void acknowledgeCause(Exception thrown) {
    if (thrown.getCause() instanceof HistoryChangedException error) {
      error.acknowledgeReceipt();
    }
  }

  private void checkWaitAllowed() {
    if (!isDone()) {
      guard.checkBlockingAllowed();
    }
  }
}
