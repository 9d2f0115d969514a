package dev.fencecache.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.gateway.EmbeddedGateway.Caller;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
  private final EmbeddedGateway gateway = new EmbeddedGateway(EmbeddedGateway.ANONYMOUS);
  private final ScriptedClient client = gateway.client;
  private final Caller caller = gateway.openHttp(/* acceptsPlainWrites= */ true);

  @Test
  void readsAndCommitsRows() {
    assertThat(sendRequest("PUT /v1/keys/a", "value"))
        .startsWith("HTTP/1.1 204")
        .contains("ETag: \"1\"", "Fencecache-Token: 1@1");
    assertThat(sendRequest("GET /v1/keys/a", ""))
        .startsWith("HTTP/1.1 200")
        .contains("ETag: \"1\"", "Cache-Control: private, no-cache", "Fencecache-Age-Ms: 1")
        .endsWith("\r\n\r\nvalue");
    assertThat(sendRequest("HEAD /v1/keys/a", ""))
        .contains("Content-Length: 5")
        .endsWith("\r\n\r\n");
    assertThat(sendRequest("DELETE /v1/keys/a", "")).startsWith("HTTP/1.1 204");
    assertThat(sendRequest("GET /v1/keys/a", ""))
        .startsWith("HTTP/1.1 404")
        .contains("NOROW", "Fencecache-Token: 1@2");
  }

  @Test
  void servesJsonOnlyIfDatabaseDeclaresIt() {
    String reservedKey = Membership.RESERVED_PREFIX + "a";
    client.putRow("a", "{\"b\":\"<script>\"}");
    client.putRow(reservedKey, "}");
    String keys = "{\"keys\": [\"a\", \"" + reservedKey + "\"]}";

    assertThat(sendRequest("GET /v1/keys/a", ""))
        .contains("Content-Type: application/octet-stream");
    assertThat(sendRequest("POST /v1/batch-get?values=json", keys)).doesNotContain("\"value\"");

    client.jsonValues = true;
    assertThat(sendRequest("GET /v1/keys/a", ""))
        .contains("Content-Type: application/json", "X-Content-Type-Options: nosniff");
    assertThat(sendRequest("POST /v1/batch-get", keys)).doesNotContain("\"value\"");
    assertThat(sendRequest("POST /v1/batch-get?values=json", keys))
        .contains("\"value\":{\"b\":\"<script>\"},\"version\":1,", "\"value_base64\":\"fQ==\"");
  }

  @Test
  void decodesKeyAsBytes() {
    sendRequest("PUT /v1/keys/a/b+c%2F%FF%00", "");

    assertThat(client.transactions.getFirst().writes().getFirst().key().getBytes())
        .isEqualTo("a/b+c/\377\0".getBytes(ISO_8859_1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET    | If-None-Match: "7", W/"1" | 304
      GET    | If-None-Match: "11"       | 200
      GET    | If-Match: "2"             | 412
      PUT    | If-Match: "1"             | 204
      PUT    | If-Match: "2"             | 412
      DELETE | If-Match: "2"             | 412
      PUT    | If-None-Match: *          | 412
      PUT    | If-Match: 1               | 400
      PUT    | If-Match: W/"1"           | 400
      PUT    | If-None-Match: "1"        | 400
      PUT    | Content-Encoding: gzip    | 400
      GET    | Fencecache-Token: x       | 400
      PUT    | Origin: http://shop.test  | 403
      GET    | Origin: null              | 403
      GET    | Sec-Fetch-Site: same-site | 403
      GET    | Sec-Fetch-Site: none      | 200
      POST   | Accept: */*               | 405
      """)
  void evaluatesRequestHeader(String method, String header, int expectedStatus) {
    client.putRow("a", "1");

    assertThat(sendRequest(method + " /v1/keys/a", "", header))
        .startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(client.transactions).hasSize(expectedStatus == 204 ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/key/a, NOROUTE",
    "GET /v1/keys/, key_bytes=0",
    "GET /v1/keys/%f, REJECTED",
    "GET /v1/keys/a?primary=1, query parameter",
    "GET /v1/keys/a?max_staleness_ms=6000, 5000",
    "PUT /v1/keys/a?b, percent-encode",
    "POST /v1/batch-get, must be JSON"
  })
  void namesCauseOfInvalidRequest(String requestLine, String expectedText) {
    assertThat(sendRequest(requestLine, "")).startsWith("HTTP/1.1 4").contains(expectedText);
    assertThat(caller.isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop.test:80", "localhost.shop.test", "127.0.0.1.shop.test", ""})
  void refusesReboundHostName(String host) {
    assertThat(caller.exchange("GET /v1/keys/a HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    assertThat(client.requirements).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "GET, Basic reader, 401",
    "GET, Bearer x, 401",
    "GET, bearer reader, 404",
    "PUT, Bearer reader, 403",
    "DELETE, Bearer reader, 403",
    "PUT, Bearer writer, 204"
  })
  void separatesReadAndCommitCredentials(String method, String authorization, int expectedStatus) {
    Caller guest =
        new EmbeddedGateway(EmbeddedGateway.AUTHENTICATED).openHttp(/* acceptsPlainWrites= */ true);

    assertThat(
            guest.exchange(
                formatRequest(method + " /v1/keys/a", "", "Authorization: " + authorization)))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void tokenOfCommitCoversTokenOfRequest() {
    assertThat(sendRequest("PUT /v1/keys/a", "value", "Fencecache-Token: 1@7"))
        .contains("ETag: \"1\"", "Fencecache-Token: 1@7");
  }

  @Test
  void refusesCommitWithTokenOfEarlierHistory() {
    client.historyId = 2;

    assertThat(sendRequest("PUT /v1/keys/a", "value", "Fencecache-Token: 1@7"))
        .startsWith("HTTP/1.1 409");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void passesReadOptionsToClient() {
    sendRequest("GET /v1/keys/a?max_staleness_ms=0&primary=true", "", "Fencecache-Token: 1@7");

    assertThat(client.requirements)
        .containsExactly(new ReadRequirement(0, true, 0, new LogPosition(1, 7)));
  }

  @ParameterizedTest
  @CsvSource({
    "\\ud83c, surrogate",
    "\\udf73\\ud83c, surrogate",
    "caf\351, UTF-8",
    "\355\240\274, UTF-8"
  })
  void refusesBatchKeyThatHasNoUtf8Encoding(String key, String expectedText) {
    assertThat(sendRequest("POST /v1/batch-get", "{\"keys\": [\"" + key + "\"]}"))
        .startsWith("HTTP/1.1 400")
        .contains(expectedText);
    assertThat(client.requirements).isEmpty();
  }

  @Test
  void readsBatchKeyWithSurrogatePair() {
    client.putRow("🍳", "1");

    assertThat(sendRequest("POST /v1/batch-get", "{\"keys\": [\"\\ud83c\\udf73\"]}"))
        .contains("\"found\":true");
  }

  @Test
  void reportsBatchErrorsByKeyAndRefusalsAs503() {
    client.putRow("a", "1");
    client.errorForKey =
        key ->
            key.equals(Key.of("c"))
                ? new OverloadedException("full", Duration.ofMillis(1500))
                : null;

    assertThat(
            sendRequest("POST /v1/batch-get", "\357\273\277{\"keys\": [\"a\", \"b\\\"\", \"c\"]}"))
        .endsWith(
            """
            {"results":[{"key":"a","found":true,"value_base64":"MQ==","version":1,"age_ms":1},\
            {"key":"b\\"","found":false,"age_ms":1},\
            {"key":"c","error":"OVERLOADED","message":"full","retry_after_ms":1500}]}
            """);
    assertThat(sendRequest("GET /v1/keys/c", ""))
        .startsWith("HTTP/1.1 503")
        .contains("Retry-After: 2");
  }

  @Test
  void answersPipelinedRequestsInOrder() {
    client.paused = true;
    caller.exchange(
        formatRequest("PUT /v1/keys/a", "1")
            + formatRequest("GET /", "")
            + formatRequest("GET /v1/keys/a", "", "Connection: close"));
    client.resume();

    assertThat(caller.receiveText())
        .containsSubsequence("HTTP/1.1 204", "HTTP/1.1 404", "HTTP/1.1 200");
    assertThat(caller.isOpen()).isFalse();
  }

  @Test
  void acceptsChunkedBodyAfterContinue() {
    assertThat(
            caller.exchange(
                "PUT /v1/keys/a HTTP/1.1\r\nHost: [::1]:80\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"))
        .startsWith("HTTP/1.1 100");
    assertThat(caller.exchange("1\r\nx\r\n1\r\ny\r\n0\r\n\r\n")).startsWith("HTTP/1.1 204");
    assertThat(sendRequest("GET /v1/keys/a", "")).endsWith("\r\n\r\nxy");
  }

  @Test
  void commitsNothingOfCorruptChunkedBody() {
    assertThat(
            caller.exchange(
                "PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\nzz\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void commitsNothingOfBodyWithAnotherTransferCoding() {
    assertThat(
            caller.exchange(
                "PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: gzip, chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("must be chunked");
    assertThat(client.transactions).isEmpty();
  }

  @Test
  void refusesOversizedRequestsBeforeTheirBody() {
    assertThat(
            caller.exchange(
                "PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048577\r\n\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("value_bytes=1048577");
    assertThat(gateway.openHttp().exchange(formatRequest("GET /" + "a".repeat(5000), "")))
        .startsWith("HTTP/1.1 414");
    assertThat(gateway.openHttp().exchange(formatRequest("GET /", "", "A: " + "a".repeat(9000))))
        .startsWith("HTTP/1.1 431");
    assertThat(gateway.openHttp().exchange("GET / HTTP/1.1\r\n" + "a:\r\n".repeat(101)))
        .startsWith("HTTP/1.1 431");
  }

  private String sendRequest(String requestLine, String body, String... headers) {
    return caller.exchange(formatRequest(requestLine, body, headers));
  }

  static String formatRequest(String requestLine, String body, String... headers) {
    return requestLine
        + " HTTP/1.1\r\nHost: 127.0.0.1:8080\r\n"
        + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining())
        + "Content-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }
}
