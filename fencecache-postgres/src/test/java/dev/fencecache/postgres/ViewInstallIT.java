package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.DefinitionCheck;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.postgres.schema.ViewFile;
import dev.fencecache.postgres.schema.ViewSuggester;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The installation, check, suggestion and removal of views. */
class ViewInstallIT extends ViewFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          does not exist          | "table": "absent"
          view=v:                 | "table": "a b"
          no column=cost          | "table": "product", "columns": ["cost"]
          no column=rank down     | "table": "product", "list": true, "order_by": ["rank down"]
          ordering operator       | "table": "product", "list": true, "order_by": ["details"]
          type=numeric            | "table": "variant", "key": ["price"]
          CREATE UNIQUE INDEX     | "table": "variant", "key": ["product_id"]
          ("category_id", "id")   | "table": "product", "key": ["category_id"], "list": true
          CREATE INDEX            | "table": "product", "key": ["category_id"], "list": true, "where": {"is_active": false}
          invalid input syntax    | "table": "product", "where": {"rank": "high"}
          value=today             | "table": "event", "where": {"day": "today"}
          public.event_old has no | "table": "event", "key": ["day"], "list": true
          type=regclass           | "table": "event", "columns": ["source"]
          field=title occurs      | "table": "product", "embed": {"title": {"table": "variant", "on": ["product_id"]}}
          needs the primary key   | "table": "product", "key": ["slug"], "embed": {"e": {"table": "variant", "on": ["sku"]}}
          of the form <text>      | "table": "product", "embed": {"e": {"table": "variant", "on": ["sku"]}}
          embed=e: table=public.variant | "table": "price_label", "embed": {"e": {"table": "variant", "on": ["label_id"]}}
          needs view=other        | "table": "product", "reference": {"r": {"view": "other", "on": ["id"]}}
          of the form <text>      | "table": "product", "reference": {"r": {"view": "v", "on": ["slug"]}}
          v -> v form a cycle     | "table": "product", "reference": {"r": {"view": "v", "on": ["rank"]}}
          """)
  void namesCauseOfRefusedView(String expectedCause, String fields) throws SQLException {
    runSql(
        """
        CREATE TABLE event (id integer PRIMARY KEY, day date, source regclass) PARTITION BY RANGE (id);
        CREATE TABLE event_new PARTITION OF event DEFAULT; CREATE INDEX ON event_new (day);
        CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (0) TO (10)
        """);

    assertThatThrownBy(() -> installViews("\"v\": {" + fields + "}"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedCause);
    assertThat(TableCatalog.load(connection).isInstalled()).isFalse();
  }

  @Test
  void acceptsKeyThatIsUniqueAmongFilteredRows() throws SQLException {
    runSql(
        """
        ALTER TABLE product ADD deleted_at timestamptz;
        UPDATE product SET title = 'Desk', deleted_at = now() WHERE id <> 43;
        CREATE UNIQUE INDEX ON product (title) WHERE deleted_at IS NULL AND title IS NOT NULL
        """);
    installViews(
        """
        "title": {"table": "product", "key": ["title"], "columns": ["id"], "where": {"deleted_at": null}}
        """);
    TestOrigin origin = startPrimaryOrigin();

    assertThat(origin.readText("title:Desk")).isEqualTo("{\"id\":43}");
    runSql("UPDATE product SET deleted_at = now()");
    assertThat(origin.readText("title:Desk")).isNull();
  }

  @Test
  void invalidatesOnlyViewsThatInstallChanges() throws SQLException {
    installViews(CATALOG_VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    long version = origin.read("top:7").version();

    installViews(CATALOG_VIEWS);
    installTables();
    assertThat(origin.listInvalidations(start)).isEmpty();
    installViews(CATALOG_VIEWS.replace("\"limit\": 2", "\"limit\": 1"));
    assertThat(origin.listInvalidations(start)).containsExactly("top:*");
    installViews("\"row\": {\"table\": \"product\"}");

    assertThat(origin.listInvalidations(start)).containsExactly("top:*", "row:*");
    assertThat(origin.readText("top:7")).isEqualTo("[{\"id\":43}]");
    assertThat(origin.read("top:7").version()).isGreaterThan(version);
  }

  @Test
  void refusesScriptThatWasPlannedBeforeAnotherInstall() throws SQLException {
    installTable("variant");
    var installer = new Installer(openSession());
    String script = installer.planInstall(List.of(TableOptions.of("product")));

    installViews(CATALOG_VIEWS);

    assertThatThrownBy(() -> installer.runScript(script))
        .hasMessageContaining("run the command again");
  }

  @Test
  void waitsForWriterThatLocksTablesInOppositeOrder() throws Exception {
    Connection writer = beginTransaction("UPDATE variant SET price = 1");
    var installer = new Installer(openSession());
    var installation =
        new FutureTask<Void>(
            () -> {
              installer.installTables(TableOptions.of("product"), TableOptions.of("variant"));
              return null;
            });
    Thread.ofPlatform().start(installation);
    waitForBlockedSession();

    Sql.runStatements(writer, "UPDATE product SET title = 'New'");
    writer.commit();

    installation.get();
    assertThat(startPrimaryOrigin().readText("product:42")).contains("New");
  }

  @Test
  void uninstallsOnlyUnreferencedViews() throws SQLException {
    installViews(CATALOG_VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    var installer = new Installer(connection);

    assertThatThrownBy(() -> installer.planUninstall(List.of(), List.of("page")))
        .hasMessageContainingAll("view=slug", "needs view=page");
    installer.runScript(installer.planUninstall(List.of(), List.of("page", "slug")));
    runSql("DELETE FROM product WHERE id = 42");

    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder("page:*", "slug:*", "top:7");
    assertThatThrownBy(() -> origin.read("page:43")).hasMessageContaining("INVALID_REQUEST");
    installer.runScript(installer.planUninstall(List.of(), List.of("top", "seller", "label")));
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_trigger WHERE NOT tgisinternal"))
        .isZero();
  }

  @Test
  void reportsDroppedIndexAndUnsortedList() throws SQLException {
    installViews(CATALOG_VIEWS);
    assertThat(checkDefinitions().confirmations()).hasSize(5);
    assertThat(checkDefinitions().warnings()).isEmpty();

    runSql(
        "DROP INDEX variant_product_id_idx, product_category_id_rank_idx; CREATE INDEX ON product (category_id)");

    assertThat(checkDefinitions().errors())
        .singleElement()
        .asString()
        .contains("view=page", "CREATE INDEX");
    assertThat(checkDefinitions().warnings())
        .singleElement()
        .asString()
        .contains("view=top", "\"rank\" DESC");
  }

  @Test
  void suggestsFileThatInstalls() throws SQLException {
    installTable("seller");

    var suggestion =
        ViewSuggester.suggestViews(
            connection,
            "product",
            Map.of(
                "product",
                List.of("*"),
                "public.seller",
                List.of("*"),
                "variant",
                List.of("*"),
                "price_label",
                List.of("*")));
    new Installer(connection).installViews(ViewFile.parseViews(suggestion.json().getBytes(UTF_8)));

    assertThat(readExpanded(startPrimaryOrigin(), "product_by_slug:lamp"))
        .contains(
            "\"title\":\"Lamp\"", "\"name\":\"Acme\"", "\"sku\":\"L-2\"", "\"label\":\"Sale\"");
    assertThat(suggestion.notes())
        .singleElement()
        .asString()
        .contains("product_by_seller_id", "CREATE INDEX");
  }

  @Test
  void suggestsOnlyIncludedTablesAndColumns() throws SQLException {
    runSql("CREATE TABLE basket (id integer PRIMARY KEY)");

    var suggestion =
        ViewSuggester.suggestViews(
            connection,
            "product",
            Map.of("product", List.of("title"), "seller", List.of("name"), "basket", List.of("*")));
    new Installer(connection).installViews(ViewFile.parseViews(suggestion.json().getBytes(UTF_8)));

    assertThat(suggestion.json()).doesNotContain("iban", "variant", "slug", "basket");
    assertThat(readExpanded(startPrimaryOrigin(), "product_page:42"))
        .contains("Lamp", "Acme")
        .doesNotContain("secret", "L-1");
    assertThat(String.join("\n", suggestion.notes()))
        .contains("columns iban of table=seller", "--include 'variant=", "table=basket, since no");
  }

  @Test
  void suggestsOnlyThePrimaryKeyByDefault() throws SQLException {
    assertThat(ViewSuggester.suggestViews(connection, "product", Map.of()).json())
        .isEqualToIgnoringWhitespace(
            "{\"views\": {\"product_page\": {\"table\": \"product\", \"columns\": [\"id\"]}}}");
    assertThatThrownBy(
            () ->
                ViewSuggester.suggestViews(connection, "product", Map.of("seller", List.of("nam"))))
        .hasMessageContaining("table=seller has no column=nam");
  }

  private DefinitionCheck.Report checkDefinitions() throws SQLException {
    return DefinitionCheck.checkDefinitions(connection, TableCatalog.load(connection), List.of());
  }
}
