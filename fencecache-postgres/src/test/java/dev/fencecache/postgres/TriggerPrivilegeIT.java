package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trigger functions run with the installer's rights, which other roles must not obtain. */
class TriggerPrivilegeIT extends PostgresFixture {
  private Connection otherRole;

  @BeforeEach
  void createRole() throws SQLException {
    if (queryLong(connection, "SELECT count(to_regrole('other'))") == 0) {
      runSql("CREATE ROLE other IN ROLE pg_read_all_data");
      runSql("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO other");
    }
    runSql("GRANT ALL ON SCHEMA public TO other");
    otherRole = openSession();
    Sql.runStatements(otherRole, "SET ROLE other; CREATE TEMPORARY TABLE own (id integer)");
  }

  @Test
  void refusesTriggerOnOtherRolesTable() throws SQLException {
    installTable("product");

    assertThatThrownBy(this::attachTrigger).hasMessageContaining("permission denied for function");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void removesOtherRolesTriggerInUpgrade(int formatVersion) throws SQLException, IOException {
    installOldFormat(formatVersion);
    attachTrigger();

    installTables();

    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    Sql.runStatements(otherRole, "INSERT INTO own VALUES (7)");
    runSql("DELETE FROM product WHERE id = 1");
    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
    assertThatThrownBy(this::attachTrigger).hasMessageContaining("permission denied for function");
  }

  @Test
  void letsTableOwnerAddPartitions() throws SQLException {
    Sql.runStatements(
        otherRole, "CREATE TABLE part (id integer PRIMARY KEY) PARTITION BY RANGE (id)");
    installTable("part");
    TestOrigin origin = startPrimaryOrigin();

    Sql.runStatements(otherRole, "CREATE TABLE part_all PARTITION OF part DEFAULT");
    LogPosition start = origin.probe();
    Sql.runStatements(otherRole, "INSERT INTO part_all VALUES (1)");

    assertThat(origin.listInvalidations(start)).containsExactly("part:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "date", "timestamptz"})
  void runsNoCastThatTableOwnerDefines(String keyType) throws SQLException {
    Sql.runStatements(otherRole, "CREATE TABLE item (id %s PRIMARY KEY)".formatted(keyType));
    installTable("item");

    Sql.runStatements(
        otherRole,
        """
        CREATE TYPE code AS ENUM ('a');
        CREATE FUNCTION fail(code) RETURNS %1$s LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
        CREATE CAST (code AS %1$s) WITH FUNCTION fail AS IMPLICIT;
        ALTER TABLE item ALTER id TYPE code USING 'a';
        INSERT INTO item VALUES ('a')
        """
            .formatted(keyType));

    assertThat(queryLong(connection, "SELECT count(*) FROM item")).isEqualTo(1);
  }

  private void attachTrigger() throws SQLException {
    String function =
        Sql.queryRow(
                connection,
                "SELECT tgfoid::regproc::text AS name FROM pg_trigger WHERE tgrelid = 'product'::regclass AND tgname = 'fencecache_record_write'")
            .getString("name");
    Sql.runStatements(
        otherRole,
        "CREATE TRIGGER t AFTER INSERT ON own FOR EACH ROW EXECUTE FUNCTION " + function + "()");
  }
}
