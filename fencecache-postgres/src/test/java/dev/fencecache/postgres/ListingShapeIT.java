package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Listings with {@code distinct}, {@code or} and joined ancestors, from their entries and from
 * their joins.
 */
class ListingShapeIT extends ListingFixture {
  private static final String VIEWS =
      """
      "cheapest": {
        "table": "product", "list": true, "key": ["link.category_id"], "page_size": 2, "distinct": true,
        "join": {"link": {"table": "product_category", "on": ["product_id"]},
                 "offer": {"table": "offer", "on": ["product_id"]}},
        "where": {"offer.published_at": {"<=": "now"}},
        "order_by": ["offer.price"], "columns": ["id", "offer.price"]},
      "french": {
        "table": "product", "list": true, "key": [], "limit": 3,
        "join": {"text": {"table": "translation", "on": ["product_id"]}},
        "where": {"text.language": {"in": ["en", "fr"]}}, "distinct": {"order_by": ["text.language desc"]},
        "order_by": ["text.title"], "columns": ["text.title"]},
      "prices": {
        "table": "product", "list": true, "key": ["id"], "distinct": {"on": ["offer.price"]},
        "join": {"offer": {"table": "offer", "on": ["product_id"]}},
        "order_by": ["offer.price desc"], "columns": ["offer.price"]}
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFirstJoinedRow(boolean isBehind) throws SQLException {
    runSql(
        """
        CREATE TABLE translation (product_id bigint, language text, title text, PRIMARY KEY (product_id, language));
        INSERT INTO translation VALUES (1, 'en', 'Apple'), (1, 'fr', 'Pomme'), (2, 'en', 'Lamp'), (3, 'de', 'Tisch');
        INSERT INTO offer VALUES (1, 2, 15), (1, 3, 15), (3, 2, 5);
        INSERT INTO offer VALUES (4, 2, 1, 5, '2999-01-01Z')
        """);
    TestOrigin origin = startListings(VIEWS, isBehind);

    assertThat(readFresh(origin, "cheapest:7:1"))
        .isEqualTo(
            "{\"total_count\":5,\"items\":[{\"id\":3,\"price\":5},{\"id\":1,\"price\":10}]}");
    assertThat(readFresh(origin, "french:"))
        .isEqualTo("[{\"title\":\"Lamp\"},{\"title\":\"Pomme\"}]");
    assertThat(readFresh(origin, "prices:1")).isEqualTo("[{\"price\":15},{\"price\":10}]");
    assertSameInFallback(origin, "cheapest:7:1", "cheapest:7:3", "french:", "prices:1");

    runSql(
        """
        DELETE FROM offer WHERE product_id = 3 OR price = 10; DELETE FROM translation WHERE language = 'fr';
        UPDATE offer SET published_at = now() + interval '0.3 s' WHERE price = 1
        """);
    origin.probe();
    runSql("SELECT pg_sleep_until(published_at) FROM offer WHERE price = 1");

    assertThat(readFresh(origin, "cheapest:7:1"))
        .isEqualTo(
            "{\"total_count\":4,\"items\":[{\"id\":4,\"price\":1},{\"id\":1,\"price\":15}]}");
    assertThat(readFresh(origin, "french:"))
        .isEqualTo("[{\"title\":\"Apple\"},{\"title\":\"Lamp\"}]");
    assertThat(readFresh(origin, "prices:1")).isEqualTo("[{\"price\":15}]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsProductsOfDescendantsThatMeetOneAlternative(boolean isBehind) throws SQLException {
    runSql(
        """
        CREATE TABLE node (id integer PRIMARY KEY, parent_id integer, depth json); CREATE INDEX ON node (parent_id);
        INSERT INTO node VALUES (1, NULL), (2, NULL), (3, 1), (7, 3), (8, 1);
        CREATE INDEX ON product_category (category_id); INSERT INTO product_category VALUES (1, 8);
        UPDATE offer SET stock = 0 WHERE product_id > 2;
        UPDATE offer SET ends_at = '2999-01-01Z' WHERE product_id = 3
        """);
    TestOrigin origin =
        startListings(
            """
            "tree": {
              "table": "product", "list": true, "key": ["node.id"], "distinct": true, "columns": ["offer.product_id"],
              "join": {"link": {"table": "product_category", "on": ["product_id"]},
                       "node": {"table": "node", "on": {"id": "link.category_id"}, "ancestors": {"on": ["parent_id"]}},
                       "offer": {"table": "offer", "on": ["product_id"]}},
              "where": {"is_active": true, "or": [{"offer.stock": {">": 0}}, {"offer.price": 30, "offer.ends_at": {">": "now"}}]}}
            """,
            isBehind);
    assertThat(readProductIds(origin, "tree:1")).containsExactly(1, 2, 3);
    assertSameInFallback(origin, "tree:1", "tree:2", "tree:8");

    runSql("UPDATE node SET parent_id = 2 WHERE id = 3");
    assertThat(readProductIds(origin, "tree:1")).containsExactly(1);
    assertThat(readProductIds(origin, "tree:2")).containsExactly(1, 2, 3);

    runSql(
        "UPDATE node SET parent_id = 7 WHERE id = 2; UPDATE offer SET ends_at = now() + interval '0.3 s'");
    origin.probe();
    runSql("SELECT pg_sleep_until(max(ends_at)) FROM offer");
    assertThat(readProductIds(origin, "tree:2")).containsExactly(1, 2);

    runSql("DELETE FROM node WHERE id = 3");
    assertThat(readProductIds(origin, "tree:2")).isEmpty();
    assertThat(readProductIds(origin, "tree:7")).containsExactly(1, 2);
  }

  @Test
  void choosesAnotherJoinedRowWhenItsAggregateChangesWithoutWrite() throws SQLException {
    runSql(
        """
        CREATE TABLE sale (sku text, price numeric, starts_at timestamptz); CREATE INDEX ON sale (sku);
        INSERT INTO sale VALUES ('L-1', 20, '2020-01-01Z'), ('L-2', 30, '2020-01-01Z')
        """);
    TestOrigin origin =
        startListings(
            """
            "deals": {
              "table": "product", "list": true, "key": [], "page_size": 2, "distinct": true, "columns": ["variant.sku"],
              "join": {"variant": {"table": "variant", "on": ["product_id"]}},
              "aggregate": {"sales": {"table": "sale", "on": {"sku": "variant.sku"}, "min": ["price"],
                                      "where": {"starts_at": {"<=": "now"}}}},
              "order_by": ["sales.min_price"]}
            """,
            /* isBehind= */ false);

    runSql("INSERT INTO sale VALUES ('L-2', 10, now() + interval '0.5 s')");
    assertThat(readFresh(origin, "deals:count")).isEqualTo("1");
    runSql("SELECT pg_sleep_until(max(starts_at)) FROM sale");

    assertThat(readFresh(origin, "deals:1"))
        .isEqualTo(
            "{\"total_count\":1,\"items\":[{\"sku\":\"L-2\",\"sales\":{\"min_price\":10}}]}");
  }

  private TestOrigin startListings(String views, boolean isBehind) throws SQLException {
    installViews(views);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    if (isBehind) {
      beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
      runSql("VACUUM FULL product");
    }
    return origin;
  }
}
