package dev.fencecache.client;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.transport.NettyRuntime;
import org.jspecify.annotations.Nullable;

/** Turns a blocking call on the event loop, which would deadlock, into an error. Thread-safe. */
final class EventLoopGuard {
  private volatile @Nullable Thread eventLoopThread;

  EventLoopGuard(NodeContext context) {
    if (context instanceof NettyRuntime runtime) {
      eventLoopThread = runtime.call(Thread::currentThread);
    } else {
      context.execute(() -> eventLoopThread = Thread.currentThread());
    }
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
