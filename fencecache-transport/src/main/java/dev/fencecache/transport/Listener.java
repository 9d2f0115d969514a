package dev.fencecache.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** Accepts channels and passes them on unregistered, so that their event loop can be chosen. */
final class Listener extends ChannelInboundHandlerAdapter {
  private final Consumer<Channel> acceptor;

  private Listener(Consumer<Channel> acceptor) {
    this.acceptor = acceptor;
  }

  /** Returns the bound server channel. Blocks, so call it off the event loop. */
  static Channel bind(EventLoop eventLoop, SocketAddress address, Consumer<Channel> acceptor) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channelFactory(
                (ChannelFactory<ServerChannel>) () -> Sockets.createServerChannel(address))
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new Listener(acceptor))
            // The bootstrap requires a child handler, but no channel reaches its own acceptor.
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on address="
              + address.toString().replace('\0', '@')
              + ": "
              + binding.cause().getMessage(),
          new IOException(binding.cause()));
    }
    return binding.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object channel) {
    acceptor.accept((Channel) channel);
  }
}
