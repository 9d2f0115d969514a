package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
  void keepsTriggerOfOwnerThatIsNoLongerSuperuser() throws SQLException {
    runSql("DROP SCHEMA fencecache CASCADE; CREATE ROLE demoted SUPERUSER; SET ROLE demoted");
    installTable("sale");
    runSql(
        """
        CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE sql
        AS $$ SELECT set_config('test.role_name', current_user, false) IS NULL $$;
        RESET ROLE; ALTER ROLE demoted NOSUPERUSER; SET test.role_name = ''
        """);

    runSql("CREATE TABLE review ()");

    assertThat(hasDdlTrigger()).isTrue();
    assertThat(queryLong(connection, "(current_setting('test.role_name') = 'demoted')::integer"))
        .isOne();
  }

  private boolean hasDdlTrigger() {
    return queryLong(connection, "fencecache.has_ddl_trigger()::integer") == 1;
  }
}
