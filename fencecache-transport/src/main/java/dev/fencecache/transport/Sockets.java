package dev.fencecache.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;

/** Creates event loops and channels: epoll where it is available, otherwise NIO. */
final class Sockets {
  /** Tasks yield to socket reads and flushes after this long; Netty's default is a second. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  /** Linux's timeout for a delayed ACK is 40 ms, rounded to a timer tick of up to 10 ms. */
  static final long MIN_ACK_TIMEOUT_NANOS = 30_000_000;

  private static final boolean USES_EPOLL =
      NettyDefaults.mayLoadNativeLibraries() && Epoll.isAvailable();

  private Sockets() {}

  static MeasuredEventLoop createEventLoop(String threadName) {
    return new MeasuredEventLoop(
        new DefaultThreadFactory(threadName, true),
        USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
        TASK_QUANTUM_MILLIS);
  }

  static ChannelFactory<Channel> getChannelFactory() {
    return USES_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;
  }

  static ChannelFactory<ServerChannel> getServerChannelFactory(SocketAddress address) {
    if (address instanceof UnixDomainSocketAddress) {
      return USES_EPOLL ? EpollServerDomainSocketChannel::new : NioServerDomainSocketChannel::new;
    }
    return USES_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }

  /** Returns {@code address} in the form that the channels of this class bind. */
  static SocketAddress convertAddress(SocketAddress address) {
    return USES_EPOLL && address instanceof UnixDomainSocketAddress unixAddress
        ? new DomainSocketAddress(unixAddress.getPath().toString())
        : address;
  }

  /**
   * Makes the kernel hold the next ACK for a later request to carry. Linux stops doing so each time
   * a delayed ACK times out, which on a sparse connection costs a packet for the next reply.
   */
  static void enableDelayedAcks(Channel channel) {
    if (USES_EPOLL && channel.isOpen()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }
  }

  /** Makes a close, or the exit of this process, discard the bytes that have not been delivered. */
  static void enableResetOnClose(Channel channel) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
  }

  /**
   * Makes the kernel close a connection to an unreachable host. Retransmission backoff would
   * otherwise keep it silent long after a partition has healed.
   */
  static void enableDeadPeerDetection(Channel channel) {
    enableKeepalive(channel);
    if (USES_EPOLL) {
      channel
          .pipeline()
          .addLast(
              new UserTimeoutHandler(
                  timeoutMillis ->
                      channel
                          .config()
                          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis)));
    }
  }

  /** Makes the kernel close an idle connection to a lost host, which by default takes over 2 h. */
  static void enableKeepalive(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (USES_EPOLL) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 60);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 5);
    }
  }
}
