package dev.fencecache.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A category page, from its installation to each interface of a running cluster. */
class ListingCommandsIT extends DatabaseFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String TABLES =
      """
      CREATE TABLE product (id integer PRIMARY KEY, title text, is_live boolean DEFAULT true);
      CREATE TABLE product_category (product_id integer, category_id integer);
      CREATE TABLE offer (product_id integer PRIMARY KEY, price numeric, published_at timestamptz DEFAULT now());
      CREATE TABLE review (product_id integer, score integer);
      INSERT INTO product VALUES (1, 'Lamp'), (2, 'Desk'), (3, 'Rug');
      INSERT INTO product_category SELECT id, 7 FROM product;
      INSERT INTO offer SELECT id, 10 * id FROM product;
      INSERT INTO review VALUES (3, 4), (3, 5)
      """;
  private static final String VIEWS =
      """
      {"views": {
        "listing": {
          "table": "product_category", "list": true, "key": ["category_id"],
          "join": {"product": {"table": "product", "on": {"id": "product_id"}},
                   "offer": {"table": "offer", "on": {"product_id": "product_id"}}},
          "where": {"product.is_live": true, "offer.published_at": {"<=": "now"}},
          "order_by": ["offer.price"], "columns": ["offer.price"], "page_size": 2,
          "reference": {"card": {"view": "card", "on": ["product_id"]}}},
        "card": {"table": "product", "columns": ["title"],
          "aggregate": {"reviews": {"table": "review", "on": ["product_id"], "count": true, "avg": ["score"]}}},
        "all": {"table": "product", "list": true, "key": []}}}
      """;
  private static final String SECOND_PAGE =
      "{\"total_count\":3,\"items\":[{\"price\":30,\"card\":{\"title\":\"Rug\",\"reviews\":{\"count\":2,\"avg_score\":4.5}}}]}";

  @Test
  void servesPagesAndOwnEditsThroughEveryInterface() throws Exception {
    server.runSql(TABLES);
    installWithSuggestedIndexes();

    try (var cluster = startCluster("--gateways=1")) {
      Deployment deployment = cluster.loadDeployment();
      MemberConfig gateway = deployment.config().getMember("gateway-1");
      String credential = deployment.secrets().readCredential(Permission.READ);
      try (FenceCacheClient client =
              deployment
                  .createClientBuilder(Permission.COMMIT)
                  .timeout(TIMEOUT)
                  .connectTimeout(TIMEOUT)
                  .build();
          var redis = new Jedis(gateway.host(), gateway.respPort(), (int) TIMEOUT.toMillis());
          var http = HttpClient.newHttpClient()) {
        redis.auth(credential);
        var request =
            HttpRequest.newBuilder(
                    URI.create(
                        "http://"
                            + gateway.formatAddress(gateway.httpPort())
                            + "/v1/keys/listing:7:2"))
                .header("Authorization", "Bearer " + credential)
                .build();

        assertThat(readPage(client, 2)).isEqualTo(SECOND_PAGE);
        assertThat(redis.get("listing:7:2")).isEqualTo(SECOND_PAGE);
        assertThat(http.send(request, BodyHandlers.ofString()).body()).isEqualTo(SECOND_PAGE);
        assertThat(cluster.runCommand("get", "listing:7:2", "--json").assertSuccess())
            .contains("total_count", "Rug");
        assertThat(cluster.runCommand("warm").assertSuccess()).contains("listing");
        for (int editCount = 0; editCount < 10; editCount++) {
          client.commitValue("product:1", "{\"is_live\": false}", Codec.UTF_8);
          assertThat(readPage(client, 1)).contains("\"total_count\":2").doesNotContain("Lamp");
          redis.sendCommand(() -> "DB.SYNC".getBytes(UTF_8));
          assertThat(redis.get("listing:7:1")).doesNotContain("Lamp");

          server.runSql("UPDATE product SET is_live = true");
          client.observeDatabaseCommits();
          assertThat(readPage(client, 1)).contains("\"total_count\":3", "Lamp");
        }

        server.runSql(
            "UPDATE offer SET price = 1, published_at = now() + interval '2 seconds' WHERE product_id = 3");
        assertThat(Polling.waitUntil(TIMEOUT, () -> readPage(client, 1).contains("Rug"))).isTrue();
      }
    }
  }

  private void installWithSuggestedIndexes() throws Exception {
    Path file = Files.writeString(directory.resolve("views.json"), VIEWS);
    Object[] command = {
      "postgres", "install", "--url=" + server.getUrl(), "--views=" + file, "--table=product"
    };
    CommandResult refusal = CommandResult.runCommand(command);
    refusal.assertError(ExitCodes.USAGE, "aggregate=reviews");

    server.runSql(
        refusal
            .errorOutput()
            .substring(refusal.errorOutput().indexOf("CREATE"))
            .strip()
            .split(";"));

    CommandResult installation = CommandResult.runCommand(command);
    installation.assertSuccess();
    assertThat(installation.errorOutput())
        .contains("view=all has neither \"limit\" nor \"page_size\"");
  }

  private static String readPage(FenceCacheClient client, int page) {
    return client.get("listing:7:" + page).decode(Codec.UTF_8);
  }
}
