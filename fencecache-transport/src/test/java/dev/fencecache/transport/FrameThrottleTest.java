package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients send large frames that together exceed the node's buffer limit. */
class FrameThrottleTest extends TransportFixture {
  private static final int FRAME_BYTES = 7_900_000;
  private static final int SENDER_COUNT = 12;

  private final List<Socket> sockets = new ArrayList<>();
  private final byte[] frame = new byte[FRAME_BYTES];

  /** The frame is a ping, followed by bytes that its reader takes for appended fields. */
  @BeforeEach
  void startServerAndEncodeFrame() {
    startServer(
        settings
            .withLimits(100, MessageCodec.MAX_MESSAGE_BYTES)
            .withAccessPolicy(
                AccessPolicy.NONE.withGrant(CREDENTIAL, Permission.READ, Permission.COMMIT)));
    ByteBuf bytes = Unpooled.wrappedBuffer(frame).clear().writeInt(FRAME_BYTES - Integer.BYTES);
    settings.codec().encodeMessage(new Ping(1), bytes);
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void completesConcurrentFramesWithoutClosingAConnection() throws Exception {
    var barrier = new CyclicBarrier(SENDER_COUNT);
    var senders = new ArrayList<Callable<Message>>();
    while (senders.size() < SENDER_COUNT) {
      Socket socket = connectWriter();
      senders.add(
          () -> {
            barrier.await();
            return exchangeFrame(socket);
          });
    }

    var executor = Executors.newFixedThreadPool(SENDER_COUNT);
    try {
      for (Future<Message> reply : executor.invokeAll(senders)) {
        assertThat(reply.get()).isEqualTo(new Pong(1, 0));
      }
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void closesStalledFrameThatAnotherWaitsFor() throws Exception {
    Socket stalled = connectWriter();
    stalled.getOutputStream().write(frame, 0, FRAME_BYTES - 1);
    while (server.call(this::findLargestBufferBytes) < FRAME_BYTES - 1) {
      Thread.sleep(1);
    }

    assertThat(exchangeFrame(connectWriter())).isEqualTo(new Pong(1, 0));
    assertThat(
            server
                .getMetrics()
                .getCounter("dropped_connections_total", "reason", "slow_frame")
                .getCount())
        .isEqualTo(1);
  }

  private long findLargestBufferBytes() {
    return server.connections.listConnections().stream()
        .mapToLong(NettyConnection::getMeasuredBytes)
        .max()
        .orElse(0);
  }

  private Message exchangeFrame(Socket socket) throws IOException {
    socket.getOutputStream().write(frame);
    return RawFrames.readMessage(socket);
  }

  private Socket connectWriter() throws IOException {
    var socket = new Socket(ANY_PORT.getAddress(), port);
    sockets.add(socket);
    RawFrames.writeMessage(
        socket,
        new HandshakeMessage.Hello(
            HandshakeMessage.PROTOCOL_VERSION, "writer-" + sockets.size(), CREDENTIAL));
    RawFrames.writeMessage(socket, settings.codec().getCapabilities());
    RawFrames.readMessage(socket);
    RawFrames.readMessage(socket);
    return socket;
  }
}
