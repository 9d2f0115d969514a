package dev.fencecache.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.gateway.GatewayWrites;
import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A caller reads what its commit wrote to views, and through cascades to other rows. */
class IndirectWriteIT extends DatabaseFixture {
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

  private int categoryId;

  @Test
  void readsViewAndCascadeOfOwnCommitInJavaAndOnAnotherGateway() throws Exception {
    server.runSql(TABLES);
    installDefinitions("{\"views\": {\"page\": {\"table\": \"product\"}}}", "product", "variant");
    try (var cluster = startCluster("--gateways=2")) {
      assertReadsFollowCommits(cluster.loadDeployment());
      assertReadsFollowCommitsThatChangeNothing(cluster.loadDeployment());
    }
  }

  @Test
  void readsOwnEditInViewsWhoseColumnsItLeftUnchanged() throws Exception {
    server.runSql(
        """
        CREATE TABLE item (id integer PRIMARY KEY, category_id integer, note text);
        CREATE TABLE listing (LIKE item INCLUDING ALL);
        CREATE INDEX ON item (category_id, id);
        CREATE INDEX ON listing (category_id, id);
        CREATE FUNCTION copy_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.listing VALUES (NEW.*)
          ON CONFLICT (id) DO UPDATE SET category_id = NEW.category_id, note = NEW.note;
          RETURN NULL;
        END $$;
        CREATE TRIGGER copy_item AFTER INSERT OR UPDATE ON item FOR EACH ROW EXECUTE FUNCTION copy_item();
        INSERT INTO item VALUES (1, 0)
        """);
    installDefinitions(
        """
        {"views": {
          "category": {"table": "item", "columns": ["category_id"]},
          "ids": {"table": "item", "key": ["category_id"], "columns": ["id"], "list": true},
          "copies": {"table": "listing", "key": ["category_id"], "columns": ["id"], "list": true}}}
        """,
        "item");
    try (var cluster = startCluster("--gateways=2");
        FenceCacheClient client = connectJavaClient(cluster.loadDeployment());
        FenceCacheClient other = connectJavaClient(cluster.loadDeployment());
        Jedis writer = connectToGateway(cluster.loadDeployment(), "gateway-1");
        Jedis reader = connectToGateway(cluster.loadDeployment(), "gateway-2")) {
      Consumer<String> javaWriter = value -> client.commitValue("item:1", value, Codec.UTF_8);
      assertViewsFollowEdits(javaWriter, key -> client.get(key).decode(Codec.UTF_8));
      assertViewsFollowEdits(
          javaWriter,
          key -> other.resumeSession(client.exportToken()).get(key).decode(Codec.UTF_8));
      assertViewsFollowEdits(value -> GatewayWrites.putValue(writer, "item:1", value), reader::get);

      assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> isUnchangedListCached(client)))
          .isTrue();
    }
  }

  private static boolean isUnchangedListCached(FenceCacheClient client) {
    long readCount = client.getStatistics().databaseReadCount();
    for (int editCount = 0; editCount < 10; editCount++) {
      client.commitValue("item:1", "{\"note\": \"" + editCount + "\"}", Codec.UTF_8);
      client.get("ids:0");
    }
    return client.getStatistics().databaseReadCount() == readCount;
  }

  /** Edits the row after another writer has moved it to the next category. */
  private void assertViewsFollowEdits(Consumer<String> writer, UnaryOperator<String> reader)
      throws Exception {
    for (int editCount = 0; editCount < 5; editCount++) {
      int formerId = categoryId++;
      List<String> keys =
          List.of(
              "category:1",
              "copies:" + formerId,
              "copies:" + categoryId,
              "ids:" + formerId,
              "ids:" + categoryId);
      assertThat(keys).map(reader).doesNotContainNull();
      server.runSql("UPDATE item SET category_id = " + categoryId);

      writer.accept("{\"note\": \"" + categoryId + "\"}");

      assertThat(keys)
          .map(reader)
          .containsExactly(
              "{\"category_id\":" + categoryId + "}", "[]", "[{\"id\":1}]", "[]", "[{\"id\":1}]");
    }
  }

  private static void assertReadsFollowCommits(Deployment deployment) {
    try (FenceCacheClient client = connectJavaClient(deployment);
        Jedis writer = connectToGateway(deployment, "gateway-1");
        Jedis reader = connectToGateway(deployment, "gateway-2")) {
      for (int id = 1; id <= PRODUCT_COUNT; id++) {
        String pageKey = "page:" + id;
        String variantKey = "variant:" + id * 10_000;
        client.get(pageKey);
        client.commitValue("product:" + id, "{\"title\": \"new\"}".getBytes(UTF_8));
        assertThat(client.get(pageKey).getValue()).asString(UTF_8).contains("new");

        assertThat(reader.mget(pageKey, variantKey)).doesNotContainNull();
        GatewayWrites.deleteRow(writer, "product:" + id);
        assertThat(reader.mget(pageKey, variantKey)).containsOnlyNulls();
      }
    }
  }

  private void assertReadsFollowCommitsThatChangeNothing(Deployment deployment) throws Exception {
    try (Jedis writer = connectToGateway(deployment, "gateway-1");
        Jedis reader = connectToGateway(deployment, "gateway-2")) {
      for (int id = 1; id <= PRODUCT_COUNT; id++) {
        String productKey = "product:" + id;
        String pageKey = "page:" + id;
        server.runSql("INSERT INTO product VALUES (" + id + ", 'inserted')");
        GatewayWrites.putValue(writer, productKey, "{}");
        assertThat(reader.get(pageKey)).contains("inserted");

        server.runSql("UPDATE product SET title = 'same'");
        GatewayWrites.putValue(writer, productKey, "{\"title\": \"same\"}");
        assertThat(reader.get(pageKey)).contains("same");

        server.runSql("DELETE FROM product");
        GatewayWrites.deleteRow(writer, productKey);
        assertThat(reader.get(pageKey)).isNull();
      }
    }
  }

  private static FenceCacheClient connectJavaClient(Deployment deployment) {
    return deployment
        .createClientBuilder(Permission.COMMIT)
        .timeout(TIMEOUT)
        .connectTimeout(TIMEOUT)
        .build();
  }

  private static Jedis connectToGateway(Deployment deployment, String nodeId) {
    MemberConfig gateway = deployment.config().getMember(nodeId);
    var connection = new Jedis(gateway.host(), gateway.respPort(), (int) TIMEOUT.toMillis());
    connection.auth(deployment.secrets().readCredential(Permission.COMMIT));
    return connection;
  }
}
