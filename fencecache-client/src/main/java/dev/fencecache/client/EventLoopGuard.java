package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.internal.CallTracer;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Protects callers from a blocked event loop: a blocking call on the loop is an error, and a call
 * that the loop does not end is failed from outside it. Thread-safe.
 */
final class EventLoopGuard {
  private volatile @Nullable Thread eventLoopThread;

  // Null in simulated time.
  private @Nullable CallWatchdog watchdog;
  private final long defaultTimeoutNanos;
  private final ClientEngine engine;
  final Clock clock;
  volatile @Nullable CallTracer tracer;

  EventLoopGuard(NodeContext context, ClientEngine engine, Duration defaultTimeout) {
    this.engine = engine;
    clock = context.getClock();
    defaultTimeoutNanos = defaultTimeout.toNanos();
    if (context instanceof NettyRuntime runtime) {
      Thread thread = runtime.call(Thread::currentThread);
      eventLoopThread = thread;
      watchdog = new CallWatchdog(thread);
      // A call on the event loop continues an earlier one, which may have been delayed already.
      engine.allowCallDelay(() -> !Thread.currentThread().equals(thread));
    } else {
      context.execute(() -> eventLoopThread = Thread.currentThread());
    }
  }

  /**
   * Returns {@code future}, which from now on ends by its timeout whatever the event loop does.
   *
   * @param operationName for the tracer
   * @param timeoutNanos 0 for the client's timeout
   * @param requestId that of a commit, and null for any other call
   */
  <T> ClientFuture<T> enforceTimeout(
      String operationName, ClientFuture<T> future, long timeoutNanos, @Nullable UUID requestId) {
    if (watchdog != null && !future.isDone()) {
      watchdog.addCall(future, resolveTimeoutNanos(timeoutNanos), requestId);
      CallTracer currentTracer = tracer;
      if (currentTracer != null) {
        currentTracer.traceCall(operationName, future);
      }
    }
    return future;
  }

  /** Returns {@code timeoutNanos}, or the client's timeout if it is 0. */
  long resolveTimeoutNanos(long timeoutNanos) {
    return timeoutNanos == 0 ? defaultTimeoutNanos : timeoutNanos;
  }

  /** Must precede each wait for a call. */
  void prepareToBlock() {
    checkBlockingAllowed();
    engine.endCallDelay();
  }

  void checkBlockingAllowed() {
    if (Thread.currentThread().equals(eventLoopThread)) {
      throw new IllegalStateException(
          "thread="
              + Thread.currentThread().getName()
              + " is the client's event loop, where a blocking call would deadlock; use the Async"
              + " form, or run the dependent action on an executor");
    }
  }
}
