package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema that an earlier release installed. */
class UpgradeIT extends PostgresFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void upgradesUsedSchemaInPlace(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    runOldRound(formatVersion);
    runSql("INSERT INTO fencecache.reserved_row VALUES ('a', 'value')");
    runSql("UPDATE product SET price = 11 WHERE id = 1");
    runOldRound(formatVersion);
    runSql("DELETE FROM product WHERE id = 2");
    long oldVersion = queryOldVersion(formatVersion, "product:1");
    assertThat(describeDeployment()).contains("ERROR", "older format_version=" + formatVersion);
    long historyId = queryLong(connection, "SELECT id FROM fencecache.history");

    installTables();

    TestOrigin origin = startPrimaryOrigin();
    LogPosition upgraded = origin.probe();
    assertThat(upgraded.historyId()).isEqualTo(historyId);
    assertThat(describeDeployment()).doesNotContain("format_version", "ERROR");
    assertThat(origin.readText("product:1")).contains("11");
    assertThat(origin.readText("product:2")).isNull();
    assertThat(origin.readText("__fencecache:a")).isEqualTo("value");
    long version = origin.read("product:1").version();
    assertThat(version).isGreaterThanOrEqualTo(oldVersion);
    runSql("INSERT INTO product VALUES (3)");
    origin.commit(TestOrigin.createWrite("product:1", "{\"price\": 12}", version));
    assertThat(origin.listInvalidations(upgraded))
        .containsExactlyElementsOf(
            formatVersion >= 3
                ? List.of("product:3", "price:3", "product:1", "price:1")
                : List.of("product:3", "product:1"));
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void appliesRequestOnceAcrossUpgrade(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    // The second history has a version_base, to which the old formats' versions are relative.
    runSql(
        "SELECT fencecache.append_batch('primary-1', 0, 0); DELETE FROM fencecache.crash_marker");
    runSql("SELECT fencecache.append_batch('primary-1', 0, 0)");
    // The earlier releases hash the expected version, the two lengths, the key and the value.
    long version =
        queryLong(
            connection,
            """
        SELECT versions[1] FROM fencecache.apply_transactions(ARRAY[ROW(
          0, '00000000-0000-0001-0000-000000000002',
          sha256(int8send(-1) || int4send(9) || int4send(12) || 'product:1{"price":11}'),
          0, 'product:', '1', '{"price":11}', -1)::fencecache.api_write])
        """);
    runSql("UPDATE product SET price = price + 1");
    installTables();
    TestOrigin origin = startPrimaryOrigin();

    Receipt receipt =
        origin
            .startCommit(
                new TransactionRequest(
                    new RequestId(1, 2),
                    List.of(TestOrigin.createWrite("product:1", "{\"price\":11}"))))
            .join();

    assertThat(origin.readText("product:1")).contains("\"price\":12");
    assertThat(receipt.versions()).containsExactly(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void uninstallsOldFormat(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    var installer = new Installer(connection);

    installer.runScript(
        installer.planUninstall(
            List.of("product"), formatVersion >= 3 ? List.of("price") : List.of()));

    assertThat(describeDeployment()).contains("no table is installed");
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void raisesVersionOfRowWhoseWritesHadNoRound(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    runOldRound(formatVersion);
    for (int index = 0; index < 200; index++) {
      runSql("UPDATE product SET price = price + 1");
    }
    long oldVersion =
        Math.max(
            queryOldVersion(formatVersion, "product:1"),
            queryOldVersion(formatVersion, "product:2"));

    installTables();

    TestOrigin origin = startPrimaryOrigin();
    assertThat(origin.read("product:1").version()).isGreaterThan(oldVersion);
    assertThat(origin.runCommit(origin.drawPermit(), TestOrigin.createWrite("product:1", null)))
        .isEqualTo("OK");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void upgradesViewVersionsAndForkedHistory(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    String round = "SELECT fencecache.append_batch('primary-1', 0, 0)";
    String update = "UPDATE product SET price = price + 1 WHERE id = 1";
    String cleanup =
        """
        BEGIN; SET LOCAL fencecache.is_own_write = 'on';
        UPDATE fencecache.history SET checkpoint_position = (SELECT max(position) FROM fencecache.batch);
        SELECT fencecache.truncate_log(100); COMMIT
        """;
    for (String statement :
        List.of(
            round,
            update,
            "DELETE FROM fencecache.crash_marker",
            round,
            update,
            round,
            cleanup,
            update)) {
      runSql(statement);
    }
    long oldVersion =
        queryLong(
            connection,
            """
            SELECT fencecache.compute_version(t, o.write_number) + v.write_count + 1
              FROM fencecache.cached_table t, fencecache.view_version v JOIN fencecache.outbox o USING (key)
             WHERE key = 'price:1' AND key_prefix = 'price:' AND fork_numbers <> '{}'
            """);

    installTables();

    TestOrigin origin = startPrimaryOrigin();
    assertThat(origin.readText("price:1")).isEqualTo("{\"price\":13}");
    assertThat(origin.read("price:1").version()).isGreaterThanOrEqualTo(oldVersion);
    LogPosition upgraded = origin.probe();
    runSql(update);
    assertThat(origin.listInvalidations(upgraded))
        .containsExactlyInAnyOrder("product:1", "price:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void keepsHistoryAcrossRewriteAfterUpgrade(int formatVersion) throws IOException, SQLException {
    installOldFormat(formatVersion);
    runOldRound(formatVersion);
    long historyId = queryLong(connection, "SELECT id FROM fencecache.history");
    installTables();

    runSql("VACUUM FULL");

    assertThat(startPrimaryOrigin().probe().historyId()).isEqualTo(historyId);
  }

  @Test
  void dropsEventTriggersAndExclusionsOfFormat4() throws Exception {
    installOldFormat(4);
    runSql("UPDATE fencecache.history SET promotable_ids = '{primary-1,replica-1}'");
    runSql("INSERT INTO fencecache.reserved_row VALUES ('excluded/replica-1', ''), ('a', '')");
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_event_trigger")).isEqualTo(2);
    assertThatThrownBy(() -> FailoverMode.requireChoice(connection))
        .hasMessageContaining("--failover");

    installTables();

    assertThat(queryLong(connection, "SELECT count(*) FROM pg_event_trigger")).isZero();
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.reserved_row")).isOne();
    assertThat(canCommit(startPrimaryOrigin())).isTrue();
  }

  @Test
  void followsFirstPromotionAfterUpgrade() throws Exception {
    installOldFormat(3);
    runSql("SELECT fencecache.append_batch('primary-1', 0, 0)");
    installTables();
    LocalServer standby = startStandby();
    List<Instance> instances =
        List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);

    server.crash();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    TestOrigin origin = startOrigin("replica-1", Mode.PRIMARY, instances);
    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("10");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void namesRemedyAfterOlderDumpIsRestoredOverCurrentFormat(int formatVersion) throws Exception {
    installOldFormat(formatVersion);
    server.runProgram("pg_dump", "--clean", "--if-exists", "--file=older.sql");
    installTables();
    server.runProgram("psql", "--file=older.sql");
    String remedy = "DROP SCHEMA fencecache CASCADE";

    assertThatThrownBy(this::installTables).hasMessageContaining(remedy);

    runSql(remedy);
    server.runProgram("psql", "--set=ON_ERROR_STOP=1", "--file=older.sql");
    installTables();
    assertThat(startPrimaryOrigin().readText("price:1")).isEqualTo("{\"price\":10}");
  }

  private void runOldRound(int formatVersion) throws SQLException {
    runSql(
        "SELECT fencecache.append_batch(%s0, 0)"
            .formatted(formatVersion < 5 ? "'primary-1', " : ""));
  }

  private long queryOldVersion(int formatVersion, String key) {
    String query =
        formatVersion < 5
            ? """
              SELECT write_number + version_offset FROM fencecache.key_version, fencecache.cached_table
               WHERE key = '%s' AND key_prefix = 'product:'
              """
            : "SELECT fencecache.get_version(t, '%s') FROM fencecache.cached_table t WHERE key_prefix = 'product:'";
    return queryLong(connection, query.formatted(key));
  }

  private static String describeDeployment() {
    return DeploymentCheck.checkDeployment(new JdbcUrl(server.getUrl()), List.of(), List.of())
        .toString();
  }
}
