package dev.fencecache.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Creates and configures channels: epoll where it is available, otherwise NIO. */
final class Sockets {
  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel createServerChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /**
   * Makes the kernel close a connection to an unreachable host. Retransmission backoff would
   * otherwise keep it silent long after a partition has healed.
   */
  static void enableDeadPeerDetection(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 4000);
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 60);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 5);
    }
  }
}
