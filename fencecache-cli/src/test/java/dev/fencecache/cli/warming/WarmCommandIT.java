package dev.fencecache.cli.warming;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.cli.postgres.DatabaseFixture;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmCommandIT extends DatabaseFixture {
  private static final String TABLES =
      """
      CREATE TABLE product (id integer PRIMARY KEY, category text, is_active boolean);
      CREATE INDEX ON product (category, id);
      INSERT INTO product SELECT id, nullif(id % 4, 0), id % 4 <> 3 FROM generate_series(1, 20) id;
      CREATE TABLE translation (id integer, locale text, title text, PRIMARY KEY (id, locale));
      INSERT INTO translation SELECT id, unnest('{de,en:us,fr}'::text[]) FROM generate_series(1, 400) id;
      CREATE TABLE manual (id integer PRIMARY KEY, body text);
      INSERT INTO manual VALUES (1, repeat('x', 2000000)), (2, 'short')
      """;
  private static final String VIEWS =
      """
      {"views": {
        "page": {"table": "product"},
        "listing": {"table": "product", "key": ["category"], "list": true, "limit": 10,
                    "where": {"is_active": true}, "reference": {"page": {"view": "page", "on": ["id"]}}}}}
      """;

  @Test
  void cachesTablesAndViewsThatThenSurviveDatabaseCrash() throws Exception {
    server.runSql(TABLES);
    installDefinitions(VIEWS, "translation", "manual");
    CommandResult.runCommand("postgres", "install", "--url=" + server.getUrl(), "--failover=fenced")
        .assertSuccess();
    try (var cluster = startCluster("--postgres-writer-endpoint")) {
      cluster
          .runCommand("warm", "--view=pages")
          .assertError(ExitCodes.USAGE, "view=pages is not installed");
      CommandResult oversized = cluster.runCommand("warm", "--table=manual");
      assertThat(oversized.exitCode()).isEqualTo(ExitCodes.FAILURE);
      assertThat(oversized.toString())
          .contains("key=manual:1", "Warmed 1 keys", "rejected_key_count=1");
      server.runSql("DELETE FROM manual");

      long startNanos = System.nanoTime();
      CommandResult result = cluster.runCommand("warm", "--rate=1000");

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(1));
      assertThat(result.assertSuccess())
          .contains("1,200 keys of table=")
          .containsSubsequence("20 keys of view=page", "2 keys of view=listing");
      assertThat(result.toString()).contains("keys/s");

      server.crash();
      server.start();
      assertKeysAreCached(cluster);
    }
  }

  /** No miss can succeed while the tables are locked. */
  private void assertKeysAreCached(TestCluster cluster) throws Exception {
    try (Connection connection = server.openConnection();
        FenceCacheClient client =
            cluster
                .loadDeployment()
                .createClientBuilder(Permission.READ)
                .connectTimeout(Duration.ofMinutes(1))
                .build()) {
      Sql.runStatements(connection, "BEGIN; LOCK product, translation");
      List<String> keys = List.of("listing:2", "page:20", "translation:334:en%3Aus");
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(30),
                  () ->
                      client.getAll(keys).stream()
                          .allMatch(
                              result ->
                                  result.getError() == null && result.getResult().isPresent())))
          .isTrue();
    }
  }
}
