package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage.Ping;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectMemoryTest extends TransportFixture {
  /** Sends large messages while the application holds all direct memory, and prints the results. */
  static final class ExhaustedClient extends TransportFixture {
    private static final int MESSAGE_COUNT = 20;

    public static void main(String[] arguments) throws InterruptedException {
      new ExhaustedClient().sendMessages();
    }

    private void sendMessages() throws InterruptedException {
      startServer(settings);
      var peer = new Peer(settings);
      System.out.println(peer.exchange(new Ping(1)));
      List<ByteBuffer> applicationBuffers = exhaustDirectMemory();
      var message =
          new CacheMessage.Hit(2, new Answer(1, new byte[Limits.MAX_VALUE_BYTES], 1, 1, 1));
      String closeReason =
          peer.runtime.call(
              () -> {
                Collections.nCopies(MESSAGE_COUNT, message).forEach(peer.connection::send);
                return peer.connection.getCloseReason();
              });
      System.out.println(peer.events.take() + ": " + closeReason);
      applicationBuffers.clear();
      System.out.println(
          new Peer(settings).exchange(new CacheMessage.Get(3, Key.of("large"), 1, 1)));
    }

    private static List<ByteBuffer> exhaustDirectMemory() {
      var buffers = new ArrayList<ByteBuffer>();
      try {
        while (true) {
          buffers.add(ByteBuffer.allocateDirect(64 * 1024));
        }
      } catch (OutOfMemoryError e) {
        return buffers;
      }
    }
  }

  @Test
  void closesWithTheCauseInsteadOfThrowingAndRecovers() throws Exception {
    Process process = startJvm(256, "-XX:MaxDirectMemorySize=64m", ExhaustedClient.class);
    try {
      assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
      assertThat(process.inputReader().lines())
          .satisfiesExactly(
              line -> assertThat(line).startsWith("Pong"),
              line -> assertThat(line).startsWith(CLOSED).containsIgnoringCase("direct"),
              line -> assertThat(line).isEqualTo("3"));
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void sendsNothingAfterAWriteThatFailedWithinAFrame() throws Exception {
    try (var listener = new ServerSocket(0, 1, ANY_PORT.getAddress())) {
      port = listener.getLocalPort();
      var peer = new Peer(settings);
      try (Socket socket = listener.accept()) {
        RawFrames.readMessage(socket);
        RawFrames.readMessage(socket);
        var message = new CacheMessage.Hit(1, new Answer(1, new byte[200_000], 1, 1, 1));

        peer.runtime.execute(
            () -> {
              ((NettyConnection) peer.connection)
                  .getChannel()
                  .pipeline()
                  .addFirst(new TruncatingHandler());
              peer.connection.send(message);
              peer.connection.send(message);
            });

        assertThat(socket.getInputStream().readAllBytes().length)
            .isEqualTo(TruncatingHandler.WRITTEN_BYTES);
      }
    }
  }

  /** Fails its first write after some bytes, like a TLS handler that cannot allocate a record. */
  @SuppressWarnings("FutureReturnValueIgnored") // The test counts the bytes that arrive.
  private static final class TruncatingHandler extends ChannelOutboundHandlerAdapter {
    static final int WRITTEN_BYTES = 100;

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      context.writeAndFlush(((ByteBuf) bytes).writerIndex(WRITTEN_BYTES));
      context.pipeline().remove(this);
      throw new OutOfMemoryError("injected");
    }
  }
}
