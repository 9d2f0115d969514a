package dev.fencecache.workload.peer;

import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A reconnecting, pipelined connection for protocols whose replies are a line and an optional
 * payload, as in RESP2 and memcached's meta protocol. It shares the event loop of the database
 * driver and flushes once per loop iteration, like fencecache's own client, so that a comparison
 * measures the caching strategy. Confined to the event loop.
 */
final class PipelinedConnection {
  static final int NO_PAYLOAD = -1;
  static final byte[] LINE_END = {'\r', '\n'};

  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(250);

  /** A reply's first line, without its line ending, and its payload if it has one. */
  record Reply(String line, byte @Nullable [] payload) {
    /** Stands for the reply of a server that is down or too slow. */
    static final Reply UNAVAILABLE = new Reply("", null);
  }

  private record PendingCommand(long sentNanos, CompletableFuture<Reply> reply) {}

  private final NettyRuntime runtime;
  private final InetSocketAddress address;
  private final ToIntFunction<String> payloadLengthParser;
  private final @Nullable TlsContexts tls;
  private final Queue<PendingCommand> pendingCommands = new ArrayDeque<>();
  private Channel channel;
  private boolean flushScheduled;

  PipelinedConnection(
      NettyRuntime runtime,
      InetSocketAddress address,
      ToIntFunction<String> payloadLengthParser,
      @Nullable TlsContexts tls) {
    this.tls = tls;
    this.runtime = runtime;
    this.address = address;
    this.payloadLengthParser = payloadLengthParser;
    this.channel = openChannel();
  }

  /** Sends the concatenation of {@code parts}. The future never fails. */
  CompletableFuture<Reply> sendCommand(byte[]... parts) {
    if (!channel.isActive()) {
      return CompletableFuture.completedFuture(Reply.UNAVAILABLE);
    }
    var command = new PendingCommand(runtime.readNanos(), new CompletableFuture<>());
    pendingCommands.add(command);
    var _ = channel.write(Unpooled.wrappedBuffer(parts), channel.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      runtime.execute(
          () -> {
            flushScheduled = false;
            channel.flush();
          });
    }
    return command.reply();
  }

  private Channel openChannel() {
    return new Bootstrap()
        .group(runtime.getEventLoop())
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel newChannel) {
                if (tls != null) {
                  newChannel
                      .pipeline()
                      .addLast(
                          tls.createClientHandler(
                              newChannel.alloc(), address.getHostString(), address.getPort()));
                }
                newChannel.pipeline().addLast(new ReplyDecoder());
              }
            })
        .connect(address)
        .channel();
  }

  /** Reconnects, or closes the connection if a reply is overdue. */
  void checkConnection() {
    PendingCommand oldest = pendingCommands.peek();
    if (oldest == null && !channel.isOpen()) {
      channel = openChannel();
    } else if (oldest != null
        && runtime.readNanos() - oldest.sentNanos() > REPLY_TIMEOUT.toNanos()) {
      var _ = channel.close();
    }
  }

  private final class ReplyDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int lineFeedOffset = input.bytesBefore((byte) '\n');
      if (lineFeedOffset < 0) {
        return;
      }
      String line =
          input.toString(input.readerIndex(), lineFeedOffset - 1, StandardCharsets.US_ASCII);
      int payloadLength = payloadLengthParser.applyAsInt(line);
      int replyLength =
          lineFeedOffset + 1 + (payloadLength == NO_PAYLOAD ? 0 : payloadLength + LINE_END.length);
      if (input.readableBytes() < replyLength) {
        return;
      }
      byte[] payload = null;
      if (payloadLength != NO_PAYLOAD) {
        payload = new byte[payloadLength];
        input.getBytes(input.readerIndex() + lineFeedOffset + 1, payload);
      }
      input.skipBytes(replyLength);
      pendingCommands.remove().reply().complete(new Reply(line, payload));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      while (!pendingCommands.isEmpty()) {
        pendingCommands.remove().reply().complete(Reply.UNAVAILABLE);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      runtime.getMetrics().getCounter("cache_connection_errors_total").increment();
      var _ = context.close();
    }
  }
}
