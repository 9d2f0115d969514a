package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages of a listing, and their maintenance. */
class ListingIT extends ListingFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installViews(LISTING_VIEW + ", \"seller\": {\"table\": \"seller\", \"columns\": [\"name\"]}");
    installTable("offer");
    origin = startPrimaryOrigin();
    awaitListings(origin);
  }

  @Test
  void servesPagesWithTotalCount() {
    assertThat(readExpanded(origin, "listing:7:1:1"))
        .isEqualTo(
            "{\"total_count\":5,\"items\":[{\"product_id\":1,\"price\":10},{\"product_id\":2,\"price\":20}]}");
    assertThat(readProductIds(origin, "listing:7:1:3")).containsExactly(5);
    assertThat(readExpanded(origin, "listing:7:1:4")).isEqualTo("{\"total_count\":5,\"items\":[]}");
    assertThat(readExpanded(origin, "listing:8:1:1")).isEqualTo("{\"total_count\":0,\"items\":[]}");
    assertThat(readExpanded(origin, "listing:7:1:count")).isEqualTo("5");
    assertThat(List.of("7:1:5", "7:1:0", "7:1:01", "7:1", "7:1:", "07:1:1", "1", "7:1:1:1"))
        .allMatch(key -> origin.read("listing:" + key).value() == null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE offer SET stock = 4                                |
          UPDATE product SET title = 'Lamp'                         |
          UPDATE offer SET ends_at = '2999-01-01Z'                  |
          UPDATE offer SET price = 31 WHERE product_id = 3          | 2
          UPDATE offer SET price = 35 WHERE product_id = 1          | 1 2
          UPDATE offer SET stock = 0 WHERE product_id = 3           | 2 3 count
          UPDATE product SET is_active = false WHERE id = 5         | 3 count
          DELETE FROM product_category WHERE product_id = 1         | 1 2 3 count
          UPDATE offer SET price = price + 0.0 WHERE product_id = 5 | 3
          """)
  void invalidatesAndRaisesOnlyChangedPages(String statement, String expectedParts)
      throws SQLException {
    List<String> keys =
        List.of("1", "2", "3", "4", "count").stream().map("listing:7:1:"::concat).toList();
    List<Answer> before = keys.stream().map(origin::read).toList();
    LogPosition start = origin.probe();

    runSql(statement);

    List<String> invalidations = listListingInvalidations(start);
    assertThat(String.join(" ", invalidations).replace("listing:7:1:", ""))
        .isEqualTo(expectedParts == null ? "" : expectedParts);
    for (int index = 0; index < keys.size(); index++) {
      assertThat(Long.compare(origin.read(keys.get(index)).version(), before.get(index).version()))
          .isEqualTo(invalidations.contains(keys.get(index)) ? 1 : 0);
    }
  }

  @Test
  void invalidatesPageByIndirectPositionOfCommit() {
    LogPosition start = origin.probe();

    Receipt receipt = origin.commit(TestOrigin.createWrite("offer:1:1", "{\"price\": 11}"));

    origin.probe();
    assertThat(origin.readOutbox(start).records())
        .filteredOn(record -> record.key().equals(Key.of("listing:7:1:1")))
        .singleElement()
        .as("invalidation that the receipt covers")
        .matches(record -> record.position() <= receipt.indirectPosition());
    assertThat(readExpanded(origin, "listing:7:1:1")).contains("\"price\":11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void listsProductOfWritersThatMissEachOther(String isolationLevel) throws SQLException {
    runSql("INSERT INTO product (id) VALUES (6)");
    String begin =
        "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; SET lock_timeout = 1000;";
    Connection first = beginTransaction(begin + "INSERT INTO product_category VALUES (6, 7)");
    Connection second = beginTransaction(begin + "INSERT INTO offer VALUES (6, 1, 1)");
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(1, 2);

    second.commit();
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(1, 2);
    first.commit();

    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(6, 1);
  }

  @Test
  void publishesAndEndsOffersWithoutWrite() throws SQLException {
    runSql(
        """
        UPDATE offer SET published_at = now() + interval '1 second' WHERE product_id = 1;
        UPDATE offer SET ends_at = now() + interval '1 second' WHERE product_id = 2;
        UPDATE offer SET published_at = 'infinity' WHERE product_id = 3
        """);
    LogPosition start = origin.probe();
    List<Integer> earlyIds = readProductIds(origin, "listing:7:1:1");
    String dueQuery = "SELECT (now() >= ends_at)::int FROM offer WHERE product_id = 2";
    boolean wasEarly = queryLong(connection, dueQuery) == 0;

    TestOrigin.waitUntil(() -> queryLong(connection, dueQuery) == 1);

    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(1, 4);
    if (wasEarly) {
      assertThat(earlyIds).containsExactly(2, 4);
      assertThat(listListingInvalidations(start)).containsExactly("listing:7:1:1");
    }
  }

  @Test
  void catchesUpWithLargeEditOutsideRounds() throws SQLException {
    Answer before = origin.read("listing:7:1:1");
    LogPosition start = origin.probe();

    insertProducts(100, 12_099, 7);
    runSql("UPDATE offer SET price = 1 WHERE product_id = 12000");

    awaitListings(origin);
    assertThat(listListingInvalidations(start)).contains("listing:*").doesNotContain("seller:*");
    assertThat(readFresh(origin, "listing:7:1:1"))
        .startsWith("{\"total_count\":12005,\"items\":[{\"product_id\":12000,");
    assertThat(origin.read("listing:7:1:1").version()).isGreaterThan(before.version());
  }

  @Test
  void catchesUpWithRowThatManyRootsShare() throws SQLException {
    insertProducts(100, 9_099, 8);
    runSql("CREATE INDEX ON product (seller_id)");
    installViews(
        """
        "named": {"table": "product_category", "list": true, "key": ["category_id"], "page_size": 1,
          "join": {"product": {"table": "product", "on": {"id": "product_id"}},
                   "seller": {"table": "seller", "on": {"id": "product.seller_id"}}},
          "columns": ["seller.name"], "where": {"seller.name": {"!=": null}}}
        """);
    awaitListings(origin);
    assertThat(readFresh(origin, "named:8:count")).isEqualTo("9000");

    runSql("UPDATE seller SET name = NULL");

    awaitListings(origin);
    assertThat(readFresh(origin, "named:8:1")).isEqualTo("{\"total_count\":0,\"items\":[]}");
  }

  @Test
  void keepsPagesWhileUnwrittenTablesAreLocked() throws SQLException {
    LogPosition start = origin.probe();

    beginTransaction("LOCK product");

    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(1, 2);
    assertThat(origin.listInvalidations(start)).isEmpty();
  }

  @Test
  void servesNoPageWhileLockDelaysMaintenance() throws SQLException {
    LogPosition start = origin.probe();
    Connection migration = beginTransaction("LOCK product");

    runSql("UPDATE offer SET stock = 0 WHERE product_id = 1");

    assertThat(listListingInvalidations(start)).containsExactly("listing:*");
    assertThat(readFailure(origin, "listing:7:1:1"))
        .contains("UNAVAILABLE", "view=listing is catching up");
    assertThat(readFresh(origin, "seller:1")).contains("Acme");
    runSql("UPDATE offer SET stock = 0 WHERE product_id = 2");
    migration.commit();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(3, 4);
    // Otherwise that answer would seem valid before the second write, which a failover can lose.
    assertThat(listListingInvalidations(start)).filteredOn("listing:*"::equals).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE product_category; INSERT INTO product_category VALUES (2, 7), (4, 7)",
        "ALTER TABLE offer ALTER stock TYPE bigint USING 1 - product_id % 2",
        "ALTER TABLE offer DISABLE TRIGGER USER; DELETE FROM offer WHERE product_id % 2 = 1;"
            + " ALTER TABLE offer ENABLE ALWAYS TRIGGER fencecache_record_write",
        "DELETE FROM offer WHERE product_id % 2 = 1; DELETE FROM fencecache.listing_change",
        "DELETE FROM offer WHERE product_id % 2 = 1; UPDATE fencecache.listing_summary SET item_count = 9"
      })
  void rebuildsAfterUnrecordedChange(String statements) throws SQLException {
    runSql(statements);

    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 4);
    assertThat(readFresh(origin, "listing:7:1:count")).isEqualTo("2");
  }

  @Test
  void followsEnumLabelsThatAreSwapped() throws SQLException {
    runSql(
        """
        CREATE TYPE status AS ENUM ('draft', 'sale', 'live');
        ALTER TABLE offer ADD status status DEFAULT 'live';
        UPDATE offer SET status = 'draft' WHERE product_id = 1;
        UPDATE offer SET status = 'sale' WHERE product_id = 4
        """);
    installViews(
        """
        "live": {"table": "offer", "list": true, "key": [], "columns": ["product_id"], "limit": 3,
                 "where": {"status": {"in": ["live", "sale"]}}, "order_by": ["status"]}
        """);
    awaitListings(origin);
    runSql("UPDATE offer SET status = 'sale' WHERE product_id = 5");
    assertThat(readProductIds(origin, "live:")).containsExactly(4, 5, 2);

    runSql(
        """
        ALTER TYPE status RENAME VALUE 'live' TO 'old'; ALTER TYPE status RENAME VALUE 'draft' TO 'live'
        """);
    awaitListings(origin);
    runSql("UPDATE offer SET status = 'old' WHERE product_id = 5");

    assertThat(readProductIds(origin, "live:")).containsExactly(1, 4);
    runSql("ALTER TABLE offer ALTER status DROP DEFAULT, ALTER status TYPE text; DROP TYPE status");
  }

  @Test
  void invalidatesOnlyCountForItemsBeyondLastPage() throws SQLException {
    insertProducts(6, 12, 7);
    LogPosition start = origin.probe();

    runSql(
        "UPDATE offer SET price = 85 WHERE product_id = 12; DELETE FROM offer WHERE product_id = 9");
    assertThat(listListingInvalidations(start)).containsExactly("listing:7:1:count");
    runSql("DELETE FROM offer WHERE product_id = 8");
    assertThat(readProductIds(origin, "listing:7:1:4")).containsExactly(7, 12);
    start = origin.probe();
    runSql("UPDATE offer SET price = 84 WHERE product_id = 11");

    assertThat(listListingInvalidations(start)).containsExactly("listing:7:1:4");
  }

  @Test
  void runsJoinForEachReadWhileBehind() throws SQLException {
    Answer previous = origin.read("listing:7:1:1");
    Connection stall = beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("VACUUM FULL offer");

    for (int price = 1; price <= 3; price++) {
      runSql("UPDATE offer SET price = " + price + " WHERE product_id = 5");
      LogPosition start = origin.probe();
      Answer answer = origin.read("listing:7:1:1");

      assertThat(answer.value()).asString().contains("{\"product_id\":5,\"price\":" + price);
      assertThat(answer.version()).isGreaterThan(previous.version());
      assertThat(answer.validThrough()).isBetween(start.position(), answer.validFrom() - 1);
      assertThat(
              listListingInvalidations(new LogPosition(start.historyId(), answer.validThrough())))
          .as("writes of a bypass")
          .containsExactly("listing:7:1:1", "listing:7:1:1");
      previous = answer;
    }
    String page = readFresh(origin, "listing:7:1:2");
    assertThat(origin.read("listing:7:1:x").value()).isNull();
    stall.commit();
    awaitListings(origin);
    assertThat(readFresh(origin, "listing:7:1:2")).isEqualTo(page).contains("\"total_count\":5");
    assertThat(origin.read("listing:7:1:1").version()).isGreaterThan(previous.version());
  }

  /** The writes of a bypass would make the key's cache node read it again. */
  @Test
  void runsNoJoinForBackgroundReadWhileBehind() throws SQLException {
    beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("VACUUM FULL offer");
    LogPosition start = origin.probe();

    List<Answer> answers =
        origin
            .<List<Answer>>startCall(
                (target, callback) ->
                    target.readInBackground(List.of(Key.of("listing:7:1:1")), callback))
            .join();

    assertThat(answers).singleElement().isNull();
    assertThat(listListingInvalidations(start)).isEmpty();
  }

  @Test
  void keepsUnchangedEntriesInRebuild() throws SQLException {
    insertProducts(100, 2_599, 8);
    awaitListings(origin);
    String table =
        Sql.queryRow(connection, "TABLE fencecache.listing").getString("refresh_function");
    String query = "SELECT max(xmin::text::bigint) FROM fencecache." + table;
    long lastWriterId = queryLong(connection, query);

    runSql(
        """
        ALTER TABLE product_category DISABLE TRIGGER USER; DELETE FROM product_category WHERE product_id % 2 = 1;
        ALTER TABLE product_category ENABLE ALWAYS TRIGGER fencecache_record_write
        """);

    awaitListings(origin);
    assertThat(readFresh(origin, "listing:8:1:count")).isEqualTo("1250");
    assertThat(queryLong(connection, query)).isEqualTo(lastWriterId);
  }

  /** The clock that evaluated this entry was ahead, and has been set back since. */
  @Test
  void withdrawsOfferAfterClockIsSetBack() throws SQLException {
    String table =
        Sql.queryRow(connection, "TABLE fencecache.listing").getString("refresh_function");

    changeOwnSchema(
        """
        UPDATE offer SET published_at = '2999-01-01Z' WHERE product_id = 1; DELETE FROM fencecache.listing_change;
        UPDATE fencecache.%s SET stable_from = '2999-01-01Z' WHERE root = '1:7';
        UPDATE fencecache.listing_progress SET stable_from = '2999-01-01Z'
        """
            .formatted(table));

    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void servesPagesOnStandby() throws Exception {
    LocalServer standby = startStandby();
    TestOrigin replica = startStandbyOrigin(standby);

    runSql("UPDATE offer SET price = -price");
    origin.probe();
    waitForReplay(standby, server);

    assertThat(readExpanded(replica, "listing:7:1:1")).contains("\"price\":-50");
    assertThat(replica.read("listing:7:1:1").version())
        .isEqualTo(origin.read("listing:7:1:1").version());
  }

  @Test
  void raisesVersionAboveThatOfLostRound() throws Exception {
    LogPosition shared = origin.probe();
    long keptVersion = origin.read("listing:7:1:3").version();
    LocalServer standby = startStandby();
    stopStreaming(standby);
    for (int price = 1; price < 10; price++) {
      runSql("UPDATE offer SET price = " + price + " WHERE product_id = 1");
      origin.probe();
    }
    long lostVersion = origin.read("listing:7:1:1").version();
    closeResource(origin);

    standby.runSql(
        "SELECT pg_promote()", CONFIRM_SQL, "UPDATE offer SET price = 11 WHERE product_id = 1");
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, standby)));

    assertThat(readFresh(origin, "listing:7:1:1")).contains("\"price\":11");
    assertThat(listListingInvalidations(origin.getLineage().translatePosition(shared)))
        .containsExactly("listing:7:1:1");
    assertThat(origin.read("listing:7:1:1").version()).isGreaterThan(lostVersion);
    assertThat(origin.read("listing:7:1:3").version()).isEqualTo(keptVersion);
  }

  @Test
  void appliesWritesFromWhileNoOriginRan() throws Exception {
    closeResource(origin);
    Sql.runStatements(connection, "UPDATE offer SET price = -price");

    origin = startPrimaryOrigin();

    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(5, 4);
  }

  private List<String> listListingInvalidations(LogPosition start) {
    return origin.listInvalidations(start).stream()
        .filter(key -> !key.startsWith("offer:"))
        .toList();
  }
}
