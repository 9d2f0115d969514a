package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.ViewFile;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The installation, check, repair and removal of listings. */
class ListingInstallIT extends ListingFixture {
  private static final String PAGE_OF_CARDS =
      """
      "cards": {"table": "product", "list": true, "key": [], "columns": ["id"], "page_size": 9,
                "reference": {"card": {"view": "card", "on": ["id"]}}}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          views.v.join.j.on is missing          | "join": {"j": {"table": "offer"}}
          views.v.join.a.b must be named        | "join": {"a.b": {"table": "offer", "on": ["product_id"]}}
          join=j: table=absent does not exist   | "join": {"j": {"table": "absent", "on": ["id"]}}
          join=j: table=offer has no column=id  | "join": {"j": {"table": "offer", "on": ["id"]}}
          join=j: table=product has no column=k.id | "join": {"j": {"table": "offer", "on": {"product_id": "k.id"}}}
          join=j: on=[product_id] of the form   | "join": {"j": {"table": "offer", "on": {"product_id": "slug"}}}
          where: table=offer has no column=cost | "join": {"j": {"table": "offer", "on": ["product_id"]}}, "where": {"j.cost": 1}
          field=id occurs twice                 | "join": {"j": {"table": "seller", "on": {"id": "seller_id"}}}, "columns": ["id", "j.id"]
          views.v.where.rank.like is an unknown | "where": {"rank": {"like": 1}}
          views.v.where.rank.in must be an      | "where": {"rank": {"in": []}}
          views.v.where.rank.< must be free of  | "where": {"rank": {"<": null}}
          views.v.where.rank must be a constant | "where": {"rank": {"or_null": true}}
          column=title of type=text             | "where": {"title": {"<": "m"}}
          column=rank of type=integer           | "where": {"rank": {"<": "now"}}
          views.v.max_pages must be used with   | "max_pages": 2
          views.v.limit must be left out        | "page_size": 2, "limit": 2
          views.v.page_size must be at most     | "page_size": 501
          order_by: column=details has type=json | "page_size": 2, "order_by": ["details"]
          views.v.aggregate.a must be an object | "aggregate": {"a": {"table": "review", "on": ["product_id"]}}
          aggregate=a: avg cannot take column=is_approved | "aggregate": {"a": {"table": "review", "on": ["product_id"], "avg": ["is_approved"]}}
          order_by: aggregate=a has no field=sum | "aggregate": {"a": {"table": "review", "on": ["product_id"], "count": true}}, "order_by": ["a.sum"]
          embed=e cannot compare with "now"     | "embed": {"e": {"table": "offer", "on": ["product_id"], "where": {"ends_at": {">": "now"}}}}
          ancestors=a: on=[slug] of the form    | "ancestors": {"a": {"on": ["slug"]}}
          views.v.distinct must be used with    | "distinct": true
          distinct: table=offer has no column=x | "join": {"j": {"table": "offer", "on": ["product_id"]}}, "distinct": {"on": ["j.x"]}
          views.v.where.or must be an array of  | "where": {"or": [{"rank": 1}]}
          views.v.where.or[1] must be an object | "where": {"or": [{"rank": 1}, {}]}
          has "ancestors", so on must map its   | "join": {"j": {"table": "offer", "on": ["product_id"], "ancestors": {"on": ["stock"]}}}
          reference=r needs "page"              | "reference": {"r": {"view": "listing", "on": ["id", "rank"], "page": 5}}
          """)
  void namesFieldOfRefusedView(String expectedCause, String fields) throws SQLException {
    String view = "\"v\": {\"table\": \"product\", \"list\": true, " + fields + "}";

    assertThatThrownBy(() -> installViews(view + "," + LISTING_VIEW))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedCause);
    assertThat(TableCatalog.load(connection).isInstalled()).isFalse();
  }

  @Test
  void printsAllMissingIndexesAtOnce() throws SQLException {
    runSql(
        """
        ALTER TABLE product_category DROP CONSTRAINT product_category_pkey;
        ALTER TABLE offer DROP CONSTRAINT offer_pkey; DROP INDEX review_product_id_idx
        """);
    String views =
        LISTING_VIEW
            + """
            , "card": {"table": "product", "aggregate": {"r": {"table": "review", "on": ["product_id"], "count": true}}}
            """;

    String message = catchThrowable(() -> installViews(views)).getMessage();

    assertThat(message).contains("view=listing: join=offer", "view=card: aggregate=r");
    for (String statement : message.substring(message.indexOf("CREATE INDEX")).split(";", -1)) {
      runSql(statement);
    }
    installViews(views);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          exceeds value_bytes       | "columns": ["id"]
          exceeds key_count=1000    | "reference": {"r": {"view": "row", "on": ["id"]}}
          key_count=1001            | "reference": {"r": {"view": "row", "on": ["id"]}}, "limit": 1000
          join=r has no unique      | "join": {"r": {"table": "review", "on": ["product_id"]}}, "limit": 9
          """)
  void warnsOfViewThatGrowthWouldBreak(String expectedWarning, String fields) throws SQLException {
    String file =
        """
        {"views": {"row": {"table": "product"}, "v": {"table": "product", "list": true, "key": [], %s}, %s}}
        """
            .formatted(fields, LISTING_VIEW);
    var installer = new Installer(connection);

    installer.installViews(ViewFile.parseViews(file.getBytes(UTF_8)));

    assertThat(installer.getWarnings())
        .singleElement()
        .asString()
        .contains("view=v", expectedWarning);
    assertThat(checkDefinitions().warnings()).isEqualTo(installer.getWarnings());
    assertThat(checkDefinitions().errors()).isEmpty();
  }

  @Test
  void addsChangesAndRemovesListingWithoutInvalidatingAnother() throws SQLException {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    LogPosition start = origin.probe();
    String other = LISTING_VIEW.replace("\"listing\"", "\"other\"");

    installViews(LISTING_VIEW + "," + other);
    installViews(other.replace("[\"offer.price\"]", "[\"offer.price desc\"]"));
    installTables();
    awaitListings(origin);
    assertThat(readProductIds(origin, "other:7:1:1")).containsExactly(5, 4);
    var installer = new Installer(connection);
    installer.runScript(installer.planUninstall(List.of(), List.of("other")));

    assertThat(origin.listInvalidations(start)).containsOnly("other:*");
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.listing_summary")).isOne();
    installer.runScript(installer.planUninstall(List.of(), List.of("listing")));
    assertThat(TableCatalog.load(connection).isInstalled()).isFalse();
  }

  @Test
  void invalidatesReferrerWhoseTargetBecomesOrCeasesToBeListing() throws SQLException {
    String plainView = "\"card\": {\"table\": \"product\", \"columns\": [\"id\"]}";
    String listing =
        """
        "card": {"table": "product", "columns": ["id"], "join": {"s": {"table": "seller", "on": {"id": "seller_id"}}}}
        """;
    String referrer =
        """
        "feature": {"table": "product", "columns": ["id"], "reference": {"card": {"view": "card", "on": ["id"]}}}
        """;
    runSql("CREATE INDEX ON product (seller_id)");
    installViews(plainView + "," + referrer);
    TestOrigin origin = startPrimaryOrigin();

    for (String target : List.of(listing, plainView)) {
      LogPosition start = origin.probe();
      Answer cached = origin.read("feature:1");

      installViews(target);

      awaitListings(origin);
      Answer current = origin.read("feature:1");
      assertThat(ViewTemplate.decode(current.value()).hasFlag(ViewTemplate.REFERS_TO_LISTING))
          .isEqualTo(target.equals(listing));
      assertThat(origin.listInvalidations(start))
          .as("referrer with an outdated flag")
          .contains("feature:*");
      assertThat(current.version()).isGreaterThan(cached.version());
    }
    LogPosition start = origin.probe();
    installViews(plainView.replace("id", "title"));
    assertThat(origin.listInvalidations(start)).containsOnly("card:*");
  }

  @Test
  void recordsSkippedStateOfAbsentKeyOnlyInReferencedListing() throws SQLException {
    String card =
        """
        "card": {"table": "product", "columns": ["id"], "join": {"o": {"table": "offer", "on": {"product_id": "id"}}}}
        """;
    String skippedState =
        "INSERT INTO offer VALUES (42, 1, 5); DELETE FROM offer WHERE product_id = 42";
    installViews(card);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    LogPosition start = origin.probe();
    runSql(skippedState);
    assertThat(origin.listInvalidations(start)).isEmpty();

    installViews(PAGE_OF_CARDS);
    awaitListings(origin);
    start = origin.probe();
    runSql(skippedState);

    assertThat(origin.listInvalidations(start)).as("skipped state").containsOnly("card:42");
    assertThat(origin.read("card:42").validFrom()).isGreaterThan(start.position());
    assertThat(ViewTemplate.decode(origin.read("cards:1").value()))
        .matches(template -> template.hasFlag(ViewTemplate.TARGETS_RECORD_ABSENCE));
  }

  @Test
  void claimsNoRecordedAbsenceUnlessTargetHasKeyOfItsRoot() throws SQLException {
    String card =
        """
        "card": {"table": "product", "key": ["rank"], "columns": ["id"],
                 "join": {"o": {"table": "offer", "on": {"product_id": "id"}}}},
        """;

    installViews(card + PAGE_OF_CARDS);

    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(ViewTemplate.decode(origin.read("cards:1").value()))
        .matches(template -> template.hasFlag(ViewTemplate.REFERS_TO_LISTING))
        .matches(template -> !template.hasFlag(ViewTemplate.TARGETS_RECORD_ABSENCE));
  }

  @Test
  void repairsDroppedEntryTable() throws SQLException {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);

    runSql(
        """
        DO $$ BEGIN EXECUTE 'DROP TABLE fencecache.' || (SELECT refresh_function FROM fencecache.listing); END $$;
        DELETE FROM offer WHERE product_id = 1
        """);
    assertThat(readFailure(origin, "listing:7:1:1")).contains("NOT_SERVED");
    installTables();

    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void runsJoinUntilInstallAfterChangeOfCollation() throws SQLException {
    runSql(
        "ALTER TABLE product ALTER title TYPE text COLLATE \"C\"; UPDATE product SET title = 'a' WHERE id = 5");
    installViews(LISTING_VIEW.replace("[\"offer.price\"]", "[\"product.title\"]"));
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(1, 2);

    runSql("ALTER TABLE product ALTER title TYPE text COLLATE \"en-x-icu\"");
    String query = "SELECT count(*) FROM fencecache.listing WHERE problem ~ 'another collation'";
    TestOrigin.waitUntil(() -> queryLong(connection, query) == 1);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(5, 1);
    installTables();

    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(5, 1);
  }

  @Test
  void maintainsListingWhoseIndexFunctionNeedsSearchPath() throws SQLException {
    runSql(
        """
        CREATE FUNCTION negate(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT -$1';
        CREATE FUNCTION get_rank(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT negate($1)';
        CREATE INDEX ON offer (get_rank(price))
        """);
    connection = openSession();
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    LogPosition start = origin.probe();

    runSql("ANALYZE offer; UPDATE offer SET price = 1 WHERE product_id = 2");

    assertThat(origin.listInvalidations(start)).containsExactly("listing:7:1:1");
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 1);
  }

  @Test
  void boundsChangesWhileNoOriginRuns() throws SQLException {
    installViews(LISTING_VIEW);
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint RETURN 0;
        UPDATE fencecache.history SET checkpoint_at = now() - interval '1 hour'
        """);
    runSql("DELETE FROM offer WHERE product_id = 1");

    runSql("SELECT fencecache.trim_outbox()");

    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.listing_change")).isZero();
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void restoresListingFromDump() throws Exception {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    closeResource(origin);
    runSql("DELETE FROM offer WHERE product_id = 1");
    String fileOption = "--file=" + server.getDirectory().resolve("listing.sql");
    server.runProgram("pg_dump", fileOption);
    runSql("DROP SCHEMA fencecache, public CASCADE; CREATE SCHEMA public");

    restoreInOneTransaction(fileOption);

    origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 3);
  }

  private DefinitionCheck.Report checkDefinitions() throws SQLException {
    return DefinitionCheck.checkDefinitions(connection, TableCatalog.load(connection), List.of());
  }
}
