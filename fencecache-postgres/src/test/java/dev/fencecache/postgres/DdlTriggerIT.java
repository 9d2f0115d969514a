package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The event trigger is in no dump, returns after a restore, and ends with the schema. */
class DdlTriggerIT extends PostgresFixture {
  private Path dumpFile;

  @BeforeEach
  void installPartitionedTable() throws SQLException {
    runSql(
        """
        CREATE TABLE sale (id integer PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1)
        """);
    installTable("sale");
    dumpFile = server.getDirectory().resolve("dump");
  }

  @Test
  void ordinaryRoleRestoresDump() {
    server.runSql("CREATE ROLE shop", "CREATE DATABASE shop OWNER shop");
    server.runProgram("pg_dump", "--format=custom", "--file=" + dumpFile);

    server.runProgram(
        "pg_restore",
        "--single-transaction",
        "--no-owner",
        "--role=shop",
        "--dbname=shop",
        dumpFile.toString());

    assertThat(server.runProgram("pg_dump", "--dbname=shop")).contains("fencecache_record_write");
  }

  @Test
  void roundCreatesTriggerAfterCleanRestore() {
    server.runProgram("pg_dump", "--format=custom", "--file=" + dumpFile);
    server.runSql("DROP TABLE sale");
    server.runProgram(
        "pg_restore",
        "--clean",
        "--if-exists",
        "--exit-on-error",
        "--dbname=postgres",
        dumpFile.toString());
    assertThat(hasDdlTrigger()).isFalse();

    startPrimaryOrigin();

    assertThat(hasDdlTrigger()).isTrue();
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
  void dropOfSchemaRemovesTriggerAndKeepsOtherFunctions() throws SQLException {
    runSql("CREATE FUNCTION get_one() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'");

    runSql("DROP SCHEMA fencecache CASCADE");

    assertThat(queryLong(connection, "SELECT count(*) FROM pg_proc WHERE proname ~ 'fencecache'"))
        .isZero();
    assertThat(queryLong(connection, "get_one()")).isOne();
  }

  @Test
  void dumpHasNoPrivilegeOfOmittedFunction() throws SQLException {
    installAsSuperuser("installer");
    runSql("REASSIGN OWNED BY installer TO CURRENT_USER");

    assertThat(server.runProgram("pg_dump", "--binary-upgrade", "--schema-only").lines())
        .noneMatch(line -> line.matches("(GRANT|REVOKE) .*fencecache_check_ddl.*"));
  }

  @Test
  void runsNoCodeOfOwnerThatIsNoLongerSuperuser() throws SQLException {
    installAsSuperuser("demoted");

    runSql(
        """
        ALTER ROLE demoted NOSUPERUSER; SET ROLE demoted;
        CREATE OR REPLACE FUNCTION fencecache.needs_confirmation() RETURNS boolean LANGUAGE plpgsql
        AS $$ BEGIN RAISE 'called as role=%', current_user; END $$
        """);

    assertThat(queryLong(connection, "SELECT count(*) FROM pg_event_trigger")).isZero();
  }

  private void installAsSuperuser(String roleName) throws SQLException {
    runSql(
        """
        DROP SCHEMA fencecache CASCADE; CREATE ROLE %1$s SUPERUSER; SET ROLE %1$s;
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO pg_monitor
        """
            .formatted(roleName));
    installTable("sale");
    runSql("RESET ROLE");
    assertThat(hasDdlTrigger()).isTrue();
  }

  private boolean hasDdlTrigger() {
    return queryLong(connection, "fencecache.has_ddl_trigger()::integer") == 1;
  }
}
