package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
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
import java.io.IOException;

/** Creates and configures channels: epoll where it is available, otherwise NIO. */
final class Sockets {
  private Sockets() {}

  /**
   * Writes {@code bytes} past the channel's pipeline and outbound buffer if nothing is queued
   * there. Returns whether the socket took them all; otherwise the rest stays readable.
   */
  static boolean tryWriteDirectly(Channel channel, ByteBuf bytes) {
    if (!(channel instanceof EpollSocketChannel socket)
        || !bytes.hasMemoryAddress()
        || socket.bytesBeforeUnwritable() <= socket.config().getWriteBufferHighWaterMark()) {
      return false;
    }
    try {
      bytes.skipBytes(
          socket
              .fd()
              .writeAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
      return !bytes.isReadable();
    } catch (IOException e) {
      // The channel's own write fails in the same way and closes it.
      return false;
    }
  }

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
