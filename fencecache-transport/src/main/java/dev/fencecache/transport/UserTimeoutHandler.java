package dev.fencecache.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sets {@code TCP_USER_TIMEOUT} only while a connection sends. Linux applies the option to
 * keepalive too, and would close an idle connection after one lost probe.
 */
final class UserTimeoutHandler extends ChannelOutboundHandlerAdapter {
  private static final int USER_TIMEOUT_MILLIS = 4000;

  /** Two intervals must be shorter than {@code TCP_KEEPIDLE}. */
  private static final long IDLE_CHECK_INTERVAL_SECONDS = 20;

  private final IntConsumer timeoutSetter;
  private @Nullable Future<?> idleCheck;
  private boolean flushedSinceCheck;

  /** {@code timeoutSetter} takes milliseconds, or 0 for the kernel's default. */
  UserTimeoutHandler(IntConsumer timeoutSetter) {
    this.timeoutSetter = timeoutSetter;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    flushedSinceCheck = true;
    if (idleCheck == null && context.channel().isOpen()) {
      timeoutSetter.accept(USER_TIMEOUT_MILLIS);
      scheduleIdleCheck(context);
    }
    context.flush();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (idleCheck != null) {
      idleCheck.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  private void scheduleIdleCheck(ChannelHandlerContext context) {
    flushedSinceCheck = false;
    idleCheck =
        context
            .executor()
            .schedule(() -> checkIdle(context), IDLE_CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void checkIdle(ChannelHandlerContext context) {
    idleCheck = null;
    if (flushedSinceCheck) {
      scheduleIdleCheck(context);
    } else if (context.channel().isOpen()) {
      timeoutSetter.accept(0);
    }
  }
}
