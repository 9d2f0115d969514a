package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Permit;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An installed, partitioned table that becomes a partition of another table. */
class AttachedTableIT extends ViewFixture {
  @Test
  void ordersWritesByTheirPermits() throws SQLException {
    runSql(
        """
        CREATE TABLE all_offers (id integer PRIMARY KEY, price integer) PARTITION BY RANGE (id);
        CREATE TABLE offer (id integer PRIMARY KEY, price integer) PARTITION BY RANGE (id);
        CREATE TABLE offer_rest PARTITION OF offer DEFAULT;
        INSERT INTO offer VALUES (1, 100);
        CREATE FUNCTION reset_price() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE offer SET price = 0; RETURN NULL; END';
        CREATE TRIGGER reset_price AFTER UPDATE ON seller FOR EACH ROW EXECUTE FUNCTION reset_price()
        """);
    installTable("seller");
    installTable("offer");
    runSql("ALTER TABLE all_offers ATTACH PARTITION offer DEFAULT");
    TestOrigin origin = startPrimaryOrigin();
    List<Permit> permits = origin.drawPermits(3);
    assertThat(origin.runCommit(permits.get(1), createWrite("offer:1", "{\"price\": 55}")))
        .isEqualTo("OK");

    assertThat(origin.runCommit(permits.get(0), createWrite("seller:1", "{\"name\": \"New\"}")))
        .isEqualTo("SUPERSEDED");

    assertThat(queryLong(connection, "SELECT price FROM offer")).isEqualTo(55);
    assertThat(origin.runCommit(permits.get(2), createWrite("offer:1", "{\"price\": 56}")))
        .isEqualTo("OK");
  }
}
