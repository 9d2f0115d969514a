package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.connection.ConnectionLimits;
import dev.fencecache.gateway.resp.RedisWriteMode;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.TransportSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connections keep their order, state and limits on further event loops. */
@Timeout(120)
class ConnectionMoveTest {
  private static final int CALLER_COUNT = 12;

  private final NettyRuntime runtime =
      new NettyRuntime("gateway-1", TransportSettings.createDefault());
  private final ScriptedClient client = new ScriptedClient();
  private final Gateway gateway =
      new Gateway(
          runtime,
          client,
          new GatewaySettings(
              RedisWriteMode.COMMIT, new ConnectionLimits(100, 8 << 20, Duration.ofMinutes(5)), 3));
  private final List<Socket> callers = new ArrayList<>();

  @BeforeEach
  void spreadConnections() throws IOException {
    InetSocketAddress address =
        GatewaySocketTest.openListener(
            gateway, Listener.Protocol.RESP, EmbeddedGateway.AUTHENTICATED);
    while (callers.size() < CALLER_COUNT) {
      callers.add(new Socket(address.getAddress(), address.getPort()));
      exchangeText(callers.getLast(), "AUTH writer\nECHO ", "+OK\r\n");
    }
    // Each write ends inside a command, so a connection moves with unparsed input.
    for (int round = 0; getCount("gateway_connection_moves_total") < CALLER_COUNT / 2; round++) {
      for (Socket caller : callers) {
        exchangeText(caller, round % 10 + "\nECHO ", "$1\r\n" + round % 10 + "\r\n");
      }
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    runtime.close();
  }

  @Test
  void answersLongPipelineAfterEndOfInput() throws IOException {
    String text = "x".repeat(8000);
    for (Socket caller : callers) {
      caller.getOutputStream().write(("a\n" + ("ECHO " + text + "\n").repeat(200)).getBytes(UTF_8));
      caller.shutdownOutput();
      assertThat(caller.getInputStream())
          .hasContent("$1\r\na\r\n" + ("$8000\r\n" + text + "\r\n").repeat(200));
    }
  }

  @Test
  void sharesOneSessionAndCallsClientOnlyOnItsOwnLoop() throws IOException {
    for (int index = 0; index < CALLER_COUNT; index++) {
      String reply = "$1\r\n" + index % 10 + "\r\n";
      exchangeText(callers.get(index), "a\nSET k " + index % 10 + "\n", "$1\r\na\r\n+OK\r\n");
      exchangeText(callers.getFirst(), "GET k\n", reply);
    }

    assertThat(client.callingThreads).containsExactly(runtime.call(Thread::currentThread));
  }

  @Test
  void drainsConnectionsOfAllLoops() throws IOException {
    var drained = new CompletableFuture<Boolean>();
    runtime.execute(() -> gateway.drain(() -> drained.complete(true)));

    for (Socket caller : callers) {
      assertThat(caller.getInputStream()).isEmpty();
    }
    assertThat(drained.join()).isTrue();
  }

  @Test
  void sharesBufferLimitBetweenLoops() throws IOException {
    // Twelve incomplete values exceed the limit together, but not on one loop.
    for (Socket caller : callers) {
      try {
        caller
            .getOutputStream()
            .write(("a\n*2\r\n$4\r\nECHO\r\n$1000000\r\n" + "x".repeat(999_000)).getBytes(UTF_8));
      } catch (SocketException e) {
        caller.close();
      }
    }
    while (getCount("gateway_disconnects_total", "reason", "buffer_limit") < CALLER_COUNT - 8) {
      LockSupport.parkNanos(1_000_000);
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  private long getCount(String name, String... labels) {
    return runtime.getMetrics().getCounter(name, labels).getCount();
  }

  private static void exchangeText(Socket caller, String request, String expectedReply)
      throws IOException {
    caller.getOutputStream().write(request.getBytes(UTF_8));
    assertThat(caller.getInputStream().readNBytes(expectedReply.length()))
        .asString(UTF_8)
        .isEqualTo(expectedReply);
  }
}
