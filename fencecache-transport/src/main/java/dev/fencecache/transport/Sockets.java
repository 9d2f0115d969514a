package dev.fencecache.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandler;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and configures channels: epoll where it is available, otherwise NIO. */
final class Sockets {
  private static final int MIN_UNPRIVILEGED_PORT = 1024;
  private static final int DOMAIN_SEND_BUFFER_BYTES = 2 * 1024 * 1024;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final String LOOPBACK_ALGORITHM = "reno";
  static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
      new RawUnixChannelOption(
          Sockets.class.getName() + "#TCP_CONGESTION",
          IPPROTO_TCP,
          TCP_CONGESTION,
          LOOPBACK_ALGORITHM.length());

  // Loading these classes at the first connection failure would stall the event loop for 5-10 ms.
  static {
    Stream.of(
            "io.netty.channel.StacklessClosedChannelException",
            "io.netty.channel.AbstractChannel$AnnotatedConnectException",
            "io.netty.util.ReferenceCountUtil",
            "javax.net.ssl.SSLException")
        .forEach(Sockets::preloadClass);
    if (Epoll.isAvailable()) {
      preloadClass("io.netty.channel.unix.Errors");
      preloadClass("io.netty.channel.unix.Errors$NativeIoException");
    }
  }

  private Sockets() {}

  private static void preloadClass(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException e) {
      // The application's version of Netty lacks the class, and so never loads it.
    }
  }

  static IoHandler createIoHandler(ThreadAwareExecutor executor) {
    return Epoll.isAvailable()
        ? new DirectReadIoHandler(executor)
        : NioIoHandler.newFactory().newHandler(executor);
  }

  /**
   * Returns the Unix domain socket that a listener on {@code address} also binds, or null if there
   * is none. Any local process can bind a free name, so a privileged port has none.
   */
  static @Nullable SocketAddress findDomainAddress(InetSocketAddress address) {
    return Epoll.isAvailable()
            && address.getAddress().isLoopbackAddress()
            && address.getPort() >= MIN_UNPRIVILEGED_PORT
        ? new DomainSocketAddress(
            "\0fencecache:" + address.getAddress().getHostAddress() + ":" + address.getPort())
        : null;
  }

  static Channel createChannel(SocketAddress address) {
    if (address instanceof DomainSocketAddress) {
      return new EpollDomainSocketChannel();
    }
    return Epoll.isAvailable()
        ? selectCongestionControl(new EpollSocketChannel(), address)
        : new NioSocketChannel();
  }

  static ServerChannel createServerChannel(SocketAddress address) {
    if (address instanceof DomainSocketAddress) {
      return new EpollServerDomainSocketChannel();
    }
    return Epoll.isAvailable()
        ? selectCongestionControl(new EpollServerSocketChannel(), address)
        : new NioServerSocketChannel();
  }

  static void configureChannel(Channel channel) {
    if (channel instanceof EpollDomainSocketChannel) {
      // Unlike TCP's, this buffer does not grow with the traffic.
      channel.config().setOption(ChannelOption.SO_SNDBUF, DOMAIN_SEND_BUFFER_BYTES);
    } else {
      enableDeadPeerDetection(channel);
    }
  }

  /**
   * Loopback has no congestion, so a default of BBR would only add the cost of its pacing. Accepted
   * channels inherit their listener's algorithm.
   */
  private static <T extends Channel> T selectCongestionControl(T channel, SocketAddress address) {
    if (address instanceof InetSocketAddress inet
        && !inet.isUnresolved()
        && inet.getAddress().isLoopbackAddress()) {
      try {
        channel
            .config()
            .setOption(CONGESTION_CONTROL, StandardCharsets.US_ASCII.encode(LOOPBACK_ALGORITHM));
      } catch (ChannelException e) {
        // A sandbox can refuse the option, and the default algorithm is only slower.
      }
    }
    return channel;
  }

  /**
   * Makes the kernel close a connection to an unreachable host. Retransmission backoff would
   * otherwise keep it silent long after a partition has healed.
   */
  private static void enableDeadPeerDetection(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 4000);
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 60);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 5);
    }
  }
}
