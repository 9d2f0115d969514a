package dev.fencecache.gateway;

import static dev.fencecache.gateway.HttpApiTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fencecache.client.exception.PermitExpiredException;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpPermitTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openHttp();

  @Test
  void drawsOnePermitPerLine() {
    assertThat(sendRequest("POST /v1/permits", ""))
        .endsWith("\r\n\r\n" + new Permit(1, 1).format());
    assertThat(sendRequest("POST /v1/permits?count=2", ""))
        .endsWith("\r\n\r\n" + new Permit(1, 2).format() + "\n" + new Permit(1, 3).format());
  }

  @ParameterizedTest
  @CsvSource({
    "POST /v1/permits?count=0, 400",
    "POST /v1/permits?count=1&count=2, 400",
    "POST /v1/permits?number=1, 400",
    "GET /v1/permits, 405",
    "PUT /v1/commit, 405"
  })
  void refusesInvalidRequestLine(String requestLine, int expectedStatus) {
    assertThat(sendRequest(requestLine, "")).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(client.drawCounts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/keys/a, Accept: */*",
    "DELETE /v1/keys/a, Accept: */*",
    "PUT /v1/keys/a, If-None-Match: *",
    "PUT /v1/keys/a, If-Match: \"0\"",
    "PUT /v1/keys/a, Idempotency-Key: edit-1",
    "POST /v1/commit, Accept: */*"
  })
  void showsBothRequestsToWriteWithoutPermit(String requestLine, String header) {
    assertThat(sendRequest(requestLine, "{\"writes\": [{\"delete\": \"a\"}]}", header))
        .startsWith("HTTP/1.1 400")
        .contains("POST /v1/permits", "Fencecache-Permit: <permit>");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void acceptsIfMatchWithoutPermit() {
    client.putRow("a", "1");

    assertThat(sendRequest("PUT /v1/keys/a", "2", "If-Match: \"1\"")).startsWith("HTTP/1.1 204");
    assertThat(sendRequest("PUT /v1/keys/a", "2", "If-Match: \"1\""))
        .startsWith("HTTP/1.1 412")
        .contains("first copy");
  }

  @Test
  void reportsSupersededAndExpiredPermits() {
    String olderHeader = drawHeader();
    assertThat(sendRequest("PUT /v1/keys/a", "new", drawHeader(), "Idempotency-Key: x"))
        .startsWith("HTTP/1.1 204");
    client.errorForKey = _ -> new PermitExpiredException("too old");

    assertThat(sendRequest("DELETE /v1/keys/a", "", olderHeader))
        .startsWith("HTTP/1.1 409")
        .contains("\"SUPERSEDED\"");
    assertThat(sendRequest("DELETE /v1/keys/b", "", olderHeader))
        .startsWith("HTTP/1.1 409")
        .contains("\"EXPIRED\"");
  }

  @Test
  void sendsEntityTagOnlyIfRequestBodyIsStoredValue() {
    assertThat(sendRequest("PUT /v1/keys/a", "1", drawHeader()))
        .contains("ETag: \"1\"", "Fencecache-Version: 1");
    assertThat(sendRequest("DELETE /v1/keys/a", "", drawHeader()))
        .contains("Fencecache-Version: 2")
        .doesNotContain("ETag");
    client.hasExactReceipts = false;

    assertThat(sendRequest("PUT /v1/keys/a", "1", drawHeader()))
        .contains("Fencecache-Version: 3")
        .doesNotContain("ETag");
    assertThat(sendRequest("GET /v1/keys/a", "")).contains("ETag: \"3\"", "Fencecache-Version: 3");
  }

  @Test
  void commitsTransaction() {
    client.putRow("c", "1");
    String body =
        """
        {"writes": [{"put": "a", "value": "caf\\u00e9", "if_version": 0},
                    {"value_base64": "AP8=", "put": "b"}, {"delete": "c", "if_version": "1"}]}""";

    assertThat(sendRequest("POST /v1/commit", body, drawHeader()))
        .contains("Fencecache-Token: 1@2")
        .endsWith("{\"versions\":[2,2,2]}\n");
    assertThat(client.transactions.getFirst().writes())
        .extracting(write -> write.key().toString(), Write::value, Write::expectedVersion)
        .containsExactly(
            tuple("a", "café".getBytes(UTF_8), 0L),
            tuple("b", new byte[] {0, -1}, Write.ANY_VERSION),
            tuple("c", null, 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'put': 'b'}",
        "{'put': 'b', 'value': null}",
        "{'put': 'b', 'value': {}}",
        "{'put': 'b', 'value': '1', 'value_base64': 'MQ=='}",
        "{'put': 'b', 'value_base64': '!'}",
        "{'put': 'b', 'delete': 'c'}",
        "{'delete': 'b', 'value': '1'}",
        "{'delete': 'b', 'version': 1}",
        "{'delete': 'b', 'if_version': null}",
        "{'delete': 'b', 'if_version': 1.5}",
        "{'delete': 'b', 'if_version': -1}",
        "{'delete': 'a'}",
        "{'delete': 'b'",
        "'b'"
      })
  void commitsNothingOfTransactionWithInvalidWrite(String write) {
    String body = ("{'writes': [{'put': 'a', 'value': '1'}, " + write + "]}").replace('\'', '"');

    assertThat(sendRequest("POST /v1/commit", body, drawHeader())).startsWith("HTTP/1.1 400");
    assertThat(client.transactions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/permits", "/v1/permits?count=2", "/v1/commit", "/v1/commit#"})
  void refusesReadCredential(String path) {
    Caller guest = new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED).openHttp();

    assertThat(guest.exchange(formatRequest("POST " + path, "", "Authorization: Bearer reader")))
        .startsWith("HTTP/1.1 403");
  }

  private String drawHeader() {
    return "Fencecache-Permit: " + client.drawPermit();
  }

  private String sendRequest(String requestLine, String body, String... headers) {
    return caller.exchange(formatRequest(requestLine, body, headers));
  }
}
