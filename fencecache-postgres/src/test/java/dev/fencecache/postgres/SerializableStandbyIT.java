package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A standby refuses every query that runs at a default isolation level of serializable. */
class SerializableStandbyIT extends PostgresFixture {
  @Test
  void readsTableWhoseIndexNeedsSearchPathOfRole() throws IOException, SQLException {
    runSql(
        """
        CREATE FUNCTION get_price(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT $1';
        CREATE FUNCTION get_rank(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT get_price($1)';
        CREATE INDEX ON product (get_rank(price))
        """);
    installTable("product");
    startPrimaryOrigin().probe();
    LocalServer standby = startStandby();
    standby.changeSetting("default_transaction_isolation", "serializable");

    TestOrigin origin = startStandbyOrigin(standby);

    assertThat(origin.readText("product:1")).contains("\"price\":10");
    assertThat(origin.readText("product:2")).contains("\"price\":20");
  }
}
