package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BusyTimeTest {
  private static final long BLOCKED_NANOS = 50_000_000;

  @Test
  void countsTimeInChannelHandler() throws IOException, InterruptedException {
    try (var runtime = new NettyRuntime("node", TransportSettings.createDefault())) {
      Channel listener =
          runtime.bindServer(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              channel -> channel.pipeline().addLast(new SlowEcho()));
      try (var socket = new Socket()) {
        socket.connect(listener.localAddress());
        exchangeByte(socket);
        runtime.takeBusyNanos();
        exchangeByte(socket);
        runtime.call(runtime::takeBusyNanos);

        exchangeByte(socket);

        long busyNanos = runtime.call(runtime::takeBusyNanos);
        assertThat(busyNanos).isGreaterThanOrEqualTo(BLOCKED_NANOS);
      }
    }
  }

  private static void exchangeByte(Socket socket) throws IOException {
    socket.getOutputStream().write(1);
    assertThat(socket.getInputStream().read()).isOne();
  }

  private static final class SlowEcho extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The caller awaits the reply.
    public void channelRead(ChannelHandlerContext context, Object bytes)
        throws InterruptedException {
      TimeUnit.NANOSECONDS.sleep(BLOCKED_NANOS);
      context.writeAndFlush(bytes, context.voidPromise());
    }
  }
}
