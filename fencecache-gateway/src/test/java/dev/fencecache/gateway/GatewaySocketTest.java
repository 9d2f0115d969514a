package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.transport.AccessPolicy;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What only real sockets show: half-closed connections and refusals at accept. */
@Timeout(60)
class GatewaySocketTest {
  private final NettyRuntime runtime =
      new NettyRuntime("gateway-1", TransportSettings.createDefault());
  private final Gateway gateway =
      new Gateway(
          runtime,
          new ScriptedClient(),
          new GatewaySettings(RedisWriteMode.COMMIT, EmbeddedGateway.LIMITS, 1));
  private final InetSocketAddress respAddress =
      openListener(gateway, Listener.Protocol.RESP, EmbeddedGateway.ANONYMOUS);
  private final InetSocketAddress httpAddress =
      openListener(gateway, Listener.Protocol.HTTP, EmbeddedGateway.ANONYMOUS);

  static InetSocketAddress openListener(
      Gateway gateway, Listener.Protocol protocol, AccessPolicy policy) {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return (InetSocketAddress) gateway.openListener(new Listener(protocol, anyPort, policy, null));
  }

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @RepeatedTest(5)
  void answersLongPipelineOfCallerThatHasEndedItsOutput() throws IOException {
    String value = "x".repeat(4096);
    try (Socket caller =
        sendText(respAddress, "DB.PUT a " + value + "\n" + "GET a\n".repeat(5000))) {
      caller.shutdownOutput();

      assertThat(caller.getInputStream().readAllBytes().length)
          .isEqualTo(":1\r\n".length() + 5000 * ("$4096\r\n" + value + "\r\n").length());
    }
  }

  @Test
  void answersCallerThatHasEndedItsOutput() throws IOException {
    try (Socket caller = sendText(respAddress, "DB.PUT a 1\nGET a\n")) {
      caller.shutdownOutput();

      assertThat(caller.getInputStream()).hasContent(":1\r\n$1\r\n1\r\n");
    }
  }

  @Test
  void answersHttpPipelineAndRejectsTruncatedHeadersAtEndOfInput() throws IOException {
    String headers = "GET /v1/keys/a HTTP/1.1\r\nHost: localhost\r\n";
    try (Socket caller = sendText(httpAddress, (headers + "\r\n").repeat(2) + headers)) {
      caller.shutdownOutput();

      assertThat(caller.getInputStream())
          .asString(UTF_8)
          .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 404", "HTTP/1.1 400");
    }
  }

  @Test
  void countsNoBufferForConnectionThatIsClosing() throws IOException {
    try (Socket caller = sendText(respAddress, "QUIT\n")) {
      assertThat(caller.getInputStream()).hasContent("+OK\r\n");

      assertThat(
              runtime.call(
                  () ->
                      runtime
                          .getMetrics()
                          .getCounter("gateway_disconnects_total", "reason", "buffer_limit")
                          .getCount()))
          .isZero();
    }
  }

  @Test
  void namesConnectionLimitInRefusal() throws IOException {
    var callers = new ArrayList<Socket>();
    while (callers.size() < EmbeddedGateway.LIMITS.maxConnectionCount()) {
      callers.add(sendText(respAddress, "PING\n"));
      assertThat(callers.getLast().getInputStream().read()).isEqualTo('+');
    }

    try (Socket refused = sendText(httpAddress, "")) {
      assertThat(refused.getInputStream())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 503")
          .contains("max_connection_count=3");
    }
    for (Socket caller : callers) {
      caller.close();
    }
  }

  @Test
  void closesConnectionThatOpensAsDrainBeginsWithoutError() throws IOException {
    var accepted = new CompletableFuture<Void>();
    runtime.execute(
        () -> {
          accepted.join();
          gateway.drain(() -> {});
        });

    try (Socket caller = sendText(httpAddress, "")) {
      // Another thread accepts the connection, and queues it for the blocked event loop.
      var _ = accepted.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);
      caller.setSoTimeout(30_000);
      var received = new ByteArrayOutputStream();
      // The connection is reset if the listener closed before accepting it.
      IOException error = catchIOException(() -> caller.getInputStream().transferTo(received));
      assertThat(error instanceof SocketTimeoutException).isFalse();
      assertThat(received.toString(UTF_8)).isEmpty();
    }
  }

  @Test
  void reportsLastReplyWhileIdleConnectionIsStillOpen() throws Exception {
    try (Socket caller = sendText(respAddress, "PING\r\n")) {
      assertThat(caller.getInputStream().read()).isPositive();
      var drained = new AtomicBoolean();
      var wasDrainedAtLastReply = new CompletableFuture<Boolean>();
      gateway.setLastReplyListener(
          () -> runtime.execute(() -> wasDrainedAtLastReply.complete(drained.get())));

      runtime.execute(() -> gateway.drain(() -> drained.set(true)));

      assertThat(wasDrainedAtLastReply.get(30, TimeUnit.SECONDS)).isFalse();
    }
  }

  private static Socket sendText(InetSocketAddress address, String text) throws IOException {
    var socket = new Socket(address.getAddress(), address.getPort());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
