package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The function with which applications compute values while the cache is unavailable. */
class ReadValuesIT extends ListingFixture {
  private static final String APPEND_SQL =
      "SELECT history_id, position FROM fencecache.append_batch(0, 0)";
  private static final String TAG_VIEWS =
      """
      "tagged": {"table": "tag", "list": true, "key": ["name"], "order_by": ["product_id"],
                 "reference": {"page": {"view": "page", "on": ["product_id"]}}, "page_size": 1},
      "mood":   {"table": "tag", "list": true, "key": ["mood"], "order_by": ["product_id"], "columns": ["product_id"]},
      "moods":  {"table": "tag", "list": true, "key": ["mood", "product_id"], "columns": ["name"], "page_size": 1},
      "menu":   {"table": "seller", "list": true, "key": [], "order_by": ["id"], "columns": ["name"]}
      """;

  @Test
  void returnsTheSameBytesAsAnOrigin() throws SQLException {
    runSql(
        """
        CREATE TYPE mood AS ENUM ('calm', 'a:b');
        CREATE TABLE tag (
          name text, product_id bigint, mood mood, added_at timestamptz DEFAULT '2026-03-01 09:30Z',
          duration interval DEFAULT '1 day', weight float8 DEFAULT 0.1, PRIMARY KEY (name, product_id));
        INSERT INTO tag VALUES ('50%: it''s', 42, 'calm'), ('50%: it''s', 43, 'a:b'), ('new', 99, 'calm')
        """);
    installViews(String.join(",", CATALOG_VIEWS, LISTING_VIEW, TAG_VIEWS));
    installTable("tag");
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    List<String> keys =
        """
        page:42|page:43|page:99|page:042|page: 42|page:x|page:|page:99999999999999999999|slug:lamp|top:7|top:8|top:07
        listing:7:1:1|listing:7:1:3|listing:7:1:4|listing:7:1:5|listing:7:1:0|listing:7:1:01|listing:7:1:count
        listing:8:1:1|listing:07:1:1|listing:7:1|listing:7:1:1:1|listing:7:1:|listing:
        tagged:50%25%3A it's:1|tagged:50%25%3A it's:2|tagged:50%: it's:1|tagged:new:1|mood:calm|mood:a:b|mood:other
        menu:|menu:1|tag:new:99|tag:50%25%3A it's:42|tag:new|tag:new:99:1
        moods:calm:42:1|moods:a%3Ab:43:count|moods:other:42:1|moods:calm:042:1|moods:a:b:43:1|moods:calm:1|moods:1
        """
            .lines()
            .flatMap(line -> List.of(line.split("[|]", -1)).stream())
            .toList();
    Connection application = openSession();
    Sql.runStatements(application, "SET TimeZone = 'Asia/Tokyo'; SET extra_float_digits = -5");

    List<String> values = readValues(application, keys, 1);

    for (int index = 0; index < keys.size(); index++) {
      assertThat(values.get(index))
          .as(keys.get(index))
          .isEqualTo(readExpanded(origin, keys.get(index)));
    }
    assertThat(values.getFirst()).contains("Acme", "Sale");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE product SET seller_id = 2; DELETE FROM seller WHERE id = 1 | {"id":44,"title":"Rug","seller":{"name":"Bee"},"variants":[]}
          ALTER TABLE seller ALTER name TYPE text USING upper(name) | {"id":44,"title":"Rug","seller":{"name":"ACME"},"variants":[]}
          """)
  void readsAllPartsInOneSnapshotAfterTheirLocks(String change, String expectedValue)
      throws Exception {
    runSql("INSERT INTO seller VALUES (2, 'Bee')");
    installViews(CATALOG_VIEWS);
    changeOwnSchema("ALTER FUNCTION fencecache.read_values SET lock_timeout = 0");
    Connection writer = beginTransaction("LOCK seller;" + change);
    Connection application = openSession();
    var read = new FutureTask<>(() -> readValues(application, List.of("page:44"), 1));
    Thread.startVirtualThread(read);
    waitForBlockedSession();

    writer.commit();

    assertThat(read.get()).containsExactly(expectedValue);
  }

  @Test
  void refusesUnknownPrefixStandbyAndExcessReader() throws Exception {
    installTable("seller");
    installTable("variant");
    var installer = new Installer(connection);
    installer.runScript(installer.planUninstall(List.of("variant")));
    Connection standby = registerResource(startStandby().openConnection());
    Connection application = openSession();
    beginTransaction("SELECT fencecache.read_values('{}', 1)");

    assertThatThrownBy(() -> readValues(standby, List.of("seller:1"), 1))
        .hasMessageContaining("standby");
    assertThatThrownBy(() -> readValues(application, List.of("seller:1"), 1))
        .hasMessageContaining("max_reader_count=1");
    assertThatThrownBy(() -> readValues(application, List.of("variant:L-1"), 2))
        .hasMessageContaining("no table or view");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller:one | ALTER TABLE product DROP CONSTRAINT product_seller_id_fkey; ALTER TABLE seller ALTER id TYPE text | column=id
          page:42    | ALTER TABLE product DROP CONSTRAINT product_seller_id_fkey, ALTER seller_id TYPE numeric(9, 1) | column=seller_id
          page:42    | ALTER TABLE variant ENABLE ROW LEVEL SECURITY | row-level security
          slug:lamp  | ALTER TABLE seller DISABLE TRIGGER USER | lacks the trigger
          """)
  void refusesDefinitionThatNoLongerFitsItsTables(String key, String change, String problem)
      throws SQLException {
    installViews(CATALOG_VIEWS);
    runSql(change);

    assertThatThrownBy(() -> readValues(openSession(), List.of(key), 1))
        .hasMessageContaining(problem);
    assertThat(readValues(openSession(), List.of("label:0"), 1)).containsOnlyNulls();
  }

  @ParameterizedTest
  @CsvSource({"COPY fencecache.value_query", "COPY public.seller", "SELECT pg_catalog.setval"})
  void refusesDumpWhoseRestoreHasStopped(String nextStatement) throws Exception {
    installViews(CATALOG_VIEWS);
    String dump = server.runProgram("pg_dump", "--clean");
    Path file = server.getDirectory().resolve("partial.sql");
    Files.writeString(file, dump.substring(0, dump.indexOf("\n" + nextStatement)));
    restoreInOneTransaction("--file=" + file);

    assertThatThrownBy(() -> readValues(openSession(), List.of("seller:1"), 1))
        .hasMessageContaining("partly restored");
  }

  @Test
  void refusesPromotedServerUntilItIsConfirmed() throws Exception {
    installTable("seller");
    Connection promoted = registerResource(startStandby().openConnection());
    Sql.runStatements(promoted, "SELECT pg_promote()");

    assertThatThrownBy(() -> readValues(promoted, List.of("seller:1"), 1))
        .hasMessageContaining("not confirmed");
    Sql.runStatements(promoted, "SELECT fencecache.confirm_primary()");
    assertThat(readValues(promoted, List.of("seller:1"), 1)).singleElement().isNotNull();
  }

  @Test
  void refusesOnlyTokenBeyondTheForkOfPromotedServer() throws Exception {
    installTable("seller");
    FailoverMode.FENCED.store(connection);
    Row shared = Sql.queryRow(connection, APPEND_SQL);
    LocalServer standby = startStandby();
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    runSql("UPDATE seller SET name = 'lost'");
    Row lost = Sql.queryRow(connection, APPEND_SQL);
    Connection promoted = registerResource(standby.openConnection());

    // The second pass follows the promoted server's first round, which begins another history.
    for (int pass = 0; pass < 2; pass++) {
      requireTokenPosition(promoted, shared);
      assertThatThrownBy(() -> requireTokenPosition(promoted, lost))
          .hasMessageContaining("lost commits");
      standby.runSql("UPDATE seller SET name = 'new'", APPEND_SQL);
    }
  }

  private static void requireTokenPosition(Connection session, Row batch) throws SQLException {
    ByteBuffer token = ByteBuffer.allocate(21).put((byte) 1);
    token.putLong(batch.getLong("history_id")).putLong(batch.getLong("position"));
    Sql.runStatements(
        session,
        "SELECT fencecache.require_token_position(?)",
        Base64.getUrlEncoder().encodeToString(token.array()));
  }

  @Test
  void refusesReadOnlyDatabaseAndOldSnapshot() throws SQLException {
    installTable("seller");
    List<String> keys = List.of("seller:1");
    Connection readOnlySession = openSession();
    Sql.runStatements(readOnlySession, "SET default_transaction_read_only = on");
    Connection oldSnapshot = beginTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");

    assertThat(readValues(readOnlySession, keys, 1)).singleElement().isNotNull();
    assertThatThrownBy(() -> readValues(oldSnapshot, keys, 1))
        .hasMessageContaining("repeatable read");
    runSql("ALTER DATABASE postgres SET default_transaction_read_only = on");
    try {
      assertThatThrownBy(() -> readValues(openSession(), keys, 1))
          .hasMessageContaining("read-only");
    } finally {
      runSql("ALTER DATABASE postgres RESET default_transaction_read_only");
    }
  }

  @Test
  void needsTheCallersOwnPrivilegesAndDisturbsNoCachedKey() throws SQLException {
    runSql("CREATE ROLE app; GRANT USAGE ON SCHEMA public TO app; GRANT SELECT ON seller TO app");
    installViews(CATALOG_VIEWS);
    TestOrigin origin = startPrimaryOrigin();
    var start = origin.probe();
    runSql(
        """
        GRANT USAGE ON SCHEMA fencecache TO app;
        GRANT SELECT ON fencecache.value_query, fencecache.source_table TO app
        """);
    Connection application = openSession();
    Sql.runStatements(application, "SET ROLE app");

    assertThat(readValues(application, List.of("seller:1"), 1))
        .containsExactly("{\"name\":\"Acme\"}");
    assertThatThrownBy(() -> readValues(application, List.of("page:42"), 1))
        .hasMessageContaining("permission denied for table");
    assertThat(origin.listInvalidations(start)).isEmpty();
  }
}
