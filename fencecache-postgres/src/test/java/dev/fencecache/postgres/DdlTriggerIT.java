package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The event triggers survive an administrator's operations, and make none of them fail. */
class DdlTriggerIT extends PostgresFixture {
  @BeforeEach
  void installPartitionedTable() throws SQLException {
    runSql(
        """
        CREATE TABLE sale (id integer PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1)
        """);
    installTable("sale");
  }

  @Test
  void servesRestoredDumpWithAuditTriggerAndCatalogGrant() throws SQLException {
    runSql(
        """
        INSERT INTO sale VALUES (1);
        GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog TO pg_monitor;
        CREATE TABLE ddl_log (tag text);
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO ddl_log VALUES (TG_TAG); END';
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()
        """);
    server.runProgram("pg_dump", "--file=dump.sql");
    runSql(
        """
        DROP EVENT TRIGGER log_ddl; DROP FUNCTION log_ddl;
        DROP SCHEMA fencecache CASCADE; DROP TABLE product, sale, ddl_log
        """);

    server.runProgram(
        "psql", "--quiet", "--single-transaction", "--set=ON_ERROR_STOP=1", "--file=dump.sql");

    assertThat(hasDdlTrigger()).isTrue();
    assertThat(startPrimaryOrigin().readText("sale:1")).isEqualTo("{\"id\":1}");
  }

  @Test
  void roundsDuringRestoreChangeNoTableTrigger() throws Exception {
    closeResource(startPrimaryOrigin());
    String round = "SELECT fencecache.append_batch('primary-1', 0, 0);\n";
    Path script = server.getDirectory().resolve("restore.sql");
    Files.writeString(
        script,
        server
            .runProgram("pg_dump")
            .replaceAll(
                "(?m)^(CREATE TRIGGER .* ON|ALTER TABLE(?= .* ENABLE ALWAYS)) public\\..*;$",
                round + "$0" + round));
    runSql("DROP SCHEMA fencecache CASCADE; DROP TABLE product, sale");

    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=" + script);

    assertThat(hasDdlTrigger()).isTrue();
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.plan_truncate_triggers()"))
        .isZero();
  }

  @Test
  void dropOfSchemaRemovesDisabledTriggerAndKeepsOtherFunctions() throws SQLException {
    runSql("CREATE FUNCTION get_one() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'");
    runSql("ALTER EVENT TRIGGER fencecache_check_ddl DISABLE");

    runSql("DROP SCHEMA fencecache CASCADE");

    assertThat(queryLong(connection, "SELECT count(*) FROM pg_proc WHERE proname ~ 'fencecache'"))
        .isZero();
    assertThat(queryLong(connection, "get_one()")).isOne();
  }

  @Test
  void acceptsDdlThatWaitedForDropOfSchema() throws Exception {
    Connection uninstaller = beginTransaction("DROP SCHEMA fencecache CASCADE");
    var migration = new FutureTask<Void>(() -> server.runSql("CREATE TABLE review ()"), null);
    Thread.startVirtualThread(migration);
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);

    Sql.runStatements(uninstaller, "COMMIT");

    migration.get();
    assertThat(queryLong(connection, "SELECT count(*) FROM review")).isZero();
  }

  @Test
  void acceptsDetachIfOtherEventTriggerRefusesDrops() throws SQLException {
    runSql(
        """
        CREATE FUNCTION refuse_drop() RETURNS event_trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE 'tag=% is refused', TG_TAG; END $$;
        CREATE EVENT TRIGGER refuse_drop ON sql_drop WHEN TAG IN ('DROP TABLE', 'DROP TRIGGER')
        EXECUTE FUNCTION refuse_drop()
        """);

    runSql("ALTER TABLE sale DETACH PARTITION sale_1");

    assertThat(queryLong(connection, "SELECT count(*) FROM pg_partition_tree('sale')")).isOne();
  }

  @Test
  void installCreatesDroppedTrigger() throws SQLException {
    runSql("DROP EVENT TRIGGER fencecache_check_ddl");

    installTable("sale");

    assertThat(hasDdlTrigger()).isTrue();
  }

  @Test
  void guardsPartitionsWithoutCodeOfOwnerThatIsNoLongerSuperuser() throws SQLException {
    installAsOtherSuperuser("demoted");
    runSql("ALTER ROLE demoted NOSUPERUSER; SET ROLE demoted");
    replaceCalledFunctions();
    runSql("RESET ROLE; SET test.is_called = false");

    runSql("CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2)");

    assertThat(isReplacedFunctionCalled()).isFalse();
    assertThat(hasDdlTrigger()).isTrue();
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.plan_truncate_triggers()"))
        .isZero();
  }

  @Test
  void refusesReplacementOfTriggerFunctionByFormerSuperuser() throws SQLException {
    installAsOtherSuperuser("former");
    // An administrator's script gives its objects to the schema's owner.
    installTable("product");
    runSql("ALTER ROLE former NOSUPERUSER; SET ROLE former");

    assertThatThrownBy(() -> runSql("ALTER FUNCTION fencecache.check_ddl SECURITY INVOKER"))
        .hasMessageContaining("must be owner");
  }

  @Test
  void refusesDdlOnUnconfirmedServerWithoutCodeOfFormerSuperuser() throws Exception {
    installAsOtherSuperuser("replaced");
    runSql("ALTER ROLE replaced NOSUPERUSER");
    replaceCalledFunctions();
    LocalServer standby = startStandby();
    standby.runSql("SELECT pg_promote()");
    connection = registerResource(standby.openConnection());

    assertThatThrownBy(() -> runSql("DROP TABLE sale_1")).hasMessageContaining(CONFIRM_SQL);
    runSql("SET statement_timeout = '1s'");
    for (String statement :
        List.of(
            "ALTER TABLE sale DETACH PARTITION sale_1 CONCURRENTLY",
            "ALTER SCHEMA fencecache OWNER TO CURRENT_USER")) {
      assertThatThrownBy(() -> runSql(statement)).hasMessageContaining("statement timeout");
    }

    runSql("RESET statement_timeout; " + CONFIRM_SQL);
    runSql("DROP TABLE sale_1");
  }

  @Test
  void reassignsInstallationToOrdinaryRoleThatRepairsAndUninstallsIt() throws SQLException {
    installAsOtherSuperuser("installer");
    runSql(
        """
        CREATE ROLE successor; GRANT CREATE ON DATABASE postgres TO successor;
        GRANT ALL ON SCHEMA public TO successor;
        ALTER TABLE sale OWNER TO successor; ALTER TABLE sale_1 OWNER TO successor
        """);

    runSql("REASSIGN OWNED BY installer TO successor; DROP ROLE installer; SET ROLE successor");

    runSql("DROP FUNCTION fencecache.needs_confirmation");
    installTable("sale");
    assertThat(hasDdlTrigger()).isTrue();
    assertThat(queryLong(connection, "(fencecache.append_batch('primary-1', 0, 0)).position"))
        .isOne();
    var installer = new Installer(connection);
    installer.runScript(installer.planUninstall(List.of("sale")));
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_event_trigger")).isZero();
  }

  private void installAsOtherSuperuser(String roleName) throws SQLException {
    runSql(
        "DROP SCHEMA fencecache CASCADE; CREATE ROLE %1$s SUPERUSER; SET ROLE %1$s"
            .formatted(roleName));
    installTable("sale");
    runSql("RESET ROLE");
  }

  /** Makes the functions that the event triggers can call allow everything and record the call. */
  private void replaceCalledFunctions() throws SQLException {
    runSql(
        """
        CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE sql
        AS $$ SELECT set_config('test.is_called', 'true', false) IS NULL $$;
        CREATE OR REPLACE FUNCTION fencecache.require_confirmation() RETURNS boolean LANGUAGE sql
        AS 'SELECT NOT fencecache.needs_confirmation()';
        CREATE OR REPLACE FUNCTION fencecache.update_truncate_triggers() RETURNS void LANGUAGE sql
        AS 'SELECT fencecache.needs_confirmation()'
        """);
  }

  private boolean isReplacedFunctionCalled() {
    return queryLong(connection, "current_setting('test.is_called')::boolean::integer") == 1;
  }

  private boolean hasDdlTrigger() {
    return queryLong(connection, "fencecache.has_ddl_trigger()::integer") == 1;
  }
}
