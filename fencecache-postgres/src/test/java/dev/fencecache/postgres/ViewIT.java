package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values, invalidations and versions of views. */
class ViewIT extends ViewFixture {
  private TestOrigin origin;
  private LogPosition start;

  @BeforeEach
  void installAndStart() throws SQLException {
    installViews(CATALOG_VIEWS);
    origin = startOriginWithFrequentCleanup();
    start = origin.probe();
  }

  @Test
  void readsPagesLookupsAndLists() {
    String page =
        """
        {"id":42,"title":"Lamp","seller":{"name":"Acme"},"variants":[\
        {"sku":"L-1","price":19.99,"label":null},{"sku":"L-2","price":24.50,"label":{"label":"Sale"}}]}\
        """;

    assertThat(readExpanded(origin, "page:42")).isEqualTo(page);
    assertThat(readExpanded(origin, "page:43"))
        .isEqualTo("{\"id\":43,\"title\":\"Desk\",\"seller\":null,\"variants\":[]}");
    assertThat(readExpanded(origin, "slug:lamp")).isEqualTo("{\"id\":42,\"page\":" + page + "}");
    assertThat(readExpanded(origin, "top:7")).isEqualTo("[{\"id\":43},{\"id\":42}]");
    assertThat(readExpanded(origin, "top:8")).isEqualTo("[]");
    assertThat(origin.read("page:45").version()).isEqualTo(Answer.NO_VERSION);
    assertThat(origin.readText("page:042")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          page:42                  | UPDATE variant SET price = 1
          page:42                  | UPDATE product SET title = 'New' WHERE id = 42
          page:42 page:43          | UPDATE variant SET product_id = 43 WHERE sku = 'L-1'
          page:44                  | INSERT INTO variant VALUES ('R-1', 44), ('none', NULL)
          label:1                  | UPDATE price_label SET label = 'Deal'
          slug:lamp slug:light     | UPDATE product SET slug = 'light' WHERE id = 42
          slug:lamp                | UPDATE product SET slug = NULL WHERE id = 42
          top:7                    | UPDATE product SET rank = rank + 1
          top:7                    | UPDATE product SET is_active = false WHERE id = 43
          top:7 top:8              | UPDATE product SET category_id = 8 WHERE id = 43
          page:42 slug:lamp top:7  | DELETE FROM product WHERE id = 42
          ``                       | UPDATE variant SET stock = 3; UPDATE seller SET iban = '', name = name
          ``                       | ALTER TABLE product DROP details
          ``                       | SELECT fencecache.trust_catalog(); ALTER TABLE product ADD weight integer DEFAULT 1, DROP details
          page:*                   | TRUNCATE variant
          """)
  void invalidatesOnlyKeysThatUseChangedColumns(String expectedKeys, String statement)
      throws SQLException {
    runSql(statement);

    assertThat(String.join(" ", origin.listInvalidations(start).stream().sorted().toList()))
        .isEqualTo(expectedKeys);
  }

  @Test
  void refusesWriteToViewButFollowsCommitToItsTable() throws SQLException {
    installTable("variant");
    LogPosition installed = origin.probe();

    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("page:42", null)))
        .hasMessageContainingAll("INVALID_REQUEST", "view=page is read-only");
    origin.commit(TestOrigin.createWrite("variant:L-1", "{\"price\": 7.77}"));

    assertThat(origin.listInvalidations(installed))
        .containsExactlyInAnyOrder("variant:L-1", "page:42");
    assertThat(readExpanded(origin, "page:42")).contains("7.77");
  }

  @Test
  void keepsWritersAndOtherViewsWorkingAfterColumnIsRenamed() throws SQLException {
    runSql("UPDATE product SET details = '1'");
    runSql("ALTER TABLE product RENAME rank TO score");
    origin.probe();
    runSql("UPDATE product SET title = 'New', score = 99 WHERE id = 42");

    assertThat(origin.listInvalidations(start)).containsExactly("top:*", "page:42");
    assertThat(readExpanded(origin, "page:42")).contains("New");
    assertThatThrownBy(() -> origin.read("top:7"))
        .hasMessageContainingAll("NOT_SERVED", "column=rank");
  }

  @Test
  void invalidatesViewWhoseColumnWasWrittenUnderAnotherName() throws SQLException {
    runSql(
        """
        ALTER TABLE product RENAME rank TO score; UPDATE product SET score = id;
        ALTER TABLE product RENAME score TO rank
        """);

    assertThat(origin.readText("top:7")).isEqualTo("[{\"id\":44},{\"id\":43}]");
    assertThat(origin.listInvalidations(start)).containsExactly("top:*");
  }

  @Test
  void keepsVersionWhenOutboxIsTruncatedAndOnStandby() throws SQLException, IOException {
    long initialVersion = origin.read("page:42").version();
    runSql("UPDATE variant SET price = 1");
    runSql("UPDATE variant SET price = 2");
    long version = origin.read("page:42").version();

    waitForRowCount("outbox", 0);

    assertThat(version).isGreaterThan(initialVersion);
    assertThat(origin.read("page:42").version()).isEqualTo(version);
    assertThat(startStandbyOrigin(startStandby()).read("page:42").version()).isEqualTo(version);
  }

  @Test
  void raisesVersionOfKeyThatReturnsAfterItsVersionWasCollected() throws SQLException {
    long version = rewriteAndDeleteSeller();

    waitForRowCount("outbox", 0);
    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection,
                    "SELECT count(*) FROM fencecache.write_summary WHERE key = 'seller:2'")
                == 0);
    runSql("INSERT INTO seller VALUES (2)");

    assertThat(origin.read("seller:2").version()).isGreaterThan(version);
  }

  @Test
  void keepsVersionOfAbsentKeyWhileItsInsertIsUncommitted() throws Exception {
    long version = rewriteAndDeleteSeller();
    closeResource(origin);
    var insert = beginTransaction("INSERT INTO seller VALUES (2)");
    origin = startOriginWithFrequentCleanup();

    waitForRowCount("outbox", 0);
    for (int pass = 0; pass < 5; pass++) {
      changeOwnSchema("SELECT fencecache.collect_versions('seller:', 1000)");
    }
    insert.commit();

    assertThat(origin.read("seller:2").version()).isGreaterThan(version);
  }

  /** A cache can serve the earlier answer later, so a version must not change without a write. */
  @Test
  void keepsVersionsOfEmptyListsThroughCleanup() throws Exception {
    closeResource(origin);
    origin = startOriginWithFrequentCleanup();
    runSql("UPDATE product SET category_id = 8");
    long emptiedVersion = origin.read("top:7").version();
    long unwrittenVersion = origin.read("top:9").version();

    waitForRowCount("outbox", 0);
    for (int pass = 0; pass < 5; pass++) {
      changeOwnSchema("SELECT fencecache.collect_versions('top:', 1000)");
    }

    assertThat(origin.read("top:7").version()).isEqualTo(emptiedVersion);
    assertThat(origin.read("top:9").version()).isEqualTo(unwrittenVersion);
  }

  @Test
  void endsCollectionOfReturnedKeyBeforeServingIt() throws Exception {
    long version = rewriteAndDeleteSeller();
    beginTransaction("SELECT pg_current_xact_id()");
    String markCountSql = "SELECT count(absent_since) FROM fencecache.write_summary";
    waitForRowCount("outbox", 0);
    TestOrigin.waitUntil(() -> queryLong(connection, markCountSql) == 1);
    closeResource(origin);

    runSql("INSERT INTO seller VALUES (2)");

    assertThat(startPrimaryOrigin().read("seller:2").version()).isGreaterThan(version);
    assertThat(queryLong(connection, markCountSql)).isZero();
  }

  @Test
  void keepsUnusualNamesAndKeysAsText() throws SQLException {
    String name = "A \"b\"'; $$ ? %s {x} \\é";
    String column = Sql.quoteIdentifier(name);
    runSql("CREATE TABLE odd (%1$s text PRIMARY KEY, t text, r text, w text)".formatted(column));
    installViews(
        """
        "odd": {"table": "odd", "where": {%1$s: %1$s}},
        "link": {"table": "odd", "columns": [], "reference": {%1$s: {"view": "odd", "on": [%1$s]}}}
        """
            .formatted(quoteJson(name)));
    LogPosition installed = origin.probe();

    Sql.runStatements(connection, "INSERT INTO odd VALUES (?)", name);

    assertThat(origin.listInvalidations(installed)).containsExactly("link:" + name, "odd:" + name);
    assertThat(readExpanded(origin, "link:" + name))
        .isEqualTo(
            "{%1$s:{%1$s:%1$s,\"t\":null,\"r\":null,\"w\":null}}".formatted(quoteJson(name)));
  }

  @Test
  void refusesOversizedValueOnly() throws SQLException {
    runSql("INSERT INTO variant SELECT repeat('x', 500) || n, 43 FROM generate_series(1, 2200) n");
    var oversized = origin.startRead("page:43");

    assertThat(readExpanded(origin, "page:42")).contains("Lamp");
    assertThatThrownBy(oversized::join).hasMessageContainingAll("view=page", "value_bytes");
  }

  /** Returns the last version of {@code seller:2}. */
  private long rewriteAndDeleteSeller() throws SQLException {
    runSql("INSERT INTO seller VALUES (2)");
    for (int index = 0; index < 20; index++) {
      runSql("UPDATE seller SET name = concat(name, 'x') WHERE id = 2");
    }
    long version = origin.read("seller:2").version();
    runSql("DELETE FROM seller WHERE id = 2");
    return version;
  }

  private void waitForRowCount(String table, int expectedCount) {
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM fencecache." + table) == expectedCount);
  }

  private static String quoteJson(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
