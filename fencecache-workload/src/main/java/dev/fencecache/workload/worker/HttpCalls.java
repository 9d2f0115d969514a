package dev.fencecache.workload.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.core.data.Write;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.log.LogRecord;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Calls a gateway over persistent HTTP/1.1 connections. */
public final class HttpCalls implements GatewayCalls {
  private static final String TOKEN_HEADER = "Fencecache-Token";

  private record Response(int status, Map<String, String> headers, byte[] body) {
    String getHeader(String name) {
      return requireNonNull(headers.get(name), name);
    }

    long parseHistoryId() {
      return RespCalls.parseHistoryId(getHeader(TOKEN_HEADER));
    }

    JsonNode parseJson() {
      return Json.parseKnownKeys(body, JsonNode.class);
    }

    Response checkSuccess() {
      if (status >= 300) {
        throw createError(parseJson());
      }
      return this;
    }
  }

  @Override
  public BlockingSocket openConnection(Path socketDirectory) throws IOException {
    return BlockingSocket.connectUnix(socketDirectory.resolve("http.sock"));
  }

  @Override
  public void readKeys(
      BlockingSocket socket, List<String> keys, @Nullable String token, AnswerHandler handler)
      throws IOException {
    Map<String, String> headers = token == null ? Map.of() : Map.of(TOKEN_HEADER, token);
    if (keys.size() > 1) {
      readBatch(socket, keys, headers, handler);
      return;
    }
    String path = "/v1/keys/" + URLEncoder.encode(keys.getFirst(), UTF_8).replace("+", "%20");
    Response response = sendRequest(socket, "GET " + path, headers, null);
    if (response.status() == 404 && response.parseJson().path("error").asText().equals("NOROW")) {
      handler.onAnswer(0, null, response.parseHistoryId(), LogRecord.NO_VERSION);
    } else {
      handler.onAnswer(
          0,
          response.checkSuccess().body(),
          response.parseHistoryId(),
          Long.parseLong(response.getHeader("Fencecache-Version")));
    }
  }

  @Override
  public Versions commitWrites(BlockingSocket socket, List<Write> writes) throws IOException {
    var permit =
        new String(
            sendRequest(socket, "POST /v1/permits", Map.of(), null).checkSuccess().body(),
            US_ASCII);
    var elements = new ArrayList<Map<String, Object>>();
    for (Write write : writes) {
      String key = write.key().toString();
      elements.add(
          write.value() == null
              ? Map.of("delete", key)
              : Map.of("put", key, "value_base64", write.value()));
    }
    Response response =
        sendRequest(
                socket,
                "POST /v1/commit",
                Map.of("Fencecache-Permit", permit),
                Map.of("writes", elements))
            .checkSuccess();
    var versions = new ArrayList<Long>();
    response.parseJson().required("versions").forEach(version -> versions.add(version.longValue()));
    return new Versions(response.parseHistoryId(), versions);
  }

  @Override
  public String syncSession(BlockingSocket socket) throws IOException {
    return sendRequest(socket, "POST /v1/sync", Map.of(), null)
        .checkSuccess()
        .getHeader(TOKEN_HEADER);
  }

  private static void readBatch(
      BlockingSocket socket, List<String> keys, Map<String, String> headers, AnswerHandler handler)
      throws IOException {
    Response response =
        sendRequest(socket, "POST /v1/batch-get", headers, Map.of("keys", keys)).checkSuccess();
    long historyId = response.parseHistoryId();
    JsonNode results = response.parseJson().required("results");
    RefusedException error = null;
    for (int index = 0; index < keys.size(); index++) {
      JsonNode result = results.required(index);
      if (result.has("error")) {
        error = createError(result);
      } else {
        handler.onAnswer(
            index,
            result.required("found").booleanValue()
                ? Base64.getDecoder().decode(result.required("value_base64").textValue())
                : null,
            historyId,
            result.path("version").asLong(LogRecord.NO_VERSION));
      }
    }
    if (error != null) {
      throw error;
    }
  }

  private static Response sendRequest(
      BlockingSocket socket,
      String methodAndPath,
      Map<String, String> headers,
      @Nullable Object json)
      throws IOException {
    socket.writeLine(methodAndPath + " HTTP/1.1\r\nHost: localhost");
    for (Map.Entry<String, String> header : headers.entrySet()) {
      socket.writeLine(header.getKey() + ": " + header.getValue());
    }
    byte[] body = json == null ? new byte[0] : Json.formatCompact(json);
    socket.writeLine(json == null ? "" : "Content-Length: " + body.length + "\r\n");
    socket.writeBytes(body);
    socket.flush();

    int status = Integer.parseInt(socket.readLine().split(" ", 3)[1]);
    var responseHeaders = new HashMap<String, String>();
    for (String line = socket.readLine(); !line.isEmpty(); line = socket.readLine()) {
      int colonIndex = line.indexOf(':');
      responseHeaders.put(line.substring(0, colonIndex), line.substring(colonIndex + 1).strip());
    }
    return new Response(
        status,
        responseHeaders,
        socket.readBytes(Integer.parseInt(responseHeaders.getOrDefault("Content-Length", "0"))));
  }

  private static RefusedException createError(JsonNode body) {
    return new RefusedException(body.path("error").asText(), body.path("message").asText());
  }
}
