package dev.fencecache.cli.gateway;

import dev.fencecache.launcher.config.MemberConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/** One connection to a gateway, for rows that hold decimal counters. A refusal is an exception. */
interface CounterConnection extends AutoCloseable {
  Duration TIMEOUT = Duration.ofSeconds(10);

  /** Commits {@code counter} under a new permit. */
  void commitCounter(String key, long counter) throws IOException, InterruptedException;

  /** Reads {@code keys} in order. An absent row counts as 0. */
  List<Long> readCounters(List<String> keys) throws IOException, InterruptedException;

  @Override
  void close();

  /** Pipelines its reads. */
  record Resp(Jedis jedis) implements CounterConnection {
    Resp(MemberConfig gateway) {
      this(new Jedis(gateway.host(), gateway.respPort(), (int) TIMEOUT.toMillis()));
    }

    @Override
    public void commitCounter(String key, long counter) {
      GatewayWrites.putValue(jedis, key, Long.toString(counter));
    }

    @Override
    public List<Long> readCounters(List<String> keys) {
      Pipeline pipeline = jedis.pipelined();
      List<Response<String>> replies = keys.stream().map(pipeline::get).toList();
      pipeline.sync();
      return replies.stream()
          .map(reply -> reply.get() == null ? 0 : Long.parseLong(reply.get()))
          .toList();
    }

    @Override
    public void close() {
      jedis.close();
    }
  }

  /** Sends one request at a time. */
  record Http(HttpClient client, String address) implements CounterConnection {
    Http(MemberConfig gateway) {
      this(HttpClient.newHttpClient(), gateway.formatAddress(gateway.httpPort()));
    }

    @Override
    public void commitCounter(String key, long counter) throws IOException, InterruptedException {
      sendRequest(
          "keys/" + key,
          HttpRequest.newBuilder()
              .header(
                  "Fencecache-Permit",
                  sendRequest(
                          "permits",
                          HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()))
                      .body())
              .PUT(HttpRequest.BodyPublishers.ofString(Long.toString(counter))));
    }

    @Override
    public List<Long> readCounters(List<String> keys) throws IOException, InterruptedException {
      var counters = new ArrayList<Long>();
      for (String key : keys) {
        HttpResponse<String> response = sendRequest("keys/" + key, HttpRequest.newBuilder());
        counters.add(response.statusCode() == 200 ? Long.parseLong(response.body()) : 0);
      }
      return counters;
    }

    @Override
    public void close() {
      client.shutdownNow();
    }

    private HttpResponse<String> sendRequest(String path, HttpRequest.Builder request)
        throws IOException, InterruptedException {
      request.uri(URI.create("http://" + address + "/v1/" + path)).timeout(TIMEOUT);
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() >= 300 && !response.body().contains("NOROW")) {
        throw new IOException(response.body());
      }
      return response;
    }
  }
}
