package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.runtime.Connection;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Accepts and connects channels and runs their TLS handshakes, on an event loop of its own, so that
 * none of this delays a request. Thread-safe.
 *
 * <p>A channel changes its event loop when it has opened. Until then only this class's loop may
 * close it: a close from another thread could be queued on the loop that the channel is leaving.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures complete the future of the channel.
final class ChannelOpener {
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  /** Connections must wait in the {@link HandshakeQueue}, and not in the kernel's FIFO backlog. */
  private static final int MAX_ACCEPTS_PER_POLL = 128;

  private final EventLoop eventLoop = Sockets.createEventLoop("fencecache-handshake");
  private final HandshakeQueue handshakes = new HandshakeQueue(eventLoop);
  private final NameResolver resolver;
  private final ConnectionQuota quota;
  private final ErrorReporter errors;

  ChannelOpener(NameResolver resolver, ErrorReporter errors) {
    this.resolver = resolver;
    this.errors = errors;
    quota = new ConnectionQuota(errors);
  }

  ConnectionQuota getQuota() {
    return quota;
  }

  /** Returns a bound listener, whose {@code acceptor} must call {@link #acceptChannel}. Blocks. */
  Channel bindListener(SocketAddress address, Consumer<Channel> acceptor) {
    quota.measureFreeDescriptors();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channelFactory(Sockets.getServerChannelFactory(address))
            .option(ChannelOption.SO_REUSEADDR, address instanceof InetSocketAddress ? true : null)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                // With respectMaybeMoreData, epoll accepts one connection per poll.
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
            .childHandler(createInitializer(acceptor.andThen(quota::addChannel)))
            .bind(Sockets.convertAddress(address))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on address=" + address + ": " + binding.cause().getMessage(),
          new IOException(binding.cause()));
    }
    return binding.channel();
  }

  /** Runs {@code initializer} on {@code target} once the accepted {@code channel} has opened. */
  void acceptChannel(
      Channel channel, @Nullable TlsContexts tls, EventLoop target, Consumer<Channel> initializer) {
    Future<?> timeout =
        eventLoop.schedule(
            () -> channel.close(), Connection.HANDSHAKE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    var opened = new CompletableFuture<Channel>();
    opened.whenComplete(
        (result, error) -> {
          timeout.cancel(false);
          String tlsFailure = error == null ? null : ErrorReporter.describeTlsFailure(error);
          if (error == null) {
            channel.pipeline().addLast(createInitializer(initializer));
          } else if (tlsFailure != null) {
            errors.reportDroppedConnection("tls", channel.remoteAddress(), tlsFailure);
          } else if (!(error instanceof IOException)) {
            errors.reportInternalError(error);
          }
        });
    var handover = new ChannelHandover(target, opened);
    if (tls != null) {
      handover.acceptTls(channel, tls, handshakes);
    }
    channel.pipeline().addLast(handover);
  }

  /**
   * Connects to {@code member}. The result succeeds on {@code target}, and can fail on any thread.
   * Cancelling it ends the attempt.
   */
  CompletableFuture<Channel> connectChannel(
      Member member, @Nullable TlsContexts tls, EventLoop target) {
    var opened = new CompletableFuture<Channel>();
    Consumer<Channel> initializer =
        channel -> {
          channel.pipeline().addLast(new ChannelHandover(target, opened));
          if (tls != null) {
            channel
                .pipeline()
                .addFirst(tls.createClientHandler(channel.alloc(), member.host(), member.port()));
          }
          // The thread of an asynchronous dependent can also run the other dependents of opened,
          // which must run on target.
          opened.exceptionally(
              error -> {
                eventLoop.execute(channel::close);
                return channel;
              });
        };
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(Sockets.getChannelFactory())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(createInitializer(initializer));
    resolver
        .resolveHost(member.host())
        .thenApplyAsync(address -> bootstrap.connect(address, member.port()), eventLoop)
        .whenComplete(
            (connecting, error) -> {
              if (error != null) {
                failAttempt(opened, error.getCause());
                return;
              }
              connecting.addListener(
                  result -> {
                    if (!result.isSuccess()) {
                      failAttempt(opened, result.cause());
                    }
                  });
            });
    return opened;
  }

  /** Closes the listeners and the channels that have not opened. */
  Future<?> close() {
    resolver.close();
    return eventLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS);
  }

  /** An event loop that is stopping rejects the attempt, which is not an internal error. */
  private void failAttempt(CompletableFuture<Channel> opened, @Nullable Throwable cause) {
    opened.completeExceptionally(eventLoop.isShuttingDown() ? new ClosedChannelException() : cause);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
