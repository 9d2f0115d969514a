package dev.fencecache.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SocketsTest {
  @Test
  void acceptsLoopbackConnectionsWithoutPacing() throws IOException {
    assumeTrue(Epoll.isAvailable());
    var algorithm = new CompletableFuture<ByteBuffer>();
    try (var runtime = new NettyRuntime("server", TransportSettings.createDefault());
        var socket = new Socket()) {
      Channel listener =
          runtime.bindServer(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel ->
                  algorithm.complete(channel.config().getOption(Sockets.CONGESTION_CONTROL)));
      socket.connect(listener.localAddress());

      assertThat(algorithm)
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(US_ASCII.encode("reno"));
    }
  }
}
