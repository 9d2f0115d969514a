package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The path from foreign keys to cached pages, and a migration of one table on the way. */
class ViewCommandsIT extends DatabaseFixture {

  @Test
  void servesSuggestedViewsThroughMigrationOfOneTable() throws IOException, SQLException {
    server.runSql(
        """
          CREATE TABLE seller (id integer PRIMARY KEY, name text);
          CREATE TABLE product (id integer PRIMARY KEY, seller_id integer REFERENCES seller);
          INSERT INTO seller VALUES (1, 'Acme'); INSERT INTO product VALUES (42, 1)
          """);
    String url = "--url=" + server.getUrl();
    Path file = directory.resolve("views.json");
    CommandResult.runCommand("postgres", "install", url, "--views", file)
        .assertError(ExitCodes.USAGE, "views.json");
    Files.writeString(
        file,
        CommandResult.runCommand(
                "postgres", "suggest", url, "--table=product", "--include=seller=name")
            .assertSuccess());
    CommandResult.runCommand("postgres", "install", url, "--views", file).assertSuccess();

    try (var cluster = startCluster("--gateways=0");
        FenceCacheClient client =
            cluster.loadDeployment().createClientBuilder(Permission.READ).build()) {
      assertThat(cluster.runCommand("get", "product_page:42", "--json").assertSuccess())
          .contains("Acme");
      assertLockBlocksOnlyProducts(client);

      server.runSql(
          "ALTER TABLE product DISABLE TRIGGER USER; ALTER TABLE product ENABLE TRIGGER USER");
      assertThatThrownBy(
              () -> client.get("product_page:42", ReadOptions.maxStaleness(Duration.ZERO)))
          .isInstanceOf(FreshnessUnprovenException.class)
          .hasMessageContaining("ENABLE ALWAYS");
      waitForWarning(cluster, true);
      CommandResult.runCommand("postgres", "install", url).assertSuccess();
      waitForWarning(cluster, false);
      assertThat(client.get("product_page:42").getValue()).asString().contains("Acme");
    }
    CommandResult.runCommand("postgres", "uninstall", url, "--views", file).assertSuccess();
    assertThat(CommandResult.runCommand("postgres", "check", url).output())
        .contains("no table is installed");
  }

  private void assertLockBlocksOnlyProducts(FenceCacheClient client) throws SQLException {
    try (Connection migration = server.openConnection()) {
      Sql.runStatements(migration, "BEGIN; LOCK TABLE product");
      var blockedReads =
          CompletableFuture.allOf(
              IntStream.range(100, 300)
                  .mapToObj(id -> client.getAsync("product_page:" + id))
                  .toArray(CompletableFuture<?>[]::new));
      for (int id = 2; !blockedReads.isDone(); id++) {
        assertThat(client.get("seller:" + id).isPresent()).isFalse();
      }
      assertThat(blockedReads).isCompletedExceptionally();
    }
  }

  private static void waitForWarning(TestCluster cluster, boolean isExpected) {
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () ->
                    cluster
                            .runCommand("status", "--check")
                            .toString()
                            .contains("not recorded: product_page")
                        == isExpected))
        .isTrue();
  }
}
