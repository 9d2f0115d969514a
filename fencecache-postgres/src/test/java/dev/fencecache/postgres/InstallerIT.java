package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Installation, its check and its removal. */
class InstallerIT extends PostgresFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          does not exist     | SELECT 1
          is a view          | CREATE VIEW t AS TABLE product
          no primary key     | CREATE TABLE t (id integer UNIQUE)
          deferrable         | CREATE TABLE t (id integer PRIMARY KEY DEFERRABLE)
          type=numeric       | CREATE TABLE t (id numeric PRIMARY KEY)
          unlogged           | CREATE UNLOGGED TABLE t (id integer PRIMARY KEY)
          inheritance        | CREATE TABLE t (id integer PRIMARY KEY); CREATE TABLE c () INHERITS (t)
          row-level security | CREATE TABLE t (id integer PRIMARY KEY); ALTER TABLE t ENABLE ROW LEVEL SECURITY
          """)
  void namesCauseOfUnsupportedTable(String expectedCause, String definition) throws SQLException {
    runSql(definition);

    assertThatThrownBy(() -> installTables(TableOptions.of("product"), TableOptions.of("t")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedCause);
    assertThat(TableCatalog.load(connection).isInstalled()).isFalse();
  }

  @Test
  void rejectsOverlappingKeyPrefixes() throws SQLException {
    runSql("CREATE TABLE \"product:old\" (id text PRIMARY KEY)");
    installTable("product");

    assertThatThrownBy(() -> installTable("\"product:old\"")).hasMessageContaining("overlaps");
  }

  @Test
  void keepsUnusualIdentifiersAndKeysAsText() throws SQLException {
    String name = "A \"b\"'; $$ ? %s {x} \\é";
    String quotedName = Sql.quoteIdentifier(name);
    runSql(
        "CREATE TABLE %1$s (%1$s text PRIMARY KEY, r json, t timestamptz)".formatted(quotedName));
    installTable(quotedName, "r", "t");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    String key = name + ":" + name;

    origin.commit(TestOrigin.createWrite(key, "{\"r\": [1], \"t\": \"2020-01-01 02:00+02\"}"));
    runSql("UPDATE " + quotedName + " SET r = '[2]'");

    assertThat(origin.readText(key)).endsWith("\"r\":[2],\"t\":\"2020-01-01T00:00:00+00:00\"}");
    assertThat(origin.listInvalidations(start)).containsExactly(key, key);
  }

  @Test
  void servesTableInstalledWhileRunningUnderCanonicalKeysOnly() throws SQLException {
    String id = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    runSql("CREATE TABLE seller (id uuid PRIMARY KEY); INSERT INTO seller VALUES ('" + id + "')");
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    assertThatThrownBy(() -> origin.read("seller:" + id))
        .hasMessageContainingAll("INVALID_REQUEST", "[product:<bigint>]", "postgres install");

    installTable("seller");

    assertThat(origin.readText("seller:" + id)).contains(id);
    assertThat(origin.listInvalidations(start)).containsExactly("seller:*");
    assertThat(
            List.of(
                "seller:" + id.toUpperCase(Locale.ROOT),
                "product:01",
                "product:+1",
                "product:x",
                "product:9999999999",
                "product:9999999999999999999",
                "__fencecache:\0"))
        .allMatch(key -> origin.readText(key) == null);
  }

  @Test
  void ignoresUncachedColumnsAlsoAfterRepair() throws SQLException {
    installTable("product", "price");
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql("UPDATE product SET stock = stock - 1");

    assertThat(origin.listInvalidations(start)).isEmpty();
    assertThat(origin.readText("product:1")).isEqualTo("{\"id\":1,\"price\":10}");
  }

  @Test
  void refusesOversizedRowAndSkipsOversizedKey() throws SQLException {
    runSql("CREATE TABLE page (id text PRIMARY KEY, body text)");
    installTable("page");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql("INSERT INTO page VALUES ('large', repeat('x', 2000000)), (repeat('k', 1020), '')");

    assertThat(origin.listInvalidations(start)).containsExactly("page:large");
    assertThatThrownBy(() -> origin.read("page:large")).hasMessageContaining("value_bytes");
  }

  @Test
  void waitsForShortTransactionOnOneOfManyTables() throws Exception {
    var tables = new TableOptions[12];
    for (int index = 0; index < tables.length; index++) {
      runSql("CREATE TABLE item_" + index + " (id int PRIMARY KEY)");
      tables[index] = TableOptions.of("item_" + index);
    }
    Connection writer = beginTransaction("INSERT INTO item_5 VALUES (1)");
    var commit =
        new FutureTask<Void>(
            () -> {
              String waiterQuery =
                  "SELECT count(*) FROM pg_locks WHERE clock_timestamp() - waitstart > '150 ms'";
              TestOrigin.waitUntil(() -> queryLong(writer, waiterQuery) > 0);
              Sql.runStatements(writer, "COMMIT");
              return null;
            });
    Thread.startVirtualThread(commit);

    installTables(tables);

    commit.get();
    assertThat(startPrimaryOrigin().readText("item_5:1")).isEqualTo("{\"id\":1}");
  }

  @Test
  void sharesLockDeadlineAmongPartitions() throws Exception {
    runSql("CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY LIST (id)");
    var writers = new ArrayDeque<Connection>();
    for (int id = 0; id < 6; id++) {
      runSql("CREATE TABLE sale_%1$d PARTITION OF sale FOR VALUES IN (%1$d)".formatted(id));
      writers.add(beginTransaction("LOCK TABLE sale_" + id + " IN ROW EXCLUSIVE MODE"));
    }
    Connection observer = registerResource(server.openConnection());
    var installation =
        new FutureTask<Void>(
            () -> {
              installTable("sale");
              return null;
            });
    Thread.startVirtualThread(installation);
    String waiterQuery = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    TestOrigin.waitUntil(() -> queryLong(observer, waiterQuery) > 0);
    var insert = new FutureTask<Void>(() -> server.runSql("INSERT INTO sale VALUES (0)"), null);
    Thread.startVirtualThread(insert);

    // Each partition's wait is below the attempt's timeout, but two waits exceed it.
    String longWaiterQuery =
        waiterQuery + " AND mode ^@ 'ShareRow' AND clock_timestamp() - waitstart > '400 ms'";
    while (!insert.isDone() && writers.size() > 1) {
      TestOrigin.waitUntil(() -> insert.isDone() || queryLong(observer, longWaiterQuery) > 0);
      // A rollback returns after the lock is free. After a close, the same wait could be seen
      // again.
      writers.remove().rollback();
    }
    boolean isInserted = insert.isDone();
    for (Connection writer : writers) {
      writer.close();
    }

    installation.get();
    assertThat(isInserted).isTrue();
  }

  @Test
  void needsNoSuperuserAndNoGrantForOtherWriters() throws SQLException, IOException {
    runSql(
        """
        CREATE ROLE shop LOGIN PASSWORD 'secret'; CREATE ROLE editor;
        ALTER ROLE shop SET default_transaction_isolation = serializable;
        GRANT CREATE ON DATABASE postgres TO shop; GRANT USAGE ON SCHEMA public TO PUBLIC;
        ALTER TABLE product OWNER TO shop; GRANT INSERT ON product TO editor
        """);
    UnaryOperator<String> replaceUser =
        url -> url.replaceAll("user=.*", "user=shop&password=secret");
    var url = new JdbcUrl(replaceUser.apply(server.getUrl()));
    var installer = new Installer(registerResource(url.openConnection(Duration.ZERO)));
    installer.runScript(installer.planInstall(List.of(TableOptions.of("product"))));
    var standby =
        new Instance("replica-1", new JdbcUrl(replaceUser.apply(startStandby().getUrl())), true);
    TestOrigin origin =
        startOrigin(
            PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, url, true), standby));
    LogPosition start = origin.probe();

    server.runSql("SET ROLE editor; INSERT INTO product VALUES (3)");

    assertThat(origin.listInvalidations(start)).containsExactly("product:3");
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 1);
    assertThat(DeploymentCheck.checkDeployment(url, List.of(standby), List.of()))
        .filteredOn(finding -> finding.severity() != Severity.OK)
        .extracting(finding -> finding.message().replaceAll(":.*", ""))
        .containsExactly(
            "the role lacks pg_read_all_stats, so origins cannot verify a standby's confirmations or tell it"
                + " from a backup. Have an administrator run GRANT pg_read_all_stats TO shop",
            Problem.FAILOVER_MODE_MISSING.getDescription(),
            Problem.ASYNCHRONOUS_STANDBY.getDescription());
    runSql("GRANT pg_read_all_stats TO shop");
    FailoverMode.MANUAL.store(registerResource(url.openConnection(Duration.ZERO)));
    assertThat(listFindings(url, Severity.ERROR)).isEmpty();
  }

  @Test
  void reportsMissingTriggerAndGrowthWhileNoOriginRuns() throws SQLException {
    var url = new JdbcUrl(server.getUrl());
    assertThat(listFindings(url, Severity.ERROR))
        .singleElement()
        .asString()
        .contains("not installed");
    installTable("product");

    runSql(
        """
        INSERT INTO product SELECT generate_series(3, 1002);
        UPDATE fencecache.history SET checkpoint_at = now() - interval '1000 s';
        ALTER TABLE product DISABLE TRIGGER ALL
        """);

    assertThat(listFindings(url, Severity.ERROR))
        .singleElement()
        .asString()
        .contains("ENABLE ALWAYS");
    assertThat(listFindings(url, Severity.WARNING))
        .singleElement()
        .asString()
        .contains("1.0 rows/s");
  }

  @Test
  void keepsPublishedUncachedPrefixesAcrossUninstallAndInstall() throws Exception {
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    byte[] row =
        MembershipCodec.encodeRow(
            new MembershipRow(new Membership(1, List.of(), 1), new ReadPolicy(List.of("stock:"))));
    origin.commit(new Write(Membership.ROW_KEY, row, Write.ANY_VERSION));
    closeResource(origin);
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("product")));
    installTable("product");

    assertThat(startPrimaryOrigin().read(Membership.ROW_KEY.toString()).value()).isEqualTo(row);
  }

  @Test
  void restoresOriginalDumpAfterUninstall() throws SQLException, IOException {
    runSql("CREATE TABLE seller (id uuid PRIMARY KEY)");
    List<String> expectedDump = dumpDatabase();
    installTables(TableOptions.of("product"), TableOptions.of("seller"));
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("product")));
    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("INVALID_REQUEST");
    assertThat(origin.listInvalidations(start)).containsExactly("product:*");

    runSql("CREATE VIEW backlog AS TABLE fencecache.outbox");
    assertThatThrownBy(() -> installer.planUninstall(List.of("seller")))
        .hasMessageContaining("backlog");
    runSql("DROP VIEW backlog");
    installer.runScript(installer.planUninstall(List.of("seller")));

    assertThat(dumpDatabase()).isEqualTo(expectedDump);
    assertThat(origin.canProbe()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesVersionsAcrossUninstallAndInstall(boolean keepsSchema) throws Exception {
    installTable("product");
    if (keepsSchema) {
      runSql("CREATE TABLE seller (id uuid PRIMARY KEY)");
      installTable("seller");
    }
    TestOrigin first = startPrimaryOrigin();
    long oldVersion = first.read("product:1").version();
    closeResource(first);
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("product")));
    runSql("UPDATE product SET price = 99");
    installTable("product");

    TestOrigin origin = startPrimaryOrigin();
    assertThat(origin.read("product:1").version()).isGreaterThan(oldVersion);
    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:1", "{}", oldVersion)))
        .hasMessageContaining("CONFLICT");
  }

  @Test
  void raisesVersionsThatAreAheadOfClockAcrossRemovalOfSchema() throws Exception {
    installTable("product");
    closeResource(startPrimaryOrigin());
    runSql("DELETE FROM fencecache.crash_marker");
    var installer = new Installer(connection);
    long oldVersion = 0;

    for (int installCount = 0; installCount < 3; installCount++) {
      TestOrigin origin = startPrimaryOrigin();
      assertThat(origin.read("product:1").version()).isGreaterThan(oldVersion);
      runSql("UPDATE product SET price = price + 1");
      oldVersion = origin.read("product:1").version();
      closeResource(origin);
      installer.runScript(installer.planUninstall(List.of("product")));
      installTable("product");
    }

    assertThat(
            queryLong(connection, "SELECT count(*) FROM pg_namespace WHERE nspname ~ 'fencecache'"))
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesAndInstallsCopyFromSchemaOnlyDump(boolean uninstallsFirst) throws Exception {
    installTable("product");
    server.runProgram("pg_dump", "--schema-only", "--file=dump.sql");
    runSql("DROP TABLE product; DROP SCHEMA fencecache CASCADE");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump.sql");

    runSql(
        "INSERT INTO product VALUES (1), (2); UPDATE product SET price = 7; DELETE FROM product WHERE id = 2");
    if (uninstallsFirst) {
      var installer = new Installer(connection);
      installer.runScript(installer.planUninstall(List.of("product")));
      assertThat(dumpDatabase()).noneMatch(line -> line.contains("fencecache"));
    }
    installTable("product");

    assertThat(startPrimaryOrigin().readText("product:1")).contains("7");
  }

  @Test
  void allowsTruncatingEveryTableOnlyInSchemaOnlyCopy() throws Exception {
    installTable("product");
    String truncate =
        """
        DO $$ BEGIN
          EXECUTE (SELECT 'TRUNCATE ' || string_agg(relid::regclass::text, ',') FROM pg_stat_user_tables
                     JOIN pg_class ON oid = relid WHERE relkind = 'r');
        END $$
        """;
    assertThatThrownBy(() -> runSql(truncate)).hasMessageContaining("only fencecache may");
    server.runProgram("pg_dump", "--schema-only", "--file=dump.sql");
    runSql("DROP TABLE product; DROP SCHEMA fencecache CASCADE");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump.sql");

    runSql("INSERT INTO product VALUES (1); DELETE FROM fencecache.installation; " + truncate);

    assertThat(queryLong(connection, "SELECT count(*) FROM product")).isZero();
  }

  @Test
  void raisesVersionsAfterRestoreOfDumpWithoutHistory() throws Exception {
    installTable("product");
    server.runProgram("pg_dump", "--file=dump.sql");
    runSql("SELECT fencecache.append_batch(0, 0)");
    runSql("UPDATE product SET price = 77");
    long lostVersion =
        queryLong(connection, "SELECT version FROM fencecache.find_write_version('product:1')");

    runSql("DROP TABLE product; DROP SCHEMA fencecache CASCADE");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump.sql");

    assertThat(startPrimaryOrigin().read("product:1").version()).isGreaterThan(lostVersion);
  }

  @Test
  void generatesValidSqlInLocaleWithOtherDigits() throws SQLException {
    Locale locale = Locale.getDefault(Locale.Category.FORMAT);
    registerResource(() -> Locale.setDefault(Locale.Category.FORMAT, locale));
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("fa", "IR"));

    installTable("product");
    new Installer(connection)
        .installViews(
            ViewFile.parseViews(
                "{\"views\": {\"rows\": {\"table\": \"product\", \"key\": [\"id\"], \"list\": true}}}"
                    .getBytes(UTF_8)));
    runSql("UPDATE product SET price = 77");

    assertThat(startPrimaryOrigin().readText("rows:1")).contains("77");
  }

  private static List<String> listFindings(JdbcUrl url, Severity severity) {
    return DeploymentCheck.checkDeployment(url, List.of(), List.of("product")).stream()
        .filter(finding -> finding.severity() == severity)
        .map(Finding::message)
        .toList();
  }

  /** Leaves out the psql commands, which hold a random token. */
  private static List<String> dumpDatabase() throws IOException {
    server.runProgram("pg_dump", "--file=dump.sql");
    return Files.readAllLines(server.getDirectory().resolve("dump.sql")).stream()
        .filter(line -> !line.startsWith("\\"))
        .toList();
  }

  @Test
  void rejectsPromotableStandbyWithoutFsync() throws Exception {
    installTable("product");
    var standby = startStandby();
    standby.runSql("ALTER SYSTEM SET fsync = off");
    standby.stop();
    standby.start();
    var primaryUrl = new JdbcUrl(server.getUrl());
    var standbyUrl = new JdbcUrl(standby.getUrl());

    for (boolean isPromotable : List.of(true, false)) {
      List<Instance> standbys = List.of(new Instance("replica-1", standbyUrl, isPromotable));
      assertThat(DeploymentCheck.checkDeployment(primaryUrl, standbys, List.of()))
          .filteredOn(finding -> finding.severity() == Severity.ERROR)
          .filteredOn(finding -> finding.message().contains("fsync=off"))
          .hasSize(isPromotable ? 1 : 0);
    }
    assertThatThrownBy(() -> DeploymentCheck.requireStandby(standbyUrl, primaryUrl))
        .hasMessageContaining("fsync=off");
  }
}
