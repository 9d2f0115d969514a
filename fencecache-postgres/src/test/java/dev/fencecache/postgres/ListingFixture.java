package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Links the products of {@link ViewFixture} to categories, and gives them offers and reviews. */
abstract class ListingFixture extends ViewFixture {
  /** Products 1 to 5 in the order of their prices, on three pages. */
  static final String LISTING_VIEW =
      """
      "listing": {
        "table": "product_category", "list": true, "key": ["category_id", "offer.channel_id"],
        "join": {"product": {"table": "product", "on": {"id": "product_id"}},
                 "offer": {"table": "offer", "on": {"product_id": "product_id"}}},
        "where": {"product.is_active": true, "offer.stock": {">": 0},
                  "offer.published_at": {"<=": "now"}, "offer.ends_at": {">": "now", "or_null": true}},
        "order_by": ["offer.price"], "columns": ["product_id", "offer.price"],
        "page_size": 2, "max_pages": 4}
      """;

  private static final Pattern PRODUCT_ID = Pattern.compile("\"product_id\":(\\d+)");

  @BeforeEach
  void createListingTables() throws SQLException {
    runSql(
        """
        CREATE TABLE product_category (product_id bigint, category_id integer, PRIMARY KEY (product_id, category_id));
        CREATE TABLE offer (
          product_id bigint, channel_id integer, price numeric, stock integer DEFAULT 5,
          published_at timestamptz DEFAULT '2020-01-01Z', ends_at timestamptz, PRIMARY KEY (product_id, channel_id));
        CREATE TABLE review (id serial PRIMARY KEY, product_id bigint, score integer, is_approved boolean DEFAULT true);
        CREATE INDEX ON review (product_id)
        """);
    insertProducts(1, 5, 7);
  }

  /** Each product costs ten times its id in channel 1. */
  void insertProducts(int firstId, int lastId, int categoryId) throws SQLException {
    runSql(
        """
        INSERT INTO product (id, title, seller_id) SELECT id, 'P' || id, 1 FROM generate_series(%1$s, %2$s) id;
        INSERT INTO product_category SELECT id, %3$s FROM generate_series(%1$s, %2$s) id;
        INSERT INTO offer SELECT id, 1, 10 * id FROM generate_series(%1$s, %2$s) id
        """
            .formatted(firstId, lastId, categoryId));
  }

  /** Returns once the listings reflect all earlier commits. */
  void awaitListings(TestOrigin origin) {
    origin.probe();
    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection, "SELECT count(*) FROM fencecache.listing WHERE state <> 'current'")
                == 0);
    origin.probe();
  }

  /** Runs one step without an origin and without helpers. */
  static void runStep(Connection session, String prefix, int chunkSize) throws SQLException {
    Sql.runStatements(
        session,
        Sql.wrapInTransaction(
            """
            DO $$
            DECLARE
              step fencecache.listing_step;
            BEGIN
              SELECT * INTO STRICT step FROM fencecache.begin_listing_step(%s, %s);
              step.share_count := 1;
              PERFORM fencecache.apply_listing_share(step, 0);
              PERFORM fencecache.end_listing_step(step);
            END $$"""
                .formatted(Sql.quoteLiteral(prefix), chunkSize),
            "fencecache.is_own_write=on",
            "synchronous_commit=off"));
  }

  /** Reads as a client does, after a probe. */
  static String readFresh(TestOrigin origin, String key) {
    origin.probe();
    return readExpanded(origin, key);
  }

  static List<Integer> readProductIds(TestOrigin origin, String key) {
    return PRODUCT_ID
        .matcher(readFresh(origin, key))
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .toList();
  }

  /** Asserts that the function for applications computes the values that {@code origin} serves. */
  void assertSameInFallback(TestOrigin origin, String... keys) throws SQLException {
    assertThat(readValues(connection, List.of(keys), 1))
        .isEqualTo(Stream.of(keys).map(key -> readFresh(origin, key)).toList());
  }

  static List<String> readValues(Connection session, List<String> keys, int maxReaderCount)
      throws SQLException {
    var values = new ArrayList<String>();
    String query = "SELECT fencecache.read_values(?, ?::int) AS value";
    for (var row : Sql.queryRows(session, query, keys.toArray(String[]::new), maxReaderCount)) {
      byte[] value = row.findBytes("value");
      values.add(value == null ? null : new String(value, UTF_8));
    }
    return values;
  }

  /** Returns the error of a read, or an empty text. */
  static String readFailure(TestOrigin origin, String key) {
    try {
      readFresh(origin, key);
      return "";
    } catch (CompletionException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
