package dev.fencecache.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;

/** An event loop that can report the time that it spends outside its wait for events. */
final class MeasuredEventLoop extends SingleThreadIoEventLoop {
  private volatile boolean measured;

  MeasuredEventLoop(
      ThreadFactory threadFactory, IoHandlerFactory handlerFactory, long taskQuantumMillis) {
    super(
        null,
        threadFactory,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        taskQuantumMillis);
  }

  long takeBusyNanos() {
    measured = true;
    return getAndResetAccumulatedActiveTimeNanos();
  }

  /** Netty times I/O only if this is true. No loop is suspended, since none belongs to a group. */
  @Override
  protected boolean isSuspensionSupported() {
    return measured;
  }
}
