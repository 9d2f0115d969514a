package dev.fencecache.transport;

import static dev.fencecache.transport.RawFrames.readMessage;
import static dev.fencecache.transport.RawFrames.writeMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

class NettyRuntimeTest extends TransportFixture {
  @Test
  void deliversRepliesInOrderWhenTheyExceedTheBufferLimit() throws Exception {
    startServer(settings.withLimits(10, MessageCodec.MAX_MESSAGE_BYTES));
    var peer = new Peer(settings);
    for (long callId = 1; callId <= 200; callId++) {
      peer.send(new CacheMessage.Get(callId, Key.of("large"), 1, 1));
    }
    for (long callId = 1; callId <= 200; callId++) {
      assertThat(peer.events.take()).isEqualTo(callId);
    }
  }

  @Test
  void keepsTheOrderOfSmallAndLargeRequestsUnderBackpressure() throws Exception {
    startServer(settings);
    var peer = new Peer(settings);
    peer.runtime.execute(
        () -> {
          for (long callId = 1; callId <= 60; callId++) {
            Key key = Key.of("k".repeat(callId % 23 == 0 ? Limits.MAX_KEY_BYTES : 1));
            peer.connection.send(new CacheMessage.Get(callId, key, 1, 1));
          }
        });
    for (long callId = 1; callId <= 60; callId++) {
      assertThat(peer.events.take()).isEqualTo(callId);
    }
  }

  @Test
  void refusesAnUnknownCredential() throws Exception {
    startServer(settings);
    var peer = new Peer(settings.withCredential("wrong"));
    assertThat(peer.events.take()).isEqualTo(CLOSED);
    assertThat(peer.runtime.getLastHandshakeError().code()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void refusesACommitFromAReaderAndStaysOpen() throws Exception {
    startServer(settings);
    var peer = new Peer(settings);
    var transaction =
        new TransactionRequest(
            new RequestId(1, 1), List.of(new Write(Key.of("key"), null, Write.ANY_VERSION)));
    var failure = (Failure) peer.exchange(new OriginMessage.CommitRequest(7, transaction));
    assertThat(failure.callId()).isEqualTo(7);
    assertThat(failure.error().code()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(peer.exchange(new Ping(8))).isEqualTo(new Pong(8, 0));
  }

  @Test
  void refusesAnonymousAccessBeyondLoopback() {
    AccessPolicy policy = AccessPolicy.NONE.withGrant(AccessPolicy.ANONYMOUS, Permission.READ);
    assertThatThrownBy(() -> policy.checkListenAddress(new InetSocketAddress(0)))
        .hasMessageContaining("authentication is required");
  }

  @Test
  void closesOnlyTheConnectionThatSendsAnotherProtocol() throws Exception {
    startServer(settings);
    var peer = new Peer(settings);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("POST / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("frame_bytes=");
    }
    assertThat(peer.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
  }

  @Test
  void holdsMessagesUntilAPartitionEnds() throws Exception {
    startServer(settings);
    var peer = new Peer(settings);
    assertThat(peer.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
    server.setFaults(
        new InjectedFaults(Set.of(peer.runtime.getNodeId()), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    peer.send(new Ping(2));
    assertThat(peer.events.poll(200, TimeUnit.MILLISECONDS)).isNull();
    server.setFaults(InjectedFaults.NONE);
    assertThat(peer.events.take()).isEqualTo(new Pong(2, 0));
  }

  @Test
  void closesAPartitionedConnectionWhoseBufferOverflows() throws Exception {
    startServer(settings);
    var peer = new Peer(settings.withLimits(1, MessageCodec.MAX_MESSAGE_BYTES));
    peer.runtime.setFaults(
        new InjectedFaults(Set.of("cache-1"), 0, 0, 0, InjectedFaults.UNTHROTTLED));
    for (int index = 0; index < 30; index++) {
      peer.send(new CacheMessage.Hit(1, new Answer(1, new byte[Limits.MAX_VALUE_BYTES], 1, 1, 1)));
    }
    assertThat(peer.events.take()).isEqualTo(CLOSED);
    assertThat(
            peer.runtime
                .getMetrics()
                .getCounter("dropped_connections_total", "reason", "buffer_limit")
                .getCount())
        .isEqualTo(1);
  }

  @Test
  void appliesTheInjectedSendDelay() throws Exception {
    startServer(settings);
    server.setFaults(new InjectedFaults(Set.of(), 300, 0, 0, InjectedFaults.UNTHROTTLED));
    var peer = new Peer(settings);
    long startNanos = System.nanoTime();
    assertThat(peer.exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void connectsOverTlsOnlyWithTheTrustedAuthority() throws Exception {
    TlsContexts trusted = TestCertificates.createTls(directory, "trusted", "localhost");
    startServer(settings.withTls(trusted));
    var peer = new Peer(settings.withTls(trusted));
    assertThat(peer.exchange(new CacheMessage.Get(1, Key.of("large"), 1, 1))).isEqualTo(1L);
    assertThat(peer.exchange(new Ping(2))).isEqualTo(new Pong(2, 0));
    assertThat(
            new Peer(settings.withTls(TestCertificates.createTls(directory, "other", "localhost")))
                .exchange(new Ping(1)))
        .isEqualTo(CLOSED);
    assertThat(new Peer(settings).exchange(new Ping(1))).isEqualTo(CLOSED);
  }

  @Test
  void followsAKeyUpdateAndClosesAtAForgedTlsRecord() throws Exception {
    startServer(settings.withTls(TestCertificates.createTls(directory, "trusted", "localhost")));
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("trusted.ca").toFile())
                .build();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var tlsSocket =
          (SSLSocket)
              context.context().getSocketFactory().createSocket(socket, "localhost", port, false);
      writeMessage(
          tlsSocket,
          new HandshakeMessage.Hello(HandshakeMessage.PROTOCOL_VERSION, "client-1", CREDENTIAL));
      writeMessage(tlsSocket, settings.codec().getCapabilities());
      readMessage(tlsSocket);
      readMessage(tlsSocket);
      for (long callId = 1; callId <= 3; callId++) {
        // On an open TLS 1.3 connection, this updates the keys of both directions.
        tlsSocket.startHandshake();
        writeMessage(tlsSocket, new Ping(callId));
        assertThat(readMessage(tlsSocket)).isEqualTo(new Pong(callId, 0));
      }

      socket.getOutputStream().write(Arrays.copyOf(new byte[] {23, 3, 3, 0, 32}, 5 + 32));
      socket.getInputStream().readAllBytes();
    }
    assertThat(
            server.getMetrics().getCounter("dropped_connections_total", "reason", "tls").getCount())
        .isOne();
  }

  @Test
  void refusesACertificateForAnotherHost() throws Exception {
    TlsContexts tls = TestCertificates.createTls(directory, "trusted", "other.example");
    startServer(settings.withTls(tls));
    var peer = new Peer(settings.withTls(tls));
    assertThat(peer.exchange(new Ping(1))).isEqualTo(CLOSED);
    assertThat(peer.runtime.getLastHandshakeError().detail()).contains("TLS failed");
  }
}
