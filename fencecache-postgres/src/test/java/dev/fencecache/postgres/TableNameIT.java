package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.schema.Installer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The installer's commands resolve table names as SQL does. */
class TableNameIT extends PostgresFixture {
  @Test
  void resolvesNameToFirstSchemaInSearchPath() throws SQLException {
    installTable("product");
    runSql("CREATE SCHEMA staging CREATE TABLE product (); SET search_path = staging, public");

    assertThatThrownBy(() -> new Installer(connection).planUninstall(List.of("product")))
        .hasMessageContaining("not installed");
  }
}
