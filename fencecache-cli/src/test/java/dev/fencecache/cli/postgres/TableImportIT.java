package dev.fencecache.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.postgres.WriteValidator;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableImportIT extends DatabaseFixture {
  private static final int ROW_COUNT = 11_500;

  @AutoClose private TestCluster cluster;

  @BeforeEach
  void installTable() throws IOException {
    server.runSql(
        "CREATE TABLE product (id int PRIMARY KEY, sku int UNIQUE, parent_id int REFERENCES product, attributes jsonb, note text, title text NOT NULL DEFAULT '')");
    CommandResult.runCommand("postgres", "install", "--url", server.getUrl(), "--table=product")
        .assertSuccess();
    cluster = startCluster("--table=product");
  }

  @Test
  void commitsNoRowOfAFileThatTheTableRefuses() throws IOException {
    // Each row refers to the one before it.
    String rows =
        IntStream.rangeClosed(1, ROW_COUNT)
            .mapToObj(id -> id + "," + id + "," + Math.max(1, id - 1) + "\n")
            .collect(Collectors.joining("", "id,sku,parent_id\n", ""));

    importText(rows.replace("\n1500,1500,", "\n1500,7,")).assertError(2, "line 1501", "unique");
    importText(rows.replace("\n1500,", "\nx,")).assertError(2, "line 1501");
    importText(rows.replace("\n10001,10001,", "\n10001,n/a,")).assertError(2, "line 10002", "n/a");
    importText(rows.replace("\n11000,11000,", "\n11000,7,")).assertError(2, "line 11001", "unique");
    cluster.runCommand("get", "product:1", "--fail-if-absent").assertError(1, "no such row");

    assertThat(importText(rows).assertSuccess()).contains("Imported 11,500 rows");
  }

  @Test
  void storesFieldNamedValueInColumnOfThatName() throws IOException {
    cluster.runCommand("down").assertSuccess();
    server.runSql("ALTER TABLE product RENAME attributes TO value");
    CommandResult.runCommand("postgres", "install", "--url", server.getUrl(), "--table=product")
        .assertSuccess();
    server.runSql("ALTER TABLE product ADD CHECK (value IS NOT DISTINCT FROM '{\"value\": 10}')");
    cluster.runCommand("up").assertSuccess();
    Path jsonFile =
        Files.writeString(
            directory.resolve("rows.jsonl"), "{\"id\": 2, \"value\": {\"value\": 10}}");

    importText("id,value\n1,\"{\"\"value\"\": 10}\"\n").assertSuccess();
    cluster.runCommand("import", jsonFile, "--key-prefix=product:", "--timeout=60").assertSuccess();
  }

  @Test
  void readsJsonAndNullCellsAsCopyDoes() throws IOException {
    importText("id,sku,attributes,note,title\n1,,\"{\"\"a\"\": 1}\",\"\",\n2,5,,,x\n")
        .assertSuccess();
    importText("id,attributes\n1,\"1,\"\"sku\"\":9\"\n").assertError(2, "line 2", "not valid JSON");
    importText("id,attributes\n1,null\n").assertError(2, "line 2", "JSON null");

    try (FenceCacheClient client =
        cluster
            .loadDeployment()
            .createClientBuilder(Permission.READ)
            .timeout(Duration.ofMinutes(1))
            .build()) {
      assertThat(new String(client.get("product:1").getValue(), UTF_8))
          .isEqualTo(
              "{\"id\":1,\"sku\":null,\"parent_id\":null,\"attributes\":{\"a\": 1},\"note\":\"\",\"title\":\"\"}");
      assertThat(new String(client.get("product:2").getValue(), UTF_8))
          .isEqualTo(
              "{\"id\":2,\"sku\":5,\"parent_id\":null,\"attributes\":null,\"note\":null,\"title\":\"x\"}");
    }
  }

  @Test
  void refusesIdentityValueThatCommitWouldIgnore() throws IOException {
    cluster.runCommand("down").assertSuccess();
    server.runSql(
        """
        ALTER TABLE product ADD "Serial No" bigint GENERATED ALWAYS AS IDENTITY;
        INSERT INTO product (id) VALUES (7)
        """);
    CommandResult.runCommand("postgres", "install", "--url", server.getUrl(), "--table=product")
        .assertSuccess();
    cluster.runCommand("up").assertSuccess();

    // The validation would draw 2 for the new row, and the commit 3.
    importText("id,Serial No\n7,1\n8,2\n").assertError(2, "line 3", "Serial No", "BY DEFAULT");
    importText("id,Serial No\n7,1001\n").assertError(2, "line 2", "Serial No");
    cluster.runCommand("get", "product:8", "--fail-if-absent").assertError(1, "no such row");

    assertThat(importText("id,Serial No,note\n7,1,a\n8,,b\n").assertSuccess())
        .contains("Imported 2 rows");
  }

  @Test
  void waitsForRowLockOfApplication() throws IOException {
    // The trigger reports the lock timeout of each of the first ten attempts.
    server.runSql(
        """
        CREATE SEQUENCE attempt_count;
        CREATE FUNCTION fail_first_attempts() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          IF nextval('public.attempt_count') <= 10 THEN RAISE lock_not_available; END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER fail_first_attempts BEFORE INSERT ON product
          FOR EACH ROW EXECUTE FUNCTION fail_first_attempts()
        """);

    assertThat(importText("id\n1\n").assertSuccess()).contains("Imported 1 row");
  }

  @Test
  void leavesNoTransactionOpenWhileTheFileIsParsed() throws SQLException {
    var url = new JdbcUrl(server.getUrl());
    try (var validator = new WriteValidator(url, Duration.ZERO);
        Connection connection = url.openConnection(Duration.ofMinutes(1))) {
      assertThat(validator.findColumns(Key.of("product:1"))).containsKey("sku");

      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE '%AS is_json%'"))
          .isEmpty();
    }
  }

  @Test
  void endsLargeValidationTransactionThatBlocksApplication() throws Exception {
    var url = new JdbcUrl(server.getUrl());
    try (var validator = new WriteValidator(url, Duration.ofMinutes(1));
        Connection connection = url.openConnection(Duration.ofMinutes(1))) {
      for (int firstId = 1; firstId <= 10_000; firstId += 1000) {
        assertThat(validator.validateWrites(createWrites(firstId, 1000))).isNull();
      }
      var insert =
          new FutureTask<>(() -> Sql.runStatements(connection, "INSERT INTO product VALUES (1)"));
      Thread thread = Thread.startVirtualThread(insert);

      for (int id = 10_001; !thread.join(Duration.ofMillis(50)); id++) {
        assertThat(validator.validateWrites(createWrites(id, 1))).isNull();
      }

      assertThat(insert.get()).isEmpty();
    }
  }

  @Test
  void endsValidationTransactionBeforeAdvisoryLocksFillLockTable() throws SQLException {
    server.runSql(
        """
        CREATE FUNCTION lock_id() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(NEW.id::integer, generate_series(1, 100)); RETURN NEW; END';
        CREATE TRIGGER lock_id BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION lock_id()
        """);
    try (var validator = new WriteValidator(new JdbcUrl(server.getUrl()), Duration.ofMinutes(1))) {
      for (int firstId = 1; firstId <= 1000; firstId += 10) {
        assertThat(validator.validateWrites(createWrites(firstId, 10))).isNull();
      }
    }
  }

  @Test
  void findsUniqueViolationAcrossValidationTransactions() throws IOException {
    // The locks of id=1 end the transaction of the first batch.
    server.runSql(
        """
        INSERT INTO product (id, sku) VALUES (0, 0), (2, -2);
        CREATE UNIQUE INDEX product_note_key ON product (lower(note)) WHERE sku > 0;
        CREATE FUNCTION prepare_row() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM pg_advisory_xact_lock(1, generate_series(0,
            current_setting('max_locks_per_transaction')::int * current_setting('max_connections')::int / 2))
            WHERE NEW.id = 1;
          NEW.sku := nullif(NEW.sku, 9);
          RETURN NEW;
        END $$;
        CREATE TRIGGER prepare_row BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION prepare_row()
        """);
    String rows =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(id -> id + "," + id + ",n" + id + "\n")
            .collect(Collectors.joining("", "id,sku,note\n", ""));

    importText(rows + "1001,7,\n").assertError(2, "line 1002", "product_sku_key");
    importText(rows + "1001,0,\n").assertError(2, "line 1002", "product_sku_key");
    importText(rows + "1001,1001,N7\n").assertError(2, "line 1002", "product_note_key");
    cluster.runCommand("get", "product:1", "--fail-if-absent").assertError(1, "no such row");

    // The first batch frees sku=-2, and the trigger removes sku=9.
    importText(rows + "1001,-2,n7\n1002,9,\n").assertSuccess();
  }

  @Test
  void keepsInitialModeOfConstraintsInLaterBatches() throws IOException {
    server.runSql(
        """
        ALTER TABLE product ALTER CONSTRAINT product_parent_id_fkey INITIALLY DEFERRED,
          ADD FOREIGN KEY (sku) REFERENCES product DEFERRABLE
        """);
    String rows =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(id -> id + ",,\n")
            .collect(Collectors.joining("", "id,sku,parent_id\n", ""));

    importText(rows + "1001,1002,\n1002,,\n").assertError(2, "line 1002", "product_sku_fkey");
    importText(rows + "1001,,1002\n1002,,\n").assertSuccess();
  }

  private static List<Write> createWrites(int firstId, int rowCount) {
    return IntStream.range(firstId, firstId + rowCount)
        .mapToObj(id -> new Write(Key.of("product:" + id), "{}".getBytes(UTF_8), Write.ANY_VERSION))
        .toList();
  }

  private CommandResult importText(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), text);
    return cluster.runCommand("import", file, "--key-prefix=product:", "--timeout=60");
  }
}
