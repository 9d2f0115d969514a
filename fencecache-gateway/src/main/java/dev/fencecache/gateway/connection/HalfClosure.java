package dev.fencecache.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Lets a channel send after its input has ended. Netty 4.2.21 removes a socket from epoll when its
 * interest set becomes empty, and then fails to wait for {@code EPOLLOUT}. A permanent {@code
 * EPOLLERR}, which the kernel reports anyway, prevents that. No public method sets it.
 */
final class HalfClosure {
  private static final Method SET_FLAG = findSetFlagMethod();

  private HalfClosure() {}

  static void configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    if (channel instanceof AbstractEpollStreamChannel) {
      try {
        SET_FLAG.invoke(channel, Native.EPOLLERR);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot set EPOLLERR on channel=" + channel, e);
      }
    }
  }

  private static Method findSetFlagMethod() {
    try {
      Method method =
          AbstractEpollStreamChannel.class.getSuperclass().getDeclaredMethod("setFlag", int.class);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("Netty has no AbstractEpollChannel.setFlag", e);
    }
  }
}
