package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.KeyScanner;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database with unusual extensions, operators, casts and settings. */
class ExtensionIT extends ViewFixture {
  private static final String SEARCH_PATH = "shadow, public, pg_catalog";
  private static final List<String> SETTINGS =
      List.of(
          "search_path = " + SEARCH_PATH,
          "standard_conforming_strings = off",
          "backslash_quote = off",
          "array_nulls = off",
          "transform_null_equals = on",
          "quote_all_identifiers = on",
          "row_security = off",
          "bytea_output = escape",
          "IntervalStyle = sql_standard",
          "plpgsql.variable_conflict = use_variable",
          "plpgsql.extra_errors = 'all'");

  /** Affects the sessions that start later. {@code connection} keeps its settings. */
  private void configureDatabase() throws IOException, SQLException {
    new Installer(connection)
        .runScript(Files.readString(Path.of("src/test/resources/unusual-objects.sql")));
    for (String setting : SETTINGS) {
      runSql("ALTER ROLE CURRENT_USER SET " + setting);
    }
  }

  @AfterEach
  void resetDatabase() throws SQLException {
    runSql(
        """
        ALTER ROLE CURRENT_USER RESET ALL;
        DROP SCHEMA IF EXISTS shadow CASCADE;
        DROP EVENT TRIGGER IF EXISTS log_ddl;
        DELETE FROM pg_cast WHERE oid >= 16384 AND castsource < 16384 AND casttarget < 16384
        """);
  }

  @Test
  void runsWholeLifeCycle() throws IOException, SQLException {
    configureDatabase();
    runSql(
        """
        CREATE TYPE size AS (width integer, unit citext);
        CREATE TABLE event (
          day date, code varchar, attributes hstore, sizes size[], numbers integer[], document jsonb,
          PRIMARY KEY (day, code))
        """);
    Connection session = openSession();
    var installer = new Installer(session);
    installer.installTables(TableOptions.of("product"), TableOptions.of("event"));
    installer.installViews(
        ViewFile.parseViews(("{\"views\": {" + CATALOG_VIEWS + "}}").getBytes(UTF_8)));
    TestOrigin origin = startOriginWithFrequentCleanup();
    long version = origin.read("page:42").version();

    Sql.runStatements(session, "UPDATE product SET title = 'Sofa'; INSERT INTO product VALUES (1)");
    origin.probe();
    assertThat(origin.read("page:42").version()).isGreaterThan(version);
    assertThat(readExpanded(origin, "slug:lamp")).contains("Sofa", "Acme", "Sale");
    assertThat(origin.readText("top:7")).contains("43");

    String fields =
        """
        "attributes":{"a": "b\\\\"},"sizes":[{"width":1,"unit":"cm"},null],"numbers":[1,null],"document":{"a": 1}\
        """;
    for (int count = 0; count < 2; count++) {
      origin.commit(createWrite("event:2030-01-02:a", "{" + fields + "}"));
      assertThat(origin.readText("event:2030-01-02:a")).contains(fields);
    }
    // Unordered writes, and ordered ones that are enough for a generated block.
    for (String keyFormat : List.of("event:2030-01-02:%d", "product:%d")) {
      List<String> keys = IntStream.range(100, 200).mapToObj(keyFormat::formatted).toList();
      origin.commit(keys.stream().map(key -> createWrite(key, "{}")).toArray(Write[]::new));
      origin.commit(keys.stream().map(key -> createWrite(key, "{}")).toArray(Write[]::new));
      origin.commit(
          keys.stream()
              .map(key -> new Write(Key.of(key), null, Write.ANY_VERSION))
              .toArray(Write[]::new));
      assertThat(origin.readText(keys.getLast())).isNull();
    }
    Write write = createWrite("product:42", "{\"rank\":1}", origin.read("product:42").version());
    assertThat(origin.runCommit(origin.drawPermit(), write)).isEqualTo("OK");
    assertThat(origin.runCommit(origin.drawPermit(), write)).isEqualTo("CONFLICT");
    // The cleanup has truncated the log and collected the deleted rows' versions.
    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection,
                    """
                    (SELECT count(*) FROM fencecache.outbox WHERE key = 'product:199')
                    + (SELECT count(*) FROM fencecache.write_summary WHERE key = 'product:199')
                    """)
                == 0);

    Sql.runStatements(session, "ALTER TABLE product ADD note text; " + CONFIRM_SQL);
    TestOrigin.waitUntil(() -> origin.readText("product:42").contains("note"));
    var url = new JdbcUrl(server.getUrl());
    assertThat(DeploymentCheck.checkDeployment(url, List.of(), List.of()).toString())
        .contains("is recorded")
        .doesNotContain("ERROR");
    try (var writer =
        new BulkWriter(
            createGuard(List.of(createInstance(PRIMARY_ID, server))), Duration.ofSeconds(30))) {
      assertThat(writer.findColumns(Key.of("product:1"))).containsKey("note");
      assertThat(writer.addWrites(List.of(createWrite("product:2", "{}")))).isNull();
      assertThat(writer.addWrites(List.of(createWrite("product:2", "{\"seller_id\":9}"))))
          .isNotNull();
      writer.commit();
    }
    assertThat(
            KeyScanner.createScanners(session, List.of("product"), List.of())
                .getFirst()
                .fetchNextPage())
        .contains("product:42");

    installer.runScript(
        installer.planUninstall(
            List.of("product", "event"), List.of("seller", "label", "page", "slug", "top")));
    assertThat(queryLong(connection, "count(to_regnamespace('fencecache'))")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void upgradesOldFormat(int formatVersion) throws IOException, SQLException {
    runSql(
        """
        DROP TABLE product CASCADE;
        CREATE TABLE product (id integer PRIMARY KEY, price integer, stock integer);
        INSERT INTO product VALUES (1, 10, 5)
        """);
    installOldFormat(formatVersion);
    configureDatabase();

    new Installer(openSession()).installTables();

    TestOrigin origin = startPrimaryOrigin();
    origin.commit(createWrite("product:1", "{\"price\":11}"));
    assertThat(origin.readText("product:1")).contains("11");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void givesRoleSettingsToTriggersAndDefaults(int writeCount) throws IOException, SQLException {
    runSql(
        """
        CREATE FUNCTION list_settings() RETURNS text LANGUAGE sql AS $$
          SELECT pg_catalog.concat_ws(';', pg_catalog.current_setting('search_path'),
            pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('array_nulls'))$$;
        CREATE TABLE audit (settings text);
        CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (list_settings()); RETURN NEW; END';
        ALTER TABLE product ALTER title SET DEFAULT list_settings();
        CREATE TRIGGER immediate BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION add_audit();
        CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION add_audit()
        """);
    installTable("product");
    configureDatabase();
    TestOrigin origin = startPrimaryOrigin();

    origin.commit(
        IntStream.range(100, 100 + writeCount)
            .mapToObj(id -> createWrite("product:" + id, "{}"))
            .toArray(Write[]::new));

    String expected = SEARCH_PATH + ";on;off";
    assertThat(origin.readText("product:100")).contains(expected);
    assertThat(Sql.queryRows(connection, "TABLE audit"))
        .extracting(row -> row.getString("settings"))
        .hasSize(2 * writeCount)
        .containsOnly(expected);
  }

  @Test
  void givesRoleSearchPathToEventTriggers() throws SQLException {
    runSql(
        """
        CREATE TABLE ddl_log (tag text);
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO ddl_log VALUES (TG_TAG); END';
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()
        """);

    installTable("product");

    assertThat(queryLong(connection, "SELECT count(*) FROM ddl_log")).isPositive();
  }
}
