package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Writes and migrations that other programs make. */
class PlainSqlIT extends PostgresFixture {
  private TestOrigin origin;
  private LogPosition start;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        CREATE TYPE color AS ENUM ('red');
        CREATE TABLE part (id bigint PRIMARY KEY, colors color[]) PARTITION BY RANGE (id);
        CREATE TABLE part_low PARTITION OF part FOR VALUES FROM (0) TO (10);
        CREATE TABLE part_high PARTITION OF part FOR VALUES FROM (10) TO (20);
        INSERT INTO part VALUES (1, '{red}');
        CREATE TABLE part_spare (LIKE part INCLUDING ALL);
        INSERT INTO part_spare VALUES (21)
        """);
    installTables(TableOptions.of("product"), TableOptions.of("part"));
    origin = startPrimaryOrigin();
    start = origin.probe();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          product:3           | INSERT INTO product VALUES (3, 30)
          product:1           | INSERT INTO product VALUES (1) ON CONFLICT (id) DO UPDATE SET price = 1
          product:1           | MERGE INTO product USING (SELECT 1) s ON id = 1 WHEN MATCHED THEN DELETE
          product:1 product:7 | UPDATE product SET id = 7 WHERE id = 1
          part:1 part:11      | UPDATE part SET id = 11
          part:1              | DELETE FROM part_low
          product:2           | SET session_replication_role = replica; DELETE FROM product WHERE id = 2
          ``                  | BEGIN; DELETE FROM product; ROLLBACK
          part:1              | BEGIN; SAVEPOINT s; DELETE FROM product; ROLLBACK TO s; DELETE FROM part; COMMIT
          product:*           | TRUNCATE product
          part:*              | TRUNCATE part_low
          part:*              | ALTER TABLE part ATTACH PARTITION part_spare DEFAULT
          part:*              | ALTER TABLE part DETACH PARTITION part_low
          part:*              | DROP TABLE part_low
          product:*           | ALTER TABLE product ALTER price TYPE integer USING price * 2
          product:*           | ALTER TABLE product ADD title text DEFAULT 'new'
          product:*           | ALTER TABLE product RENAME price TO cost
          product:*           | ALTER TABLE product DROP price, ADD price integer
          part:*              | ALTER TYPE color RENAME VALUE 'red' TO 'crimson'
          ``                  | ALTER TYPE color ADD VALUE 'blue' BEFORE 'red'
          ``                  | CREATE TABLE part_new PARTITION OF part DEFAULT
          part:*              | ALTER TABLE part_low RENAME TO part_first
          ``                  | SELECT fencecache.trust_catalog(); ALTER TABLE part_low RENAME TO part_first
          ``                  | ALTER TABLE product ALTER price SET DEFAULT 1, ALTER price SET NOT NULL
          ``                  | GRANT SELECT (price) ON product TO PUBLIC
          ``                  | VACUUM (FREEZE, ANALYZE)
          ``                  | CREATE INDEX ON product (price)
          """)
  void invalidatesWhatStatementChanges(String expectedKeys, String statement) throws SQLException {
    runSql(statement);

    assertThat(String.join(" ", origin.listInvalidations(start))).isEqualTo(expectedKeys);
    assertThat(origin.read("part:1").validThrough()).isGreaterThanOrEqualTo(start.position());
  }

  /** The trigger function runs with its owner's rights and the writer's search path. */
  @Test
  void ignoresObjectsThatShadowBuiltInsOnWritersSearchPath() throws SQLException {
    installTable("product", "price");
    new Installer(connection)
        .installViews(
            ViewFile.parseViews(
                "{\"views\": {\"row\": {\"table\": \"product\"}}}".getBytes(UTF_8)));
    runSql(
        """
        CREATE DOMAIN public.text AS pg_catalog.text CHECK (false);
        DO $$
        DECLARE
          f record;
        BEGIN
          FOR f IN
            SELECT * FROM pg_proc p LEFT JOIN pg_operator o ON o.oprcode = p.oid AND o.oprkind = 'b'
             WHERE proargtypes::oid[] <@ '{text,int4,int8,bool,xid8,regclass,record}'::regtype[]::oid[]
               AND prorettype = ANY ('{text,int4,int8,bool,xid8}'::regtype[])
               AND pronamespace = 'pg_catalog'::regnamespace
          LOOP
            EXECUTE format('CREATE OR REPLACE FUNCTION public.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L',
                           f.proname, oidvectortypes(f.proargtypes), f.prorettype::regtype,
                           'BEGIN RAISE insufficient_privilege; END');
            IF f.oprname IS NOT NULL THEN
              EXECUTE format('CREATE OPERATOR public.%s (FUNCTION = public.%I, LEFTARG = %s, RIGHTARG = %s)',
                             f.oprname, f.proname, f.oprleft::regtype, f.oprright::regtype);
            END IF;
          END LOOP;
        END $$
        """);
    LogPosition installed = origin.probe();

    server.runSql(
        "SET search_path = public, pg_catalog",
        "UPDATE product SET id = pg_catalog.int4pl(id, 10)");

    assertThat(origin.listInvalidations(installed))
        .containsExactlyInAnyOrder(
            "product:1",
            "product:11",
            "product:2",
            "product:12",
            "row:1",
            "row:11",
            "row:2",
            "row:12");
    server.runSql(
        "SET search_path = public, pg_catalog",
        "SET fencecache.has_bulk_write = 'on'; INSERT INTO product VALUES (20)");
    assertThat(origin.listInvalidations(installed)).endsWith("product:20", "row:20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          color_range      | [red,red]
          color_multirange | {[red,red]}
          color_range[]    | {"[red,red]"}
          palette          | ("[red,red]")
          """)
  void invalidatesRowAfterRenameOfNestedEnumLabel(String type, String value) throws SQLException {
    runSql(
        """
        CREATE TYPE color_range AS RANGE (subtype = color); CREATE DOMAIN span AS color_range;
        CREATE TYPE palette AS (colors span); ALTER TABLE product ADD colors %s DEFAULT '%s'
        """
            .formatted(type, value));
    long version = origin.read("product:1").version();
    LogPosition added = origin.probe();

    runSql("ALTER TYPE color RENAME VALUE 'red' TO 'crimson'");

    assertThat(origin.listInvalidations(added)).contains("product:*");
    assertThat(origin.readText("product:1")).contains("crimson");
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"regclass", "regrole[]", "aclitem", "owned", "shade"})
  void refusesTypeWhoseTextChangesWithoutWrite(String type) throws SQLException {
    runSql(
        """
        CREATE TYPE owned AS (owner regrole); CREATE TYPE shade AS ENUM ();
        CREATE FUNCTION print(shade) RETURNS json RETURN to_json(now());
        CREATE CAST (shade AS json) WITH FUNCTION print;
        ALTER TABLE product ADD extra %s
        """
            .formatted(type));

    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("column=extra");
    assertThatThrownBy(() -> installTable("product"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("column=extra", "without a write");
    installTable("product", "price");
    assertThat(origin.readText("product:1")).contains("10");
  }

  @Test
  void recordsCopy() throws SQLException, IOException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY product FROM STDIN CSV", new StringReader("3,30,1\n4,,1\n"));

    assertThat(origin.listInvalidations(start)).containsExactly("product:3", "product:4");
    assertThat(origin.readText("product:4")).isEqualTo("{\"id\":4,\"price\":null,\"stock\":1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM product", "TRUNCATE product"})
  void raisesVersionAcrossRemovalAndInsert(String removal) throws SQLException {
    runSql("UPDATE product SET price = 11");
    long oldVersion = origin.read("product:1").version();

    runSql(removal);
    assertThat(origin.read("product:1").version()).isEqualTo(Answer.NO_VERSION);
    runSql("INSERT INTO product VALUES (1, 12)");

    assertThat(origin.read("product:1").version()).isGreaterThan(oldVersion);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE product DISABLE TRIGGER ALL",
        "ALTER TABLE product ENABLE TRIGGER ALL",
        "DROP TRIGGER fencecache_record_write ON product",
        "ALTER TABLE product RENAME TO old; CREATE TABLE product (LIKE old INCLUDING ALL); INSERT INTO product TABLE old"
      })
  void refusesOnlyTableWithoutTriggerUntilItIsRepaired(String damage) throws SQLException {
    long oldVersion = origin.read("product:1").version();

    runSql(damage + "; UPDATE product SET price = 99");

    assertThatThrownBy(() -> origin.read("product:1"))
        .hasMessageContainingAll("NOT_SERVED", "trigger");
    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:1", null)))
        .hasMessageContainingAll("UNAVAILABLE", "trigger");
    assertThat(origin.listInvalidations(start))
        .contains("product:*")
        .allMatch(key -> key.startsWith("product:"));
    assertThat(origin.readText("part:1")).contains("red");

    installTable("product");

    assertThat(origin.readText("product:1")).contains("99");
    assertThat(origin.read("product:1").version()).isGreaterThan(oldVersion);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR DELETE ON product FOR EACH ROW",
        "INSERT OR DELETE OR UPDATE OF stock ON product FOR EACH ROW",
        "INSERT OR DELETE OR UPDATE ON product FOR EACH ROW WHEN (current_user = 'shop')"
      })
  void refusesReadsWhileTriggerSkipsSomeWrites(String events) throws SQLException {
    String function =
        Sql.queryRow(
                connection,
                "SELECT tgfoid::regproc::text AS name FROM pg_trigger WHERE tgrelid = 'product'::regclass AND tgname = 'fencecache_record_write'")
            .getString("name");

    runSql(
        """
        CREATE OR REPLACE TRIGGER fencecache_record_write AFTER %s EXECUTE FUNCTION %s();
        ALTER TABLE product ENABLE ALWAYS TRIGGER fencecache_record_write
        """
            .formatted(events, function));

    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("lacks the trigger");
    installTable("product");
    LogPosition repaired = origin.probe();
    runSql("UPDATE product SET price = 11 WHERE id = 1");
    assertThat(origin.listInvalidations(repaired)).containsExactly("product:1");
  }

  @Test
  void detectsWriteWhileTriggerWasBrieflyDisabled() throws SQLException {
    Answer before = origin.read("product:1");

    runSql(
        """
        ALTER TABLE product DISABLE TRIGGER ALL; UPDATE product SET price = 99;
        ALTER TABLE product ENABLE ALWAYS TRIGGER fencecache_record_write
        """);
    Answer after = origin.read("product:1");

    assertThat(after.version()).isGreaterThan(before.version());
    assertThat(after.validFrom()).isGreaterThan(before.validThrough());
    assertThat(origin.listInvalidations(start)).containsExactly("product:*");
  }

  @Test
  void stopsServingTableThatGainsRowLevelSecurity() throws SQLException {
    runSql("ALTER TABLE product ENABLE ROW LEVEL SECURITY");

    assertThatThrownBy(() -> origin.read("product:1"))
        .hasMessageContainingAll("NOT_SERVED", "row-level security");
  }

  @Test
  void findsRowAfterWaitingForTableRewrite() throws SQLException {
    Connection migration = beginTransaction("ALTER TABLE product ALTER price TYPE bigint USING 77");
    CompletableFuture<Answer> read = origin.startRead("product:1");
    waitForBlockedSession();

    migration.commit();

    assertThat(read.join().value()).asString(UTF_8).contains("77");
  }

  @Test
  void keepsOpenSessionsWritingAcrossMigrations() throws SQLException {
    installTable("product", "price");
    runSql("UPDATE product SET price = 1");

    runSql("ALTER TABLE product ALTER id TYPE bigint, ALTER price TYPE numeric");
    LogPosition retyped = origin.probe();
    runSql(
        "UPDATE product SET stock = 0; UPDATE product SET price = 1.0 WHERE id = 1; DELETE FROM product WHERE id = 2; INSERT INTO product VALUES (3)");
    assertThat(origin.listInvalidations(retyped))
        .containsExactly("product:1", "product:2", "product:3");

    runSql("ALTER TABLE product RENAME price TO cost; UPDATE product SET cost = 2");
    assertThatThrownBy(() -> origin.read("product:1"))
        .hasMessageContainingAll("NOT_SERVED", "column=price");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOpenSessionWritingAfterColumnTypeIsDropped(boolean isSwapped) throws SQLException {
    installTable("part", "colors");
    runSql("UPDATE part SET colors = '{}'");
    String table = isSwapped ? "old_part" : "part";
    if (isSwapped) {
      runSql("ALTER TABLE part RENAME TO old_part; CREATE TABLE part (LIKE old_part)");
      runSql("UPDATE old_part SET colors = '{red}'");
    }

    runSql("ALTER TABLE " + table + " ALTER colors TYPE text[]; DROP TYPE color CASCADE");
    LogPosition retyped = origin.probe();
    runSql("UPDATE " + table + " SET colors = '{blue}'");

    assertThat(origin.listInvalidations(retyped)).containsExactly("part:1");
  }

  @Test
  void invalidatesEachTableOfMigrationAtItsOwnPosition() throws SQLException {
    runSql("TRUNCATE product, part; INSERT INTO product VALUES (1)");

    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder("product:*", "part:*", "product:1");
    assertThat(origin.readOutbox(start).records())
        .filteredOn(record -> record.key().getSlot() == 0)
        .extracting(OutboxRecord::position)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void writesNoBatchWhileIdle() {
    assertThat(origin.probe()).isEqualTo(start);
  }
}
