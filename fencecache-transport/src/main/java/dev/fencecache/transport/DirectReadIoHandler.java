package dev.fencecache.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Wraps Netty's epoll handler so that a connection can take a socket's read events itself, which
 * skips the channel's allocator and pipeline. All other events still reach the channel. Shared
 * memory is polled after the sockets.
 */
final class DirectReadIoHandler implements IoHandler {
  private static final int READABLE = EpollIoOps.EPOLLIN.value();
  private static final int HANGUP = EpollIoOps.EPOLLRDHUP.value();
  private static final int WAITING_HANGUPS_PER_HANDLED = 32;

  private final IoHandler delegate;
  private final IdentityHashMap<FileDescriptor, Handle> handles = new IdentityHashMap<>();

  // Closing a channel runs rarely used code for most of a millisecond, so the hang-ups of peers
  // that fail together are spread over several polls. Epoll reports a skipped one again.
  private int hangupCount;
  private int maxHangupCount;

  private final SharedMemoryPoller poller = new SharedMemoryPoller();
  private final LoopLock loopLock = new LoopLock();

  DirectReadIoHandler(ThreadAwareExecutor executor) {
    SelectStrategy strategy =
        (nonBlockingPoll, hasTasks) ->
            !hasTasks && prepareToSleep() ? SelectStrategy.SELECT : nonBlockingPoll.get();
    delegate =
        EpollIoHandler.newFactory(0, () -> strategy).newHandler(loopLock.guardExecutor(executor));
  }

  private boolean prepareToSleep() {
    boolean idle = poller.prepareToSleep();
    if (idle) {
      loopLock.startSleep();
    }
    return idle;
  }

  LoopLock getLoopLock() {
    return loopLock;
  }

  SharedMemoryPoller getPoller() {
    return poller;
  }

  /**
   * Calls {@code reader} whenever the registered socket has unread bytes. If it returns false, the
   * channel handles the event.
   */
  void setReader(FileDescriptor descriptor, BooleanSupplier reader) {
    Handle handle = handles.get(descriptor);
    if (handle != null) {
      handle.reader = reader;
    }
  }

  @Override
  public IoRegistration register(IoHandle channelHandle) throws Exception {
    var handle = new Handle((EpollIoHandle) channelHandle);
    IoRegistration registration = delegate.register(handle);
    handles.put(handle.fd(), handle);
    return registration;
  }

  @Override
  public void initialize() {
    loopLock.setLoopThread(Thread.currentThread());
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    maxHangupCount = 1 + hangupCount / WAITING_HANGUPS_PER_HANDLED;
    hangupCount = 0;
    int eventCount;
    try {
      eventCount = delegate.run(loopLock.guardContext(context));
    } finally {
      loopLock.endSleep();
    }
    return eventCount + poller.pollLinks();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private @Nullable BooleanSupplier reader;

    Handle(EpollIoHandle channelHandle) {
      this.channelHandle = channelHandle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      loopLock.endSleep();
      int events = ((EpollIoEvent) event).ops().value();
      if (reader != null && (events & HANGUP) != 0 && ++hangupCount > maxHangupCount) {
        return;
      }
      if (reader == null || events != READABLE || !reader.getAsBoolean()) {
        channelHandle.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channelHandle.fd();
    }

    @Override
    public void registered() {
      channelHandle.registered();
    }

    @Override
    public void unregistered() {
      handles.remove(fd());
      channelHandle.unregistered();
    }

    @Override
    public void close() throws IOException {
      try {
        channelHandle.close();
      } catch (Exception e) {
        throw new IOException("cannot close descriptor=" + fd(), e);
      }
    }
  }
}
