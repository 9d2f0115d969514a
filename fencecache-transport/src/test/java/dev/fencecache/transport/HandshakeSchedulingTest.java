package dev.fencecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Timer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeSchedulingTest extends TransportFixture {
  @Test
  void completesTlsHandshakesOffTheEventLoopAndKeepsWhatArrivedMeanwhile() throws Exception {
    server = startRuntime("gateway-1", settings);
    TlsContexts tls = TestCertificates.createTls(directory, "trusted", "localhost");
    Channel listener =
        server.bindServer(ANY_PORT, tls, channel -> channel.pipeline().addLast(new EchoHandler()));
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("trusted.ca").toFile())
                .build();
    var loopRelease = new CompletableFuture<Void>();
    server.execute(loopRelease::join);

    try (var socket =
        context
            .context()
            .getSocketFactory()
            .createSocket("localhost", ((InetSocketAddress) listener.localAddress()).getPort())) {
      socket.setSoTimeout((int) Connection.HANDSHAKE_TIMEOUT.toMillis());
      socket.getOutputStream().write("request".getBytes(UTF_8));

      loopRelease.complete(null);

      assertThat(socket.getInputStream()).hasContent("request");
    } finally {
      loopRelease.complete(null);
    }
  }

  /** In simulated time: a handshake takes one tick, and a caller needs two ticks to complete it. */
  @Test
  void connectsEveryCallerWhoseTimeoutIsMuchShorterThanTheBacklog() {
    var storm = new ReconnectStorm();
    for (int index = 0; index < ReconnectStorm.CALLER_COUNT; index++) {
      storm.startAttempt(index * ReconnectStorm.TIMEOUT_TICKS / ReconnectStorm.CALLER_COUNT);
    }

    while (!storm.attempts.isEmpty() && storm.tickCount < 2 * ReconnectStorm.CALLER_COUNT) {
      storm.loop.runPendingTasks();
    }

    assertThat(storm.attempts).isEmpty();
    assertThat(storm.tickCount).isLessThan(2 * ReconnectStorm.CALLER_COUNT);
  }

  @Test
  void startsTheOldestHandshakeWithinABatchAndNoCancelledOne() {
    var loop = new EmbeddedChannel();
    var queue = new HandshakeQueue(loop.eventLoop());
    var startedIndexes = new ArrayList<Integer>();
    List<Timer> handshakes =
        IntStream.range(0, 7)
            .mapToObj(index -> queue.addHandshake(() -> startedIndexes.add(index)))
            .toList();
    handshakes.get(5).cancel();

    while (startedIndexes.size() < 6) {
      loop.runPendingTasks();
    }

    assertThat(startedIndexes).containsExactly(6, 4, 3, 0, 2, 1);
  }

  private static final class ReconnectStorm {
    static final int CALLER_COUNT = 1000;
    static final int TIMEOUT_TICKS = 100;
    static final int MAX_TICK_COUNT = 20 * CALLER_COUNT;

    final EmbeddedChannel loop = new EmbeddedChannel();
    final HandshakeQueue queue = new HandshakeQueue(loop.eventLoop());
    final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    int tickCount;

    void startAttempt(int deadlineTick) {
      attempts.add(new Attempt(deadlineTick));
    }

    final class Attempt implements Runnable {
      final int deadlineTick;
      final Timer handshake = queue.addHandshake(this);

      Attempt(int deadlineTick) {
        this.deadlineTick = deadlineTick;
      }

      @Override
      public void run() {
        if (++tickCount + 2 <= deadlineTick) {
          attempts.remove(this);
        }
        while (!attempts.isEmpty()
            && attempts.element().deadlineTick <= tickCount
            && tickCount < MAX_TICK_COUNT) {
          attempts.remove().handshake.cancel();
          startAttempt(tickCount + TIMEOUT_TICKS);
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller sees a failure as a missing reply.
  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
