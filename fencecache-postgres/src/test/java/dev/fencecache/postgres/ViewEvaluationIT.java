package dev.fencecache.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries, the join of a listing that is behind, and {@code read_values} agree with SQL. */
class ViewEvaluationIT extends ListingFixture {
  /** Its texts and digits do not compress. */
  private static final String RANDOM_TEXT_SQL =
      """
      SELECT setseed(0);
      CREATE FUNCTION create_text(first_code integer, code_count integer, length integer) RETURNS text LANGUAGE sql
      AS $$SELECT string_agg(chr(first_code + floor(random() * code_count)::integer), '') FROM generate_series(1, length)$$;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer | ["product_id", "channel_id"]
          integer | {"b": "channel_id", "a": "product_id"}
          text    | ["a", "b"]
          text    | ["b", "a"]
          """)
  void embedsOwnRowsWhenKeyReordersPrimaryKey(String channelType, String on) throws Exception {
    createTiers(channelType);
    installViews(
        createTierView("v", on, "")
            + ","
            + createTierView("timed", on, "\"starts_at\": {\"<=\": \"now\"}"));
    installTables();
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(readFresh(origin, "v:2:1")).isEqualTo("{\"tiers\":[{\"price\":19}]}");
    LogPosition start = origin.probe();

    runSql("UPDATE tier SET price = 20 WHERE price = 19");

    assertThat(origin.listInvalidations(start)).contains("v:2:1").doesNotContain("v:1:2");
    String expected = "{\"tiers\":[{\"price\":20}]}";
    assertAllEvaluators(origin, Map.of("v:2:1", expected, "timed:2:1", expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ["a", "b"]                             | embed=tiers: on=[a, b] can equal key=
          {"a": "product_id"}                    | embed=tiers: on maps to columns=[product_id]
          {"a": "product_id", "b": "product_id"} | embed=tiers: on maps to
          """)
  void refusesEmbedWhosePairsAreUnclear(String on, String expectedCause) throws SQLException {
    createTiers("integer");

    assertThatThrownBy(() -> installViews(createTierView("v", on, "")))
        .hasMessageContaining(expectedCause);
  }

  /** Earlier releases paired that array with the key in a view, but not in a listing. */
  @Test
  void pairsEmbedByNamesOfReorderedKeyOnlyOutsideListing() throws Exception {
    createTiers("integer");
    String on = "[\"channel_id\", \"product_id\"]";

    assertThatThrownBy(
            () -> installViews(createTierView("timed", on, "\"starts_at\": {\"<=\": \"now\"}")))
        .hasMessageContainingAll(
            "write it as an object",
            "or {\"channel_id\": \"product_id\", \"product_id\": \"channel_id\"}",
            "used the second");

    installViews(createTierView("v", on, ""));
    installTables();
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    runSql("UPDATE tier SET price = 20 WHERE price = 19");
    assertThat(origin.listInvalidations(start)).contains("v:2:1").doesNotContain("v:1:2");
    assertAllEvaluators(origin, Map.of("v:2:1", "{\"tiers\":[{\"price\":20}]}"));
  }

  @Test
  void joinsListByCitextKeyWithoutAccessToItsSchema() throws Exception {
    runSql(
        """
        DROP SCHEMA IF EXISTS extensions CASCADE; CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
        CREATE TABLE item (id integer PRIMARY KEY, code extensions.citext); INSERT INTO item VALUES (1, 'usd')
        """);
    installViews(
        "\"v\": {\"table\": \"item\", \"list\": true, \"key\": [\"code\"], \"columns\": [\"id\"], \"page_size\": 9}");
    registerResource(() -> runSql("DROP SCHEMA extensions CASCADE"));
    var instances = List.of(createUnprivilegedInstance());
    // The lock keeps the listing behind.
    beginTransaction("SELECT FROM fencecache.listing FOR UPDATE");

    TestOrigin origin = startDefaultOrigin(instances);

    assertThat(readFresh(origin, "v:usd:count")).isEqualTo("1");
  }

  @Test
  void sortsByLongTextAndThenByLongTextIds() throws Exception {
    runSql(
        """
        CREATE TABLE item (shop text, id text, tag text, title text, rank integer, PRIMARY KEY (shop, id));
        INSERT INTO item SELECT 'shop', repeat('x', 250) || rank, 'a', repeat('y', 319) || 0, rank
          FROM generate_series(0, 3) rank;
        INSERT INTO item SELECT 'shop', 9 - rank, 'a', repeat('y', 319) || rank, rank FROM generate_series(4, 6) rank
        """);

    assertOrder("\"title\"", "a", 0, 1, 2, 3, 4, 5, 6);
  }

  @Test
  void sortsNullAfterEmptyEnumLabel() throws Exception {
    runSql(
        """
        CREATE TYPE grade AS ENUM ('', 'a');
        CREATE TABLE item (rank integer PRIMARY KEY, tag text, grade grade);
        INSERT INTO item VALUES (1, 'a', NULL), (2, 'a', ''), (3, 'a', 'a')
        """);

    assertOrder("\"grade\"", "a", 2, 3, 1);
  }

  @Test
  void storesRowsWithLongKeyAndLongSortValues() throws Exception {
    runSql(
        RANDOM_TEXT_SQL
            + """
            CREATE TABLE item (id text, tag text, title text, subtitle text, amount numeric, rank integer, PRIMARY KEY (id, tag));
            INSERT INTO item SELECT create_text(97, 26, 1000), tag, rank || create_text(131072, 40000, 400),
                                    create_text(131072, 40000, 400), create_text(49, 9, 300)::numeric, rank
              FROM create_text(97, 26, 1000) tag, generate_series(1, 3) rank
            """);
    String tag = Sql.queryRow(connection, "SELECT min(tag) AS tag FROM item").getString("tag");

    assertOrder("\"title desc\", \"subtitle\", \"amount\"", tag, 3, 2, 1);
  }

  @Test
  void sortsByNumbersOfAnyLength() throws Exception {
    runSql(
        RANDOM_TEXT_SQL
            + """
            CREATE TABLE item (id serial PRIMARY KEY, tag text, amount numeric, rank integer);
            INSERT INTO item (tag, amount, rank)
            SELECT 'a', amount::numeric, rank FROM create_text(49, 9, 9000) digits, LATERAL (VALUES
              ('NaN', 9), (digits, 8), (left(digits, 300) || '2', 7), (left(digits, 300) || '1', 6), ('1.' || digits, 5),
              ('0.' || repeat('0', 400) || digits, 4), ('0', 3), ('-1.' || digits, 2), ('-' || digits, 1)) v (amount, rank)
            """);

    assertOrder("\"amount\"", "a", 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void endsAncestorsBeforeRepeatedRow() throws Exception {
    runSql(
        """
        CREATE TABLE node (id integer PRIMARY KEY, parent_id integer); CREATE INDEX ON node (parent_id);
        INSERT INTO node VALUES (1, 1), (2, 1), (3, 2), (4, 5), (5, 4), (6, 5)
        """);
    installViews(
        """
        "v": {"table": "node", "columns": [], "ancestors": {"path": {"on": ["parent_id"], "columns": ["id"]}}}""");

    assertAllEvaluators(
        startPrimaryOrigin(),
        Map.of(
            "v:1", "{\"path\":[]}",
            "v:3", "{\"path\":[{\"id\":1},{\"id\":2}]}",
            "v:4", "{\"path\":[{\"id\":5}]}",
            "v:6", "{\"path\":[{\"id\":4},{\"id\":5}]}"));
  }

  @Test
  void followsEmbedsAndAncestorsAcrossCollations() throws Exception {
    runSql(
        """
        CREATE TABLE node (shop text COLLATE "POSIX", code text COLLATE "POSIX", parent_code text COLLATE "C", PRIMARY KEY (shop, code));
        CREATE INDEX ON node (shop, parent_code);
        CREATE TABLE note (id integer PRIMARY KEY, shop text COLLATE "C", code text COLLATE "C"); CREATE INDEX ON note (shop, code);
        CREATE TABLE item (id integer PRIMARY KEY, shop text COLLATE "POSIX", code text COLLATE "POSIX"); CREATE INDEX ON item (shop, code);
        INSERT INTO node VALUES ('a', 'home', NULL), ('a', 'light', NULL), ('a', 'lamps', 'light');
        INSERT INTO note VALUES (1, 'a', 'lamps'); INSERT INTO item VALUES (2, 'a', 'lamps')
        """);
    installViews(
        """
        "v": {"table": "node", "columns": [], "ancestors": {"path": {"on": ["shop", "parent_code"], "columns": ["code"]}},
              "embed": {"notes": {"table": "note", "on": ["shop", "code"], "columns": ["id"]}}},
        "tree": {"table": "item", "list": true, "key": ["node.shop", "node.code"], "columns": ["id"], "limit": 9,
                 "join": {"node": {"table": "node", "on": {"shop": "shop", "code": "code"}, "ancestors": {"on": ["shop", "parent_code"]}}}}""");
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);

    runSql("UPDATE node SET parent_code = 'home' WHERE code = 'light'");

    assertAllEvaluators(
        origin,
        Map.of(
            "v:a:lamps",
                "{\"notes\":[{\"id\":1}],\"path\":[{\"code\":\"home\"},{\"code\":\"light\"}]}",
            "tree:a:home", "[{\"id\":2}]"));
  }

  @ParameterizedTest
  @CsvSource({"currency", "citext"})
  void joinsOneListByIndexWithKeyOfUserType(String type) throws Exception {
    runSql(
        """
        CREATE TYPE currency AS ENUM ('e:ur', 'usd'); CREATE EXTENSION citext;
        CREATE TABLE item (id integer PRIMARY KEY, code %s); CREATE INDEX item_code ON item (code);
        INSERT INTO item VALUES (0, 'e:ur'); INSERT INTO item SELECT id, 'usd' FROM generate_series(1, 500) id
        """
            .formatted(type));
    installViews(
        "\"v\": {\"table\": \"item\", \"list\": true, \"key\": [\"code\"], \"columns\": [\"id\"], \"page_size\": 9}");
    var view =
        (CachedView)
            TableCatalog.load(connection).definitions().stream()
                .filter(CachedView.class::isInstance)
                .findFirst()
                .orElseThrow();

    String plan =
        Sql.queryInTransaction(
                connection,
                "EXPLAIN (FORMAT JSON) SELECT " + view.createJoinedValue("e%3Aur:count", "public"))
            .getFirst()
            .getString("QUERY PLAN");

    assertThat(plan).containsPattern("\"Index Cond\": \"\\(code (=|OPERATOR)");
    assertAllEvaluators(
        startPrimaryOrigin(),
        Map.of(
            "v:e%3Aur:1", "{\"total_count\":1,\"items\":[{\"id\":0}]}",
            "v:usd:count", "500",
            "v:USD:count", "0",
            "v:other:count", "0"));
  }

  private void createTiers(String channelType) throws SQLException {
    runSql(
        """
        CREATE TABLE item (product_id integer, channel_id %1$s, starts_at date DEFAULT '2020-01-01', PRIMARY KEY (product_id, channel_id));
        CREATE TABLE tier (product_id integer, channel_id %1$s, a integer, b %1$s, price integer PRIMARY KEY);
        CREATE INDEX ON tier (product_id, channel_id); CREATE INDEX ON tier (a, b);
        INSERT INTO item VALUES (1, '2'), (2, '1'); INSERT INTO tier VALUES (1, '2', 1, '2', 19), (2, '1', 2, '1', 999)
        """
            .formatted(channelType));
  }

  private static String createTierView(String name, String on, String filter) {
    return """
        "%s": {"table": "item", "key": ["channel_id", "product_id"], "columns": [], "where": {%s},
               "embed": {"tiers": {"table": "tier", "on": %s, "columns": ["price"]}}}"""
        .formatted(name, filter, on);
  }

  private void assertOrder(String sortKeys, String tag, int... ranks) throws SQLException {
    installViews(
        """
        "v": {"table": "item", "list": true, "key": ["tag"], "columns": ["rank"], "order_by": [%s], "page_size": 9}"""
            .formatted(sortKeys));
    String items = IntStream.of(ranks).mapToObj("{\"rank\":%s}"::formatted).collect(joining(","));

    assertAllEvaluators(
        startPrimaryOrigin(),
        Map.of(
            "v:" + tag + ":1",
            "{\"total_count\":%s,\"items\":[%s]}".formatted(ranks.length, items)));
  }

  private void assertAllEvaluators(TestOrigin origin, Map<String, String> expectedValues)
      throws SQLException {
    awaitListings(origin);
    for (var entry : expectedValues.entrySet()) {
      assertThat(readFresh(origin, entry.getKey()))
          .as("entries of key=%s", entry.getKey())
          .isEqualTo(entry.getValue());
      assertThat(readValues(connection, List.of(entry.getKey()), 1))
          .as("read_values of key=%s", entry.getKey())
          .containsExactly(entry.getValue());
    }
    // A step skips a listing whose row is locked.
    beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("SELECT fencecache.suspend_listing(key_prefix, 'a test') FROM fencecache.listing");
    TestOrigin.waitUntil(
        () ->
            origin.canProbe()
                && queryLong(
                        connection,
                        "SELECT count(*) FROM fencecache.listing WHERE state = 'current'")
                    == 0);
    expectedValues.forEach(
        (key, expected) ->
            assertThat(readFresh(origin, key)).as("join of key=%s", key).isEqualTo(expected));
  }
}
