package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectionQuotaTest extends TransportFixture {
  private static final int DESCRIPTOR_LIMIT = 256;
  private static final int IDLE_CALLER_COUNT = 400;

  enum Caller {
    SILENT,
    AUTHENTICATED,
    OTHER_PROTOCOL
  }

  /** Prints its two ports, and answers a ping only if it can open files, as a log must. */
  static final class FileOpeningServer extends TransportFixture {
    private static final int FILE_COUNT = 32;

    public static void main(String[] arguments) throws IOException {
      try (var runtime = new NettyRuntime("primary-1", new FileOpeningServer().settings)) {
        System.out.println(runtime.listen(ANY_PORT, FileOpeningServer::answerPing).getPort());
        Channel listener = runtime.bindServer(ANY_PORT, null, channel -> {});
        System.out.println(((InetSocketAddress) listener.localAddress()).getPort());
        System.in.transferTo(System.out);
      }
    }

    private static void answerPing(Connection connection, Message ping) {
      try {
        var files = new ArrayList<InputStream>();
        while (files.size() < FILE_COUNT) {
          files.add(new FileInputStream("/dev/null"));
        }
        for (InputStream file : files) {
          file.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      connection.send(new Pong(ping.callId(), 0));
    }
  }

  /** Prints its port, and sends each caller whether a descriptor remains for another. */
  static final class DescriptorReportingServer {
    private DescriptorReportingServer() {}

    public static void main(String[] arguments) throws IOException {
      try (var runtime = new NettyRuntime("gateway-1", TransportSettings.createDefault())) {
        Channel listener =
            runtime.bindServer(
                ANY_PORT,
                null,
                channel -> {
                  var unused =
                      channel.writeAndFlush(Unpooled.copyBoolean(runtime.hasClientDescriptor()));
                });
        System.out.println(((InetSocketAddress) listener.localAddress()).getPort());
        System.in.transferTo(System.out);
      }
    }
  }

  @Test
  void reportsLastClientDescriptorToInitializer() throws Exception {
    Process process = startJvm(DESCRIPTOR_LIMIT, "-Xmx128m", DescriptorReportingServer.class);
    var sockets = new ArrayList<Socket>();
    var replies = new ArrayList<Integer>();
    try {
      port = Integer.parseInt(process.inputReader().readLine());
      while (!replies.contains(-1)) {
        var socket = new Socket(ANY_PORT.getAddress(), port);
        sockets.add(socket);
        replies.add(socket.getInputStream().read());
      }

      assertThat(replies).endsWith(1, 0, -1);
    } finally {
      process.destroyForcibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** The connections of a lost host count towards the limits until keepalive closes them. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void probesIdleConnectionOfAnotherProtocolAfterOneMinute() throws Exception {
    startServer(settings);
    var options = new CompletableFuture<List<Object>>();
    Channel listener =
        server.bindServer(
            ANY_PORT,
            null,
            channel ->
                options.complete(
                    List.of(
                        channel.config().getOption(ChannelOption.SO_KEEPALIVE),
                        channel.config().getOption(EpollChannelOption.TCP_KEEPIDLE),
                        channel.config().getOption(EpollChannelOption.TCP_KEEPINTVL))));

    try (var socket = new Socket()) {
      socket.connect(listener.localAddress());

      assertThat(options.get()).containsExactly(true, 60, 5);
    }
  }

  @ParameterizedTest
  @EnumSource
  void servesANewNodeAndOpensFilesWhenIdleCallersExceedTheDescriptorLimit(Caller caller)
      throws Exception {
    Process process = startJvm(DESCRIPTOR_LIMIT, "-Xmx128m", FileOpeningServer.class);
    var sockets = new ArrayList<Socket>();
    try {
      port = Integer.parseInt(process.inputReader().readLine());
      int otherPort = Integer.parseInt(process.inputReader().readLine());
      while (sockets.size() < IDLE_CALLER_COUNT) {
        var socket =
            new Socket(ANY_PORT.getAddress(), caller == Caller.OTHER_PROTOCOL ? otherPort : port);
        sockets.add(socket);
        if (caller == Caller.AUTHENTICATED) {
          RawFrames.writeMessage(
              socket,
              new HandshakeMessage.Hello(HandshakeMessage.PROTOCOL_VERSION, "idle", CREDENTIAL));
          RawFrames.readMessage(socket);
        }
      }
      if (caller == Caller.OTHER_PROTOCOL) {
        assertThat(sockets.get(IDLE_CALLER_COUNT - 1).getInputStream()).isEmpty();
      }

      assertThat(new Peer(settings.withCredential(NODE_CREDENTIAL)).exchange(new Ping(1)))
          .isEqualTo(new Pong(1, 0));
    } finally {
      process.destroyForcibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesAClientBeyondTheLimitByNameButAdmitsANode() throws Exception {
    startServer(settings.withLimits(1, settings.maxBufferedBytes()));
    assertThat(new Peer(settings).exchange(new Ping(1))).isEqualTo(new Pong(1, 0));

    var refused = new Peer(settings);
    assertThat(refused.exchange(new Ping(1))).isEqualTo(CLOSED);
    assertThat(refused.runtime.getLastHandshakeError().detail()).contains("max_connection_count=1");
    assertThat(new Peer(settings.withCredential(NODE_CREDENTIAL)).exchange(new Ping(1)))
        .isEqualTo(new Pong(1, 0));
  }

  @Test
  void admitsAWriterAtTheLimitByClosingAReaderButNoOtherWriter() throws Exception {
    startServer(
        settings
            .withLimits(1, settings.maxBufferedBytes())
            .withAccessPolicy(
                settings.accessPolicy().withGrant("writer", Permission.READ, Permission.COMMIT)));
    var reader = new Peer(settings);
    assertThat(reader.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));

    var writer = new Peer(settings.withCredential("writer"));

    assertThat(writer.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
    assertThat(reader.events.take()).isEqualTo(CLOSED);
    assertThat(new Peer(settings.withCredential("writer")).exchange(new Ping(1))).isEqualTo(CLOSED);
    assertThat(writer.exchange(new Ping(2))).isEqualTo(new Pong(2, 0));
  }

  @Test
  void countsTheConnectionsOfAClientAsOneUpToFourTimesTheLimit() throws Exception {
    startServer(settings.withLimits(2, settings.maxBufferedBytes()));
    var sockets = new ArrayList<Socket>();
    var admissions = new ArrayList<String>();
    try {
      for (String clientId : "a a a b c b a a a a".split(" ", -1)) {
        var socket = new Socket(ANY_PORT.getAddress(), port);
        sockets.add(socket);
        RawFrames.writeMessage(
            socket,
            new HandshakeMessage.Hello(HandshakeMessage.PROTOCOL_VERSION, clientId, CREDENTIAL));
        admissions.add(
            RawFrames.readMessage(socket) instanceof HandshakeMessage.HelloReply ? clientId : "-");
      }

      assertThat(String.join(" ", admissions)).isEqualTo("a a a b - b a a a -");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void closesClientsBeforeANodeWithALargerBuffer() throws Exception {
    startServer(settings.withLimits(100, MessageCodec.MAX_MESSAGE_BYTES));
    var node = new Peer(settings.withCredential(NODE_CREDENTIAL));
    assertThat(node.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
    server.setFaults(
        new InjectedFaults(Set.of(node.runtime.getNodeId()), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    node.send(new CacheMessage.Get(2, Key.of("large"), 1, 1));
    Counter closeCounter =
        server.getMetrics().getCounter("dropped_connections_total", "reason", "buffer_limit");
    byte[] partialFrame = ByteBuffer.allocate(400_000).putInt(Limits.MAX_VALUE_BYTES).array();
    var sockets = new ArrayList<Socket>();
    while (closeCounter.getCount() == 0) {
      var socket = new Socket(ANY_PORT.getAddress(), port);
      sockets.add(socket);
      RawFrames.writeMessage(
          socket,
          new HandshakeMessage.Hello(HandshakeMessage.PROTOCOL_VERSION, "slow", CREDENTIAL));
      RawFrames.writeMessage(socket, settings.codec().getCapabilities());
      RawFrames.readMessage(socket);
      try {
        socket.getOutputStream().write(partialFrame);
      } catch (IOException e) {
        // This is the connection that was closed.
      }
    }

    server.setFaults(InjectedFaults.NONE);

    assertThat(node.events.take()).isEqualTo(2L);
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
