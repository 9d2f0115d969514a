package dev.fencecache.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** A caller reads what its commit wrote to views, and through cascades to other rows. */
class IndirectWriteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int PRODUCT_COUNT = 12;

  /** Every third product has more variants than a receipt lists. */
  private static final String TABLES =
      """
      CREATE TABLE product (id integer PRIMARY KEY, title text);
      CREATE TABLE variant (id integer PRIMARY KEY, product_id integer REFERENCES product ON DELETE CASCADE);
      INSERT INTO product SELECT generate_series(1, %d), 'old';
      INSERT INTO variant
      SELECT id * 10000 - generate_series(0, CASE mod(id, 3) WHEN 0 THEN 1100 ELSE 0 END), id FROM product
      """
          .formatted(PRODUCT_COUNT);

  @TempDir Path directory;

  @Test
  void readsViewAndCascadeOfOwnCommitInJavaAndOnAnotherGateway() throws Exception {
    try (var ports = PortReservation.reserve(1);
        var server =
            LocalServer.createPrimary(
                OwnedProcesses::start, ports.getPorts().getFirst(), List.of())) {
      server.start();
      server.runSql(TABLES);
      Path viewFile =
          Files.writeString(
              directory.resolve("views.json"), "{\"views\": {\"page\": {\"table\": \"product\"}}}");
      CommandResult.runCommand(
              "postgres",
              "install",
              "--url",
              server.getUrl(),
              "--views",
              viewFile,
              "--table=product",
              "--table=variant")
          .assertSuccess();
      try (var cluster =
          TestCluster.start(
              directory.resolve("cluster"),
              "--postgres-url",
              server.getUrl(),
              "--caches=1",
              "--relays=1",
              "--gateways=2")) {
        assertReadsFollowCommits(cluster.loadDeployment());
        assertReadsFollowCommitsThatChangeNothing(cluster.loadDeployment(), server);
      }
    }
  }

  private static void assertReadsFollowCommits(Deployment deployment) {
    try (FenceCacheClient client =
            deployment
                .createClientBuilder(Permission.COMMIT)
                .timeout(TIMEOUT)
                .connectTimeout(TIMEOUT)
                .build();
        Jedis writer = connectToGateway(deployment, "gateway-1");
        Jedis reader = connectToGateway(deployment, "gateway-2")) {
      for (int id = 1; id <= PRODUCT_COUNT; id++) {
        String pageKey = "page:" + id;
        String variantKey = "variant:" + id * 10_000;
        client.get(pageKey);
        client.commitValue("product:" + id, "{\"title\": \"new\"}".getBytes(UTF_8));
        assertThat(client.get(pageKey).getValue()).asString(UTF_8).contains("new");

        assertThat(reader.mget(pageKey, variantKey)).doesNotContainNull();
        writer.sendCommand(() -> "DB.DELETE".getBytes(UTF_8), "product:" + id);
        assertThat(reader.mget(pageKey, variantKey)).containsOnlyNulls();
      }
    }
  }

  private static void assertReadsFollowCommitsThatChangeNothing(
      Deployment deployment, LocalServer server) throws Exception {
    try (Jedis writer = connectToGateway(deployment, "gateway-1");
        Jedis reader = connectToGateway(deployment, "gateway-2")) {
      for (int id = 1; id <= PRODUCT_COUNT; id++) {
        String productKey = "product:" + id;
        String pageKey = "page:" + id;
        server.runSql("INSERT INTO product VALUES (" + id + ", 'inserted')");
        writer.sendCommand(() -> "DB.PUT".getBytes(UTF_8), productKey, "{}");
        assertThat(reader.get(pageKey)).contains("inserted");

        server.runSql("UPDATE product SET title = 'same'");
        writer.sendCommand(() -> "DB.PUT".getBytes(UTF_8), productKey, "{\"title\": \"same\"}");
        assertThat(reader.get(pageKey)).contains("same");

        server.runSql("DELETE FROM product");
        writer.sendCommand(() -> "DB.DELETE".getBytes(UTF_8), productKey);
        assertThat(reader.get(pageKey)).isNull();
      }
    }
  }

  private static Jedis connectToGateway(Deployment deployment, String nodeId) {
    MemberConfig gateway = deployment.config().getMember(nodeId);
    var connection = new Jedis(gateway.host(), gateway.respPort(), (int) TIMEOUT.toMillis());
    connection.auth(deployment.secrets().readCredential(Permission.COMMIT));
    return connection;
  }
}
