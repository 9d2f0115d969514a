package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code postgres install --migration} beside a running cluster. */
class MigrationOptionIT extends DatabaseFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String RENAME_SQL = "ALTER TABLE product RENAME slug TO handle";
  private static final String CARD_VIEW =
      """
      "card": {"table": "product", "columns": {"slug": "%s"}}""";
  private static final String INDEX_VIEW =
      """
      "index": {"table": "product", "list": true, "key": [], "limit": 9, "order_by": ["%1$s"], "columns": {"slug": "%1$s"}}""";

  @Test
  void renamesColumnWithoutFailedRead() throws Exception {
    server.runSql(
        "CREATE TABLE product (id integer PRIMARY KEY, slug text); INSERT INTO product VALUES (1, 'lamp')");
    String views = CARD_VIEW + "," + INDEX_VIEW;
    install(views.formatted("slug"), "SELECT 1").assertSuccess();

    try (var cluster = startCluster("--gateways=0");
        FenceCacheClient client =
            cluster
                .loadDeployment()
                .createClientBuilder(Permission.READ)
                .timeout(TIMEOUT)
                .connectTimeout(TIMEOUT)
                .build()) {
      install(CARD_VIEW.formatted("handle"), RENAME_SQL).assertError(ExitCodes.USAGE, "view=index");
      assertThat(install(views.formatted("handle"), RENAME_SQL, "--dry-run").assertSuccess())
          .contains(RENAME_SQL);

      var migration =
          CompletableFuture.supplyAsync(() -> install(views.formatted("handle"), RENAME_SQL));
      while (!migration.isDone()) {
        assertSlug(client, "lamp");
      }

      migration.join().assertSuccess();
      server.runSql("UPDATE product SET handle = 'desk'");
      assertSlug(client, "desk");
    }
  }

  @Test
  void changesNothingIfMigrationEndsItsTransaction() {
    server.runSql("CREATE TABLE product (id integer PRIMARY KEY, slug text, title text)");
    String view = CARD_VIEW.formatted("slug");

    for (String template : List.of("BEGIN; %s; COMMIT;", "ROLLBACK; %s", "%s; END")) {
      String migration = template.formatted("ALTER TABLE product DROP title");
      CommandResult result = install(view, migration, "--dry-run");

      server.runSql("SELECT title FROM product");
      result.assertError(ExitCodes.USAGE, "must not contain BEGIN, COMMIT or ROLLBACK");
    }
  }

  @Test
  void refusesMigrationThatBreaksViewWithoutLockingItsTable() {
    server.runSql(
        """
        CREATE TYPE status AS ENUM ('live');
        CREATE TABLE product (id integer PRIMARY KEY, slug text, status status)
        """);
    install("\"live\": {\"table\": \"product\", \"where\": {\"status\": \"live\"}}", "")
        .assertSuccess();

    install(CARD_VIEW.formatted("slug"), "ALTER TYPE status RENAME VALUE 'live' TO 'public'")
        .assertError(ExitCodes.USAGE, "view=live");

    server.runSql("SELECT 'live'::status");
  }

  @Test
  void runsDeferredTriggersOfMigrationWithItsSearchPath() {
    server.runSql(
        """
        CREATE TABLE product (id integer PRIMARY KEY, slug text); CREATE TABLE audit (id integer NOT NULL);
        CREATE FUNCTION audit_product() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION audit_product()
        """);

    install(CARD_VIEW.formatted("slug"), "INSERT INTO product VALUES (1, $$a$$) -- No semicolon.")
        .assertSuccess();

    server.runSql("SELECT 1 / count(*) FROM audit");
  }

  private static void assertSlug(FenceCacheClient client, String slug) {
    client.observeDatabaseCommits();
    assertThat(client.get("card:1").decode(Codec.UTF_8)).isEqualTo("{\"slug\":\"%s\"}", slug);
    assertThat(client.get("index:").decode(Codec.UTF_8)).isEqualTo("[{\"slug\":\"%s\"}]", slug);
  }

  private CommandResult install(String views, String migration, String... options) {
    try {
      return CommandResult.runCommand(
          Stream.concat(
                  Stream.of(
                      "postgres",
                      "install",
                      "--url=" + server.getUrl(),
                      "--views="
                          + Files.writeString(
                              directory.resolve("views.json"), "{\"views\": {" + views + "}}"),
                      "--migration="
                          + Files.writeString(directory.resolve("migration.sql"), migration)),
                  Stream.of(options))
              .toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
