package dev.fencecache.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.postgres.BulkWriter;
import dev.fencecache.postgres.failover.CommitGuard;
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
import java.util.stream.Stream;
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
    assertThat(cluster.runCommand("get", "product:1", "--json").assertSuccess()).contains("sku");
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
    importText("id,sku,attributes,note,title\n1,,\"{\"\"a\"\": 1}\",\"\",\"\"\n2,5,,,x\n")
        .assertSuccess();
    importText("id,note,title\n2,a,\n").assertError(2, "line 2", "title", "not-null");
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
  void readsCellOfValueColumnAsCopyDoes() throws IOException, SQLException {
    server.runSql("CREATE TABLE document (id text PRIMARY KEY, body bytea NOT NULL)");
    CommandResult.runCommand(
            "postgres",
            "install",
            "--url",
            server.getUrl(),
            "--table=document",
            "--value-column=body")
        .assertSuccess();

    importDocuments("id,value\na,\\x00ff\nb,Hello\nc,\"\"\n").assertSuccess();
    importDocuments("id,value\na,\\x0\n").assertError(2, "line 2", "hexadecimal");
    importDocuments("id,value\na,x\\101\n").assertError(2, "line 2", "backslash");
    importDocuments("id,value\na,\n").assertError(2, "line 2", "NULL");
    importDocuments("id,body\na,\\x01\n").assertError(2, "--value-column=body");
    importDocuments("{\"id\": \"b\", \"body\": \"x\"}\n").assertError(2, "--value-column=body");

    assertThat(
            countRows("document WHERE (id, body) IN (('a', '\\x00ff'), ('b', 'Hello'), ('c', ''))"))
        .isEqualTo(3);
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
    try (var writer = new BulkWriter(createGuard(), Duration.ZERO);
        Connection connection = url.openConnection(Duration.ofMinutes(1))) {
      assertThat(writer.findColumns(Key.of("product:1"))).containsKey("sku");

      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE '%AS is_json%'"))
          .isEmpty();
    }
  }

  @Test
  void startsAgainAfterSerializationFailure() throws IOException, SQLException {
    server.runSql(
        """
        ALTER DATABASE postgres SET default_transaction_isolation = serializable;
        CREATE SEQUENCE attempt_count;
        CREATE FUNCTION fail_first_attempt() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          NEW.note := current_setting('transaction_isolation');
          IF NEW.id = 1500 AND nextval('public.attempt_count') = 1 THEN RAISE serialization_failure; END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER fail_first_attempt BEFORE INSERT ON product
          FOR EACH ROW EXECUTE FUNCTION fail_first_attempt()
        """);

    importText(formatIds(1500)).assertSuccess();

    assertThat(countRows("product WHERE note = 'serializable'")).isEqualTo(1500);
  }

  @Test
  void yieldsToApplicationInsteadOfDeadlocking() throws Exception {
    try (var writer = new BulkWriter(createGuard(), Duration.ofMinutes(1));
        Connection connection = server.openConnection()) {
      assertThat(writer.addWrites(createWrites(1, 1))).isNull();
      Sql.runStatements(
          connection, "BEGIN; SET LOCAL deadlock_timeout = '1min'; INSERT INTO product VALUES (2)");
      var insert =
          new FutureTask<>(
              () -> Sql.runStatements(connection, "INSERT INTO product VALUES (1); COMMIT"));
      Thread.startVirtualThread(insert);

      assertThatThrownBy(() -> writer.addWrites(createWrites(2, 1)))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(BulkWriter.isConflict(e)).isTrue());
      writer.rollBack();

      assertThat(insert.get()).isEmpty();
    }
  }

  @Test
  void commitsNothingAfterTheCachedTablesChange() throws SQLException {
    server.runSql("CREATE TABLE seller (id int PRIMARY KEY)");
    try (var writer = new BulkWriter(createGuard(), Duration.ofMinutes(1))) {
      CommandResult.runCommand("postgres", "install", "--url", server.getUrl(), "--table=seller")
          .assertSuccess();
      assertThat(writer.addWrites(createWrites(1, 1))).isNull();

      assertThatThrownBy(writer::commit).hasMessageContaining("cached tables has changed");
    }
    assertThat(countRows("product")).isZero();
  }

  @Test
  void needsBatchesIfAdvisoryLocksFillLockTable() throws IOException, SQLException {
    server.runSql(
        """
        CREATE FUNCTION lock_id() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(NEW.id::integer, generate_series(1, 100)); RETURN NEW; END';
        CREATE TRIGGER lock_id BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION lock_id()
        """);
    cluster.runCommand("down").assertSuccess();

    importText(formatIds(1000)).assertError(1, "no row is committed", "--batch-size");
    assertThat(countRows("product")).isZero();

    importText(formatIds(1000), "--batch-size=10").assertSuccess();
    assertThat(countRows("product")).isEqualTo(1000);
  }

  @Test
  void reportsTheBatchesBeforeARefusedRow() throws IOException, SQLException {
    importText("id,sku\n1,1\n2,2\n3,3\n4,1\n5,5\n", "--batch-size=2")
        .assertError(1, "line 5", "The 2 rows before line 4", "lines 4 to 5 are not committed");

    assertThat(countRows("product")).isEqualTo(2);
  }

  @Test
  void reportsUnknownOutcomeOfInterruptedCommit() throws IOException {
    // COMMIT runs the query of a cursor WITH HOLD.
    server.runSql(
        """
        CREATE FUNCTION interrupt_commit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          EXECUTE 'DECLARE c CURSOR WITH HOLD FOR SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)';
          RETURN NEW;
        END $$;
        CREATE TRIGGER interrupt_commit BEFORE INSERT ON product
          FOR EACH ROW EXECUTE FUNCTION interrupt_commit()
        """);

    importText("id\n1\n").assertError(1, "either all rows are committed or none");
  }

  @Test
  void findsUniqueViolationAcrossChunks() throws IOException {
    server.runSql(
        """
        INSERT INTO product (id, sku) VALUES (0, 0), (2, -2);
        CREATE UNIQUE INDEX product_note_key ON product (lower(note)) WHERE sku > 0;
        CREATE FUNCTION prepare_row() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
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

  private CommitGuard createGuard() {
    return new StandbyOptions().createGuard(server.getUrl());
  }

  private static List<Write> createWrites(int firstId, int rowCount) {
    return IntStream.range(firstId, firstId + rowCount)
        .mapToObj(id -> new Write(Key.of("product:" + id), "{}".getBytes(UTF_8), Write.ANY_VERSION))
        .toList();
  }

  private static String formatIds(int rowCount) {
    return IntStream.rangeClosed(1, rowCount)
        .mapToObj(id -> id + "\n")
        .collect(Collectors.joining("", "id\n", ""));
  }

  private long countRows(String fromClause) throws SQLException {
    try (Connection connection = server.openConnection()) {
      return Sql.queryRow(connection, "SELECT count(*) FROM " + fromClause).getLong("count");
    }
  }

  private CommandResult importDocuments(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("documents.csv"), text);
    return cluster.runCommand("import", file, "--key-prefix=document:");
  }

  private CommandResult importText(String text, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), text);
    return cluster.runCommand(
        Stream.concat(
                Stream.of("import", file, "--key-prefix=product:", "--timeout=60"),
                Stream.of(options))
            .toArray());
  }
}
