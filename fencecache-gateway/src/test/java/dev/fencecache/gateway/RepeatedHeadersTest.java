package dev.fencecache.gateway;

import static dev.fencecache.gateway.EmbeddedGateway.joinLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.gateway.EmbeddedGateway.Caller;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that repeats its connection's headers is not decoded, and must mean the same. */
class RepeatedHeadersTest {
  private static final String REQUEST =
      joinLines("GET /v1/keys/a HTTP/1.1", "Host: localhost", "Authorization: Bearer reader", "");

  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED);

  @BeforeEach
  void putRows() {
    gateway.client.putRow("a", "1");
    gateway.client.putRow("b", "2");
  }

  @Test
  void answersEveryOneByteChangeAsNewConnectionDoes() {
    for (int index = 0; index < REQUEST.length(); index++) {
      for (String replacement :
          List.of("", "b", " ", "\t", "\r", "\n", "%", "?", "#", "\0", "\u007f", "\u00e9", "ab")) {
        String request = REQUEST.substring(0, index) + replacement + REQUEST.substring(index + 1);
        Caller used = gateway.openHttp();
        Caller unused = gateway.openHttp();
        used.exchange(REQUEST);

        assertThat(used.exchange(request)).as(request).isEqualTo(unused.exchange(request));
        assertThat(used.isOpen()).as(request).isEqualTo(unused.isOpen());
        if (used.isOpen()) {
          assertThat(used.exchange(REQUEST))
              .as("the request after " + request)
              .isEqualTo(unused.exchange(REQUEST));
        }
        used.channel().finishAndReleaseAll();
        unused.channel().finishAndReleaseAll();
      }
    }
  }

  @Test
  void treatsRepeatedRequestInsideBodyAsBody() {
    Caller caller = gateway.openHttp(/* acceptsPlainWrites= */ true);
    caller.exchange(REQUEST);
    caller.exchange(
        joinLines(
            "PUT /v1/keys/a HTTP/1.1",
            "Authorization: Bearer writer",
            "Content-Length: " + REQUEST.length(),
            ""));

    assertThat(caller.exchange(REQUEST)).startsWith("HTTP/1.1 204");
    assertThat(caller.exchange(REQUEST)).startsWith("HTTP/1.1 200").endsWith(REQUEST);
  }

  @Test
  void answersEachRequestOfRepeatedPipeline() {
    Caller caller = gateway.openHttp();
    for (int round = 0; round < 3; round++) {
      assertThat(caller.exchange(REQUEST + REQUEST.replace("keys/a", "keys/b")))
          .containsSubsequence("HTTP/1.1 200", "\r\n\r\n1", "HTTP/1.1 200", "\r\n\r\n2");
    }
  }
}
