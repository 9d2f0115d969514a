package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view whose name has had another definition. */
class RedefinitionIT extends ListingFixture {
  private static final String PAGE_VIEW =
      """
      "page": {"table": "product", "columns": ["title"],
               "embed": {"variants": {"table": "variant", "on": ["product_id"], "columns": ["sku"]}}}""";

  @ParameterizedTest
  @ValueSource(strings = {"product", "variant"})
  void movesViewToAnotherSchemaOnlyWithItsTable(String table) throws SQLException {
    installViews(PAGE_VIEW);
    runSql(
        """
        DROP SCHEMA IF EXISTS tenant CASCADE; CREATE SCHEMA tenant;
        CREATE TABLE tenant.%1$s (LIKE %1$s INCLUDING ALL); SET search_path = tenant, public
        """
            .formatted(table));

    assertThatThrownBy(() -> installViews(PAGE_VIEW))
        .hasMessageContainingAll("view=page", "table=public." + table, "table=tenant." + table);

    runSql("DROP TABLE tenant.%1$s; ALTER TABLE public.%1$s SET SCHEMA tenant".formatted(table));
    installViews(PAGE_VIEW);
    assertThat(readFresh(startPrimaryOrigin(), "page:42")).contains("Lamp", "L-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void installsListingAfterRestoreOfOlderDump(boolean repairsFirst) throws Exception {
    installTable("seller");
    server.runProgram(
        "pg_dump", "--clean", "--if-exists", "--exclude-table=offer", "--file=older.sql");
    installViews(LISTING_VIEW);
    server.runProgram("psql", "--file=older.sql");
    runSql("DELETE FROM offer WHERE product_id = 1");

    if (repairsFirst) {
      installTables();
      assertThat(
              queryLong(
                  connection, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'offer'::regclass"))
          .isZero();
      assertThat(
              queryLong(
                  connection,
                  "SELECT count(*) FROM pg_class WHERE relname ~ '^listing_[0-9a-f]{32}$'"))
          .isZero();
      assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.listing_change")).isZero();
    }
    installViews(LISTING_VIEW);

    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    runSql("DELETE FROM offer WHERE product_id = 2");
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(3, 4);
  }

  @Test
  void redefinesKeyOfReferencedViewOnlyWithItsReferrers() throws SQLException {
    runSql("ALTER TABLE seller ADD code integer UNIQUE");
    installViews(CATALOG_VIEWS);
    String target =
        "\"seller\": {\"table\": \"seller\", \"key\": [\"code\"], \"columns\": [\"name\"]}";

    assertThatThrownBy(() -> installViews(target))
        .hasMessageContainingAll("view=page: reference=seller", "key=[id]", "key=[code]");

    installViews(
        target
            + ", \"page\": {\"table\": \"product\", \"columns\": [], \"reference\": {\"seller\": {\"view\": \"seller\", \"on\": [\"rank\"]}}}");
    runSql("UPDATE seller SET code = 5; ALTER TABLE seller RENAME code TO number");
    installViews(target.replace("code", "number"));
    assertThat(readFresh(startPrimaryOrigin(), "page:42"))
        .isEqualTo("{\"seller\":{\"name\":\"Acme\"}}");
  }
}
