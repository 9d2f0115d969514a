package dev.fencecache.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Reads views of a PostgreSQL database through every interface, after edits in plain SQL. */
@Timeout(120)
class ViewReadsIT {
  private static final int EDIT_COUNT = 30;
  private static final String TOKEN_HEADER = "Fencecache-Token";
  private static final String TABLES =
      """
      CREATE TABLE seller (id integer PRIMARY KEY, name text);
      CREATE TABLE stock (id integer PRIMARY KEY, amount integer);
      CREATE TABLE product (id integer PRIMARY KEY, seller_id integer NOT NULL REFERENCES seller);
      INSERT INTO seller VALUES (1, 'Acme'), (2, 'Acme'), (100, 'Acme');
      INSERT INTO product VALUES (1, 1), (2, 2), (3, 100);
      INSERT INTO stock VALUES (2, 0)
      """;
  private static final String VIEWS =
      """
      {"views": {
        "seller": {"table": "seller", "columns": ["name"]},
        "stock": {"table": "stock", "columns": ["amount"]},
        "page": {"table": "product", "columns": ["id"],
                 "reference": {"seller": {"view": "seller", "on": ["seller_id"]}}},
        "offer": {"table": "product", "columns": ["id"],
                  "reference": {"page": {"view": "page", "on": ["id"]},
                                "stock": {"view": "stock", "on": ["id"]}}}}}
      """;

  @TempDir private static Path directory;
  @AutoClose private static PortReservation ports;
  @AutoClose private static LocalServer server;
  @AutoClose private static TestCluster cluster;
  @AutoClose private static FenceCacheClient client;
  @AutoClose private static Jedis resp;
  @AutoClose private static HttpClient http;
  private static String httpPrefix;

  @BeforeAll
  static void startCluster() throws IOException {
    ports = PortReservation.reserve(1);
    server =
        LocalServer.createPrimary(OwnedProcesses::start, ports.getPorts().getFirst(), List.of());
    server.start();
    server.runSql(TABLES);
    Path views = Files.writeString(directory.resolve("views.json"), VIEWS);
    CommandResult.runCommand("postgres", "install", "--url", server.getUrl(), "--views", views)
        .assertSuccess();
    Path settings =
        Files.writeString(
            directory.resolve("settings.json"),
            "{\"authentication\": false, \"uncached_prefixes\": [\"stock:\"]}");
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            "--postgres-url=" + server.getUrl(),
            "--config=" + settings,
            "--caches=1",
            "--relays=1",
            "--gateways=2");
    client = cluster.loadDeployment().createClientBuilder(Permission.READ).build();
    MemberConfig first = cluster.loadDeployment().config().getMember("gateway-1");
    MemberConfig second = cluster.loadDeployment().config().getMember("gateway-2");
    resp = new Jedis(first.host(), first.respPort(), 10_000);
    http = HttpClient.newHttpClient();
    httpPrefix = "http://" + second.formatAddress(second.httpPort());
  }

  @Test
  void returnsSameExpansionThroughEveryInterface() throws Exception {
    String expected =
        "{\"id\":1,\"page\":{\"id\":1,\"seller\":{\"name\":\"Acme\"}},\"stock\":null}";

    assertThat(client.get("offer:1").decode(Codec.UTF_8)).isEqualTo(expected);
    assertThat(client.getAll(List.of("seller:1", "offer:1", "offer:9")))
        .extracting(result -> result.getResult().decode(Codec.UTF_8))
        .containsExactly("{\"name\":\"Acme\"}", expected, null);
    assertThat(resp.get("offer:1")).isEqualTo(expected);
    HttpResponse<String> response = sendRequest("/v1/keys/offer:1", HttpRequest.newBuilder());
    assertThat(response.body()).isEqualTo(expected);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/json");
    assertThat(cluster.runCommand("get", "offer:1", "--json").assertSuccess())
        .contains(expected.replace("\"", "\\\""));
    assertThatThrownBy(() -> GatewayWrites.putValue(resp, "offer:1", "{}"))
        .hasMessageStartingWith("REJECTED");
  }

  @Test
  void reflectsEditOfReferencedRowAfterSyncOrWithStricterOptions() throws Exception {
    for (int index = 0; index < EDIT_COUNT; index++) {
      String name = renameSeller("resp" + index);
      resp.sendCommand(() -> "DB.SYNC".getBytes(UTF_8));
      assertThat(resp.get("page:2")).contains(name);

      name = renameSeller("http" + index);
      HttpResponse<String> sync =
          sendRequest(
              "/v1/sync", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()));
      String token = sync.headers().firstValue(TOKEN_HEADER).orElseThrow();
      assertThat(client.resumeSession(token).get("page:2").decode(Codec.UTF_8)).contains(name);

      name = renameSeller("java" + index);
      ReadOptions options =
          index % 2 == 0 ? ReadOptions.primary() : ReadOptions.maxStaleness(Duration.ZERO);
      assertThat(client.get("page:2", options).decode(Codec.UTF_8)).contains(name);
    }
  }

  @Test
  void readsUncachedPartFromPrimary() {
    for (int amount = 1; amount <= EDIT_COUNT; amount++) {
      server.runSql("UPDATE stock SET amount = " + amount);

      assertThat(resp.get("offer:2")).contains("{\"amount\":" + amount + "}");
    }
  }

  @Test
  void showsNoDanglingReferenceAfterDeleteOfFormerSeller() {
    for (int id = 100; id < 100 + EDIT_COUNT; id++) {
      server.runSql(
          "INSERT INTO seller VALUES (%2$d, '%2$d'); UPDATE product SET seller_id = %2$d WHERE id = 3; DELETE FROM seller WHERE id = %1$d"
              .formatted(id, id + 1));
      // The session now knows of the delete, but can still get the page's earlier version.
      assertThat(client.get("seller:" + id, ReadOptions.primary()).isPresent()).isFalse();

      assertThat(client.get("page:3").decode(Codec.UTF_8)).contains("\"" + (id + 1) + "\"");
    }
  }

  private static String renameSeller(String name) {
    server.runSql("UPDATE seller SET name = '" + name + "' WHERE id = 2");
    return "\"" + name + "\"";
  }

  private static HttpResponse<String> sendRequest(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(
        request.uri(URI.create(httpPrefix + path)).build(), HttpResponse.BodyHandlers.ofString());
  }
}
