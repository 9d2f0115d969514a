package dev.fencecache.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.CredentialDigest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminServerTest {
  private final Metrics metrics = new Metrics();

  @ParameterizedTest
  @CsvSource({
    "false, GET /metrics, localhost:1, '', 200",
    "false, GET /metrics, rebound.example, '', 401",
    "false, GET /metrics, 127.0.0.1.example, '', 401",
    "false, PUT /faults, localhost, '', 401",
    "true, GET /livez, any.example, '', 200",
    "true, HEAD /livez, any.example, '', 200",
    "true, GET /metrics, localhost, '', 401",
    "true, GET /metrics, localhost, Bearer wrong, 401",
    "true, GET /metrics, localhost, Basic %%%, 401",
    "true, GET /metrics, node.example, Bearer monitoring, 200",
    "true, GET /metrics, node.example, Basic dXNlcjptb25pdG9yaW5n, 200",
    "true, PUT /faults, localhost, Bearer monitoring, 401",
    "true, PUT /faults, localhost, Bearer admin, 200",
    "true, GET /faults, localhost, Bearer admin, 405",
    "true, GET /other, localhost, Bearer admin, 404"
  })
  void authorizesEachRoute(
      boolean authentication, String request, String host, String authorization, int expectedStatus)
      throws IOException {
    try (AdminServer server = startServer(authentication)) {
      assertThat(sendRequest(server, request, host, authorization))
          .startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void exportsMetricsThatWereRegisteredAfterTheFirstScrape() throws IOException {
    try (AdminServer server = startServer(false)) {
      metrics.registerGauge("fences", () -> 1);
      sendRequest(server, "GET /metrics", "localhost", "");
      metrics.registerGauge("fences", () -> 7);
      metrics.getCounter("reads_total", "result", "hit").add(3);

      assertThat(sendRequest(server, "GET /metrics", "localhost", ""))
          .contains(
              "fencecache_fences 7.0",
              "fencecache_reads_total{result=\"hit\"} 3.0",
              "fencecache_build_info{",
              "jvm_memory_used_bytes");
    }
  }

  @Test
  void answersWhileAnotherRequestIsIncomplete() throws IOException {
    try (AdminServer server = startServer(false);
        var stalled = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      stalled.getOutputStream().write("GET /livez HT".getBytes(UTF_8));

      assertThat(sendRequest(server, "GET /livez", "localhost", "")).startsWith("HTTP/1.1 200");
    }
  }

  private AdminServer startServer(boolean authentication) {
    Route.Response response = Route.Response.ofText(200, "ok");
    return new AdminServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        null,
        new AdminAuthorizer(
            authentication,
            List.of(CredentialDigest.computeDigest("monitoring")),
            List.of(CredentialDigest.computeDigest("admin"))),
        List.of(
            PrometheusExporter.createRoute(metrics),
            Route.ofGet("/livez", Route.Access.PUBLIC, () -> response),
            new Route("PUT", "/faults", Route.Access.ADMIN, body -> response)));
  }

  private static String sendRequest(
      AdminServer server, String request, String host, String authorization) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nConnection: close\r\n\r\n"
                  .formatted(request, host, authorization)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
