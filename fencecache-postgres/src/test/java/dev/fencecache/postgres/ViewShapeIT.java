package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.schema.TypeScriptGenerator;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shapes of a shop's other pages: cards, translations, menus and breadcrumbs. */
class ViewShapeIT extends ListingFixture {
  @Test
  void computesAggregatesAndComparisonsOfOneRowWithoutListing() throws SQLException {
    runSql(
        "INSERT INTO review VALUES (1, 1, 4, true), (2, 1, 5, true), (3, 1, 1, false), (4, 1, NULL, true)");
    TestOrigin origin =
        startOriginWithViews(
            """
            "card": {"table": "product", "columns": {"name": "title"}, "where": {"id": {"<": 3}},
              "aggregate": {"reviews": {"table": "review", "on": ["product_id"], "where": {"is_approved": true},
                "count": true, "sum": ["score"], "min": ["score"], "max": ["score"], "avg": ["score"]}}}
            """);
    LogPosition start = origin.probe();

    assertThat(origin.readText("card:1"))
        .isEqualTo(
            "{\"name\":\"P1\",\"reviews\":{\"count\":3,\"sum_score\":9,\"min_score\":4,\"max_score\":5,\"avg_score\":4.5}}");
    assertThat(origin.readText("card:2")).contains("\"count\":0,\"sum_score\":null");
    assertThat(origin.readText("card:3")).isNull();
    runSql("UPDATE review SET product_id = 2 WHERE id = 2");
    assertThat(origin.listInvalidations(start)).containsExactlyInAnyOrder("card:1", "card:2");
    assertThat(origin.readText("card:2")).contains("\"avg_score\":5}");
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.listing")).isZero();
  }

  @Test
  void servesTranslatedPageWithEmbed() throws SQLException {
    runSql(
        """
        CREATE TABLE translation (product_id bigint, language char(5), slug text, title text, PRIMARY KEY (product_id, language));
        INSERT INTO translation VALUES (42, 'de', 'lampe', 'Lampe'), (42, 'en', 'lamp', 'Lamp')
        """);
    TestOrigin origin =
        startOriginWithViews(
            """
            "page": {"table": "product", "key": ["text.language", "text.slug"], "columns": ["id", "text.title"],
              "join": {"text": {"table": "translation", "on": ["product_id"]}},
              "embed": {"variants": {"table": "variant", "on": ["product_id"], "columns": ["sku"]}}}
            """);

    runSql("DELETE FROM variant WHERE sku = 'L-2'");
    assertThat(readFresh(origin, "page:de:lampe"))
        .isEqualTo("{\"id\":42,\"title\":\"Lampe\",\"variants\":[{\"sku\":\"L-1\"}]}");
    runSql("UPDATE translation SET slug = 'licht' WHERE language = 'de'");
    assertThat(readFresh(origin, "page:de:lampe")).isNull();
    assertThat(readFresh(origin, "page:de:licht")).contains("Lampe");
    assertSameWhileBehind(origin, "page:de:licht", "page:de:lampe");
  }

  @Test
  void servesMenuWithCountsAndBreadcrumbs() throws SQLException {
    runSql(
        """
        CREATE TABLE category (id integer PRIMARY KEY, parent_id integer, name text, channel_id integer DEFAULT 1);
        CREATE INDEX ON category (parent_id);
        INSERT INTO category VALUES (7, NULL, 'Home'), (8, 7, 'Light'), (9, 8, 'Lamps'), (10, 9, 'Small')
        """);
    TestOrigin origin =
        startOriginWithViews(
            LISTING_VIEW
                + """
                , "menu": {"table": "category", "list": true, "key": [], "columns": ["name"], "limit": 2,
                    "reference": {"count": {"view": "listing", "on": ["id", "channel_id"], "page": "count"}}},
                  "crumbs": {"table": "category", "columns": ["name"],
                    "ancestors": {"path": {"on": ["parent_id"], "columns": ["name"], "max_depth": 2}}}
                """);
    assertThat(readFresh(origin, "menu:"))
        .isEqualTo("[{\"name\":\"Home\",\"count\":5},{\"name\":\"Light\",\"count\":0}]");
    assertThat(readFresh(origin, "crumbs:7")).isEqualTo("{\"name\":\"Home\",\"path\":[]}");
    assertThat(TypeScriptGenerator.generateModule(connection))
        .contains("\"count\": number | null", "\"path\": { \"name\": string | null }[]");
    LogPosition start = origin.probe();

    runSql("UPDATE category SET name = 'House' WHERE id = 7");

    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder("menu:", "crumbs:7", "crumbs:8", "crumbs:9");
    assertThat(readFresh(origin, "crumbs:9"))
        .isEqualTo("{\"name\":\"Lamps\",\"path\":[{\"name\":\"House\"},{\"name\":\"Light\"}]}");
    assertSameWhileBehind(origin, "menu:", "crumbs:10");
    runSql("UPDATE category SET parent_id = 10 WHERE id = 9");
    assertThat(readFresh(origin, "crumbs:10"))
        .isEqualTo("{\"name\":\"Small\",\"path\":[{\"name\":\"Lamps\"}]}");
    runSql("DELETE FROM category WHERE id = 9");
    assertThat(readFresh(origin, "crumbs:10")).endsWith("[]}");
  }

  @ParameterizedTest
  @CsvSource({
    "boolean, yes, true, t",
    "char(4), EU, EU, 'EU  '",
    "label, a:b, a%3Ab, A%3Ab",
    "citext, Lamp, lamp, Lamp"
  })
  void findsRowByOneSpellingOfKey(String type, String value, String spelling, String otherSpelling)
      throws SQLException {
    runSql(
        """
        CREATE EXTENSION citext; CREATE TYPE label AS ENUM ('a:b');
        CREATE TABLE tag (id integer, code %s, note text, PRIMARY KEY (id, code)); INSERT INTO tag VALUES (1, '%s', 'old')
        """
            .formatted(type, value));
    TestOrigin origin =
        startOriginWithViews(
            """
            "tag": {"table": "tag", "columns": ["note"]},
            "link": {"table": "tag", "columns": [], "reference": {"tag": {"view": "tag", "on": ["id", "code"]}}}
            """);
    LogPosition start = origin.probe();

    runSql("UPDATE tag SET note = 'new'");

    assertThat(origin.listInvalidations(start)).containsExactly("tag:1:" + spelling);
    assertThat(readFresh(origin, "link:1:" + spelling)).isEqualTo("{\"tag\":{\"note\":\"new\"}}");
    assertThat(readFresh(origin, "tag:1:" + otherSpelling)).isNull();
    assertSameWhileBehind(origin, "link:1:" + spelling, "tag:1:" + otherSpelling);
  }

  @Test
  void acceptsColumnsWithNamesOfOwnVariablesAndSqlSyntax() throws SQLException {
    runSql(
        """
        CREATE TABLE listing (
          chunk_size integer PRIMARY KEY, listing_time date, entry_limit integer, deadline integer, prefix text,
          root text, key text, item text, primary_key text, t text, r text, "'%s?${x}$$" text);
        INSERT INTO listing VALUES (1, '2020-01-01'), (2, '2999-01-01')
        """);
    TestOrigin origin =
        startOriginWithViews(
            """
            "due": {"table": "listing", "list": true, "key": ["key"], "page_size": 5, "order_by": ["'%s?${x}$$"],
              "join": {"w": {"table": "listing", "on": ["chunk_size"]}},
              "where": {"listing_time": {"<": "now"}, "w.item": {"!=": "'%s?${x}$$", "or_null": true}}}
            """);

    runSql("UPDATE listing SET key = E'\\\\''?;'");

    assertThat(readFresh(origin, "due:\\'?;:1"))
        .startsWith("{\"total_count\":1,\"items\":[{\"chunk_size\":1,");
    assertSameWhileBehind(origin, "due:\\'?;:1");
  }

  @Test
  void listsRowsWithOversizedKeysAndSortValues() throws SQLException {
    TestOrigin origin =
        startOriginWithViews(
            """
            "titles": {"table": "product", "list": true, "key": ["slug"], "columns": ["id"], "order_by": ["title"], "page_size": 1}
            """);

    runSql(
        """
        UPDATE product SET title = (SELECT string_agg(chr(131072 + id * id % 40000), '') FROM generate_series(1, 3000) id),
                           slug = CASE WHEN id < 5 THEN repeat(chr(96 + id::int), 1008 + 3 * id::int) END
        """);

    assertThat(readFresh(origin, "titles:" + "a".repeat(1011) + ":1"))
        .isEqualTo("{\"total_count\":1,\"items\":[{\"id\":1}]}");
  }

  /** Compares the values of the join and of the fallback with those of the entries. */
  private void assertSameWhileBehind(TestOrigin origin, String... keys) throws SQLException {
    assertSameInFallback(origin, keys);
    List<String> values = Stream.of(keys).map(key -> readFresh(origin, key)).toList();
    Connection stall = beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("SELECT fencecache.record_bulk_write(ARRAY(SELECT key_prefix FROM fencecache.listing))");
    assertThat(Stream.of(keys).map(key -> readFresh(origin, key))).isEqualTo(values);
    stall.commit();
    awaitListings(origin);
  }

  private TestOrigin startOriginWithViews(String views) throws SQLException {
    installViews(views);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    return origin;
  }
}
