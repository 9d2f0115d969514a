package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tables belong to a role whose "$user" in {@code search_path} denotes our schema. */
class SchemaOwnerIT extends PostgresFixture {
  @BeforeEach
  void assumeRole() throws SQLException {
    if (queryLong(connection, "SELECT count(to_regrole('fencecache'))") == 0) {
      runSql("CREATE ROLE fencecache; GRANT CREATE ON DATABASE postgres TO fencecache");
    }
    runSql(
        "GRANT ALL ON SCHEMA public TO fencecache; ALTER TABLE product OWNER TO fencecache; SET ROLE fencecache");
  }

  @Test
  void keepsUsersObjectsInSchemaAcrossUpgradeAndUninstall() throws IOException, SQLException {
    installOldFormat(2);
    runSql(
        "CREATE TABLE orders AS SELECT 7 AS id; CREATE FUNCTION get_fee() RETURNS integer RETURN 1");

    installTables();
    var installer = new Installer(openSession());
    assertThatThrownBy(() -> installer.runScript(installer.planUninstall(List.of("product"))))
        .hasMessageContainingAll("orders", "get_fee", "SET SCHEMA");

    assertThat(queryLong(connection, "SELECT id + get_fee() FROM orders")).isEqualTo(8);
  }

  @Test
  void refusesToShadowUsersTable() throws SQLException {
    runSql("CREATE TABLE outbox (message text)");

    assertThatThrownBy(() -> installTable("product"))
        .hasMessageContainingAll("public.outbox", "ALTER ROLE fencecache SET search_path");

    runSql("ROLLBACK; ALTER ROLE fencecache SET search_path = public");
    registerResource(() -> runSql("ALTER ROLE fencecache RESET search_path"));
    installTable("product");
  }

  @Test
  void refusesUpgradeWhileUsersTableIsShadowed() throws IOException, SQLException {
    runSql("CREATE TABLE outbox (message text)");
    installOldFormat(2);

    assertThatThrownBy(this::installTables).hasMessageContaining("public.outbox");
    runSql("ROLLBACK");
  }

  @Test
  void reportsShadowedTableThatWasCreatedAfterInstall() throws SQLException {
    installTable("product");
    runSql("CREATE TABLE public.history (message text)");

    var report =
        DefinitionCheck.checkDefinitions(connection, TableCatalog.load(connection), List.of());

    assertThat(report.warnings()).singleElement().asString().contains("public.history");
  }

  @Test
  void keepsOwnerAfterUpgradeByAdministrator() throws IOException, SQLException {
    installOldFormat(2);

    new Installer(openSession()).installTables();

    installTable("product", "price");
    assertThat(queryLong(connection, "(fencecache.append_batch(0, 0)).position")).isOne();
  }
}
