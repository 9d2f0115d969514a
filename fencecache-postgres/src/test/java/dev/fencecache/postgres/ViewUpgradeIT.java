package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Views of format 5. Three have the key of {@code offer} in reverse order, and an embed: {@code
 * crossed} and {@code matching} name its columns in the order of the primary key and of the key,
 * and {@code ambiguous} has other names. The listing {@code all} has every product.
 */
class ViewUpgradeIT extends PostgresFixture {
  private static final String OWN_ROWS = "{\"rows\":[{\"price\":19}]}";

  @BeforeEach
  void installOldViews() throws IOException, SQLException {
    installOldFormat(5);
    runSql(
        """
        CREATE TABLE offer (product_id integer, channel_id integer, PRIMARY KEY (product_id, channel_id));
        CREATE TABLE tier (product_id integer, channel_id integer, price integer, PRIMARY KEY (product_id, channel_id));
        CREATE TABLE note (a integer, b integer, price integer, PRIMARY KEY (a, b));
        INSERT INTO offer VALUES (1, 2), (2, 1); INSERT INTO tier VALUES (1, 2, 19), (2, 1, 999); INSERT INTO note TABLE tier
        """);
    new Installer(connection)
        .runScript(Files.readString(Path.of("src/test/resources/format-5-views.sql")));
    runSql("SELECT fencecache.append_batch(0, 0)");
  }

  @Test
  void pairsEmbedsAgainOnceAmbiguousOneIsDeclaredAsObject() throws SQLException {
    assertThatThrownBy(this::installTables)
        .hasMessageContainingAll("view=ambiguous: embed=rows: on=[a, b]", "as an object");
    assertThat(queryLong(connection, "SELECT format_version FROM fencecache.installation"))
        .isEqualTo(5);

    installUnambiguousView();

    assertEmbedsShowOwnRows("crossed", "matching", "ambiguous");
  }

  @Test
  void pairsEmbedsAgainOnceAmbiguousOneIsUninstalled() throws SQLException {
    var installer = new Installer(connection);
    installer.runScript(installer.planUninstall(List.of(), List.of("ambiguous")));

    assertEmbedsShowOwnRows("crossed", "matching");
  }

  @Test
  void refusesUninstallThatWouldUpgradeAmbiguousEmbed() {
    assertThatThrownBy(() -> new Installer(connection).planUninstall(List.of(), List.of("all")))
        .hasMessageContainingAll(
            "view=ambiguous",
            "{\"a\": \"channel_id\", \"b\": \"product_id\"} or {\"a\": \"product_id\", \"b\": \"channel_id\"}",
            "used the first");
  }

  @Test
  void removesEntryOfRowThatWasDeletedDuringRebuild() throws SQLException {
    runStepsUntilAwaited();
    changeOwnSchema("SELECT fencecache.request_rebuild('all:', 'pruning')");
    ListingFixture.runStep(connection, "all:", 1);
    runSql("DELETE FROM product WHERE id = 1");
    runStepsUntilAwaited();
    assertThat(countEntries()).isEqualTo(2);

    installUnambiguousView();

    TestOrigin origin = startPrimaryOrigin();
    TestOrigin.waitUntil(() -> origin.canProbe() && countListings("state = 'current'") == 1);
    assertThat(ListingFixture.readFresh(origin, "all:")).isEqualTo("[{\"id\":2}]");
  }

  private void installUnambiguousView() throws SQLException {
    String views =
        """
        {"views": {"ambiguous": {
          "table": "offer", "key": ["channel_id", "product_id"], "columns": [],
          "embed": {"rows": {"table": "note", "on": {"a": "product_id", "b": "channel_id"}, "columns": ["price"]}}}}}
        """;
    new Installer(connection).installViews(ViewFile.parseViews(views.getBytes(UTF_8)));
  }

  private void assertEmbedsShowOwnRows(String... viewNames) throws SQLException {
    TestOrigin origin = startPrimaryOrigin();
    for (String name : viewNames) {
      assertThat(ListingFixture.readFresh(origin, name + ":2:1")).as(name).isEqualTo(OWN_ROWS);
      assertThat(ListingFixture.readValues(connection, List.of(name + ":2:1"), 1))
          .containsExactly(OWN_ROWS);
    }
  }

  private void runStepsUntilAwaited() throws SQLException {
    while (countListings("fencecache.is_awaited(state)") == 0) {
      ListingFixture.runStep(connection, "all:", 10);
    }
  }

  private long countListings(String condition) {
    return queryLong(connection, "SELECT count(*) FROM fencecache.listing WHERE " + condition);
  }

  private long countEntries() throws SQLException {
    String table =
        Sql.queryRow(connection, "SELECT refresh_function FROM fencecache.listing")
            .getString("refresh_function");
    return queryLong(connection, "SELECT count(*) FROM fencecache." + table);
  }
}
