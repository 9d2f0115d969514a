package dev.fencecache.transport;

import dev.fencecache.core.metrics.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The one UDP socket of an event loop, which all its datagram paths share. Confined to the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure is a lost datagram.
final class DatagramEndpoint extends SimpleChannelInboundHandler<DatagramPacket> {
  /** An MTU of 1,500 less the IPv6 and UDP headers. */
  static final int MAX_DATAGRAM_BYTES = 1452;

  private static final int DATAGRAMS_PER_READ = 10;
  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  private final NettyRuntime runtime;
  private final Channel channel = new EpollDatagramChannel();
  private final Map<Long, DatagramPath> pathsById = new HashMap<>();
  private final byte[] datagram = new byte[MAX_DATAGRAM_BYTES];
  private final Runnable flushTask = this::flushChannel;
  private final Counter sentCounter;
  private boolean flushRequested;
  private boolean sweeping;

  DatagramEndpoint(NettyRuntime runtime, InetAddress localAddress) {
    this.runtime = runtime;
    sentCounter = runtime.getMetrics().getCounter("sent_datagrams_total");
    channel.config().setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, MAX_DATAGRAM_BYTES);
    channel.config().setOption(ChannelOption.SO_RCVBUF, 4 << 20);
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(DATAGRAMS_PER_READ * MAX_DATAGRAM_BYTES))
        .<FixedRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(1);
    channel.pipeline().addLast(this);
    runtime.getEventLoop().register(channel);
    channel.bind(new InetSocketAddress(localAddress, 0));
  }

  void startSweeps() {
    if (!sweeping) {
      sweeping = true;
      runtime.scheduleRepeating(
          SWEEP_INTERVAL_NANOS,
          () -> List.copyOf(pathsById.values()).forEach(DatagramPath::resendOverdueGets));
    }
  }

  int getPort() {
    return ((InetSocketAddress) channel.localAddress()).getPort();
  }

  boolean tryAddPath(long pathId, DatagramPath path) {
    return pathsById.putIfAbsent(pathId, path) == null;
  }

  void removePath(long pathId, DatagramPath path) {
    pathsById.remove(pathId, path);
  }

  /** Sends at the end of the iteration, in one system call with the datagrams to other peers. */
  void sendFrames(long pathId, DatagramCipher cipher, ByteBuf frames, InetSocketAddress recipient) {
    int length = cipher.sealFrames(pathId, frames, datagram);
    channel.write(
        new DatagramPacket(
            channel.alloc().ioBuffer(length).writeBytes(datagram, 0, length), recipient),
        channel.voidPromise());
    sentCounter.increment();
    if (!flushRequested) {
      flushRequested = true;
      runtime.executeAfterIteration(flushTask);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    ByteBuf content = packet.content();
    int length = content.readableBytes();
    if (length > DatagramCipher.OVERHEAD_BYTES && length <= MAX_DATAGRAM_BYTES) {
      DatagramPath path = pathsById.get(content.getLong(content.readerIndex()));
      if (path != null) {
        content.readBytes(datagram, 0, length);
        path.receiveDatagram(datagram, length);
      }
    }
  }

  private void flushChannel() {
    flushRequested = false;
    channel.flush();
  }
}
