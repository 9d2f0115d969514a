package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that other programs make to the schema {@code fencecache}. */
class OwnSchemaIT extends ViewFixture {
  private static final String REPLACE_RECORDER =
      "CREATE OR REPLACE FUNCTION RECORDER() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
  private static final String DISCARDING_RULE =
      "CREATE RULE discard AS ON INSERT TO fencecache.outbox DO INSTEAD NOTHING";
  private static final String DISCARDING_TRIGGER =
      "CREATE TRIGGER discard BEFORE INSERT ON fencecache.outbox FOR EACH ROW EXECUTE FUNCTION discard()";
  private static final String UPDATE = "UPDATE product SET title = 'Chair' WHERE id = 42";

  private TestOrigin origin;
  private LogPosition start;
  private long rowVersion;
  private long viewVersion;

  @BeforeEach
  void installAndWrite() throws SQLException {
    installTable("product");
    installViews("\"row\": {\"table\": \"product\"}");
    origin = startPrimaryOrigin();
    for (int index = 0; index < 50; index++) {
      runSql("UPDATE product SET rank = rank + 1");
    }
    start = origin.probe();
    rowVersion = origin.read("product:42").version();
    viewVersion = origin.read("row:42").version();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE fencecache.key_lock",
        "UPDATE fencecache.outbox SET write_number = 1",
        "TRUNCATE fencecache.write_summary",
        "SET session_replication_role = replica; DELETE FROM fencecache.outbox",
        "TRUNCATE fencecache.bulk_write",
        "SELECT setval('fencecache.write_number', 2)",
        "ALTER SEQUENCE fencecache.write_number RESTART",
        "BEGIN; " + DISCARDING_RULE + "; DROP RULE discard ON fencecache.outbox; COMMIT",
        "ALTER TABLE fencecache.write_summary ALTER write_count TYPE bigint USING 0",
        "ALTER FUNCTION RECORDER SECURITY INVOKER; ALTER FUNCTION RECORDER SECURITY DEFINER"
      })
  void startsUnrelatedHistoryAfterChange(String statements) throws SQLException {
    changeSchema(statements);

    assertUnrelatedHistory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REPLACE_RECORDER,
        "DROP FUNCTION fencecache.evaluate_keys",
        "ALTER TABLE fencecache.outbox DISABLE TRIGGER ALL",
        "ALTER TABLE fencecache.write_summary SET UNLOGGED",
        "ALTER SEQUENCE fencecache.write_number CACHE 10"
      })
  void refusesReadsUntilDefinitionIsRepaired(String statement) throws SQLException {
    changeSchema(statement);
    runSql(UPDATE);
    TestOrigin.waitUntil(origin::canProbe);

    assertThatThrownBy(() -> origin.read("product:42"))
        .hasMessageContainingAll("NOT_SERVED", "schema fencecache");
    installTables();

    assertUnrelatedHistory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "rule discard | " + DISCARDING_RULE + " | DROP RULE discard ON fencecache.outbox",
        "trigger discard"
            + " | CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';"
            + " CREATE TRIGGER discard BEFORE INSERT ON fencecache.outbox FOR EACH ROW EXECUTE FUNCTION discard()"
            + " | DROP FUNCTION discard CASCADE",
        "inheritance | CREATE TABLE child () INHERITS (fencecache.write_summary) | DROP TABLE child",
        "inheritance | CREATE TABLE parent (); ALTER TABLE fencecache.outbox INHERIT parent"
            + " | ALTER TABLE fencecache.outbox NO INHERIT parent; DROP TABLE parent",
        "one_row | CREATE UNIQUE INDEX one_row ON fencecache.outbox (key) WHERE key = 'row:0'"
            + " | DROP INDEX fencecache.one_row"
      })
  void refusesReadsAndInstallUntilForeignObjectIsRemoved(
      String expectedName, String creation, String removal) throws SQLException {
    runSql(creation);
    TestOrigin.waitUntil(origin::canProbe);

    assertThatThrownBy(() -> origin.read("product:42"))
        .hasMessageContainingAll("NOT_SERVED", "schema fencecache");
    assertThatThrownBy(this::installTables).hasMessageContainingAll(expectedName, "remove them");
    runSql("ROLLBACK");
    runSql(removal);

    assertUnrelatedHistory();
  }

  /** After an earlier rule, the object leaves no trace in the catalog. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        DISCARDING_RULE + " | DROP RULE discard ON fencecache.outbox",
        DISCARDING_TRIGGER + " | DROP TRIGGER discard ON fencecache.outbox",
        "CREATE TRIGGER misname BEFORE INSERT ON fencecache.outbox FOR EACH ROW EXECUTE FUNCTION misname()"
            + " | DROP TRIGGER misname ON fencecache.outbox"
      })
  void invalidatesWriteBesideObjectThatNoRoundSees(String creation, String removal)
      throws Exception {
    prepareUnseenObject();

    // The writer has its plans, and waits for the object's lock.
    Connection creator = beginTransaction(creation);
    var writer = new FutureTask<>(() -> Sql.runStatements(connection, UPDATE));
    Thread.startVirtualThread(writer);
    TestOrigin.waitUntil(
        () -> queryLong(creator, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
    creator.commit();
    writer.get();
    runSql(removal);

    origin = startPrimaryOrigin();
    assertThat(origin.listInvalidations(start)).contains("product:*", "row:*");
    LogPosition head = origin.probe();
    runSql("DELETE FROM product WHERE id = 43");
    assertThat(origin.listInvalidations(head)).containsExactlyInAnyOrder("product:43", "row:43");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "ISOLATION LEVEL REPEATABLE READ | " + DISCARDING_RULE + " | RULE",
        "ISOLATION LEVEL REPEATABLE READ | " + DISCARDING_TRIGGER + " | TRIGGER",
        "ISOLATION LEVEL REPEATABLE READ; SET LOCAL session_replication_role = replica | "
            + DISCARDING_TRIGGER
            + "; ALTER TABLE fencecache.outbox ENABLE ALWAYS TRIGGER discard | TRIGGER",
        "ISOLATION LEVEL SERIALIZABLE | CREATE TRIGGER discard BEFORE INSERT ON fencecache.outbox FOR EACH ROW"
            + " WHEN (NEW.key LIKE '%:42') EXECUTE FUNCTION discard() | TRIGGER"
      })
  void invalidatesWriteBesideObjectThatIsNewerThanItsSnapshot(
      String mode, String creation, String objectKind) throws Exception {
    prepareUnseenObject();

    Connection writer = beginTransaction("SET TRANSACTION " + mode + "; TABLE product");
    runSql(creation);
    Sql.runStatements(writer, UPDATE);
    writer.commit();
    runSql("DROP " + objectKind + " discard ON fencecache.outbox");

    assertThat(startPrimaryOrigin().listInvalidations(start))
        .as("write with an older snapshot")
        .contains("product:*", "row:*");
  }

  @Test
  void recordsKeysOfSerializableWritersWithoutConflict() throws SQLException {
    // An insert reads nothing by itself.
    String insert = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO product VALUES (%d)";
    Connection first = beginTransaction(insert.formatted(1));
    Connection second = beginTransaction(insert.formatted(2));

    first.commit();
    second.commit();

    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder("product:1", "product:2", "row:1", "row:2");
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.snapshot_parent")).isZero();
  }

  @Test
  void answersNoProbeWhileRuleDiscardsBatches() throws SQLException {
    runSql(DISCARDING_RULE.replace("outbox", "batch") + ";" + UPDATE);

    assertThat(origin.canProbe()).isFalse();
    runSql("DROP RULE discard ON fencecache.batch");

    assertUnrelatedHistory();
  }

  @Test
  void recordsOnlyFirstRowOfTransactionBesideForeignObject() throws SQLException {
    runSql("CREATE RULE discard AS ON INSERT TO fencecache.listing_change DO INSTEAD NOTHING");

    Connection writer = beginTransaction("UPDATE product SET title = 'Chair'");

    String query =
        "SELECT count(*) FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id() AND NOT is_view";
    assertThat(queryLong(writer, query)).isEqualTo(1);
  }

  @Test
  void refusesWriteThatNoTableCanRecord() throws SQLException {
    runSql(
        "CREATE RULE discard AS ON INSERT TO fencecache.listing_change DO INSTEAD NOTHING;"
            + "CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';"
            + DISCARDING_TRIGGER.replace("outbox", "bulk_write"));

    assertThatThrownBy(() -> runSql(UPDATE)).hasMessageContaining("trigger discard");
  }

  @Test
  void detectsChangeThatIsRepairedWhileNoOriginRuns() throws Exception {
    closeResource(origin);
    changeSchema(REPLACE_RECORDER);
    runSql(UPDATE);

    installTable("seller");
    origin = startPrimaryOrigin();

    assertUnrelatedHistory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fencecache.cached_table SET version_offset = 0",
        "DELETE FROM fencecache.source_table",
        "TRUNCATE fencecache.history",
        "TRUNCATE fencecache.request"
      })
  void refusesChangeThatNewHistoryCannotMakeUpFor(String statement) {
    assertThatThrownBy(() -> runSql(statement)).hasMessageContaining("only fencecache may");
  }

  @Test
  void keepsHistoryAcrossMaintenanceAndInstall() throws Exception {
    closeResource(origin);
    runSql("GRANT SELECT ON ALL TABLES IN SCHEMA fencecache TO PUBLIC");
    runSql("VACUUM (FULL, FREEZE) pg_proc, pg_trigger, pg_sequence, fencecache.write_summary");
    runSql("REINDEX SCHEMA CONCURRENTLY fencecache");
    installViews("\"title\": {\"table\": \"product\", \"columns\": [\"title\"]}");

    origin = startPrimaryOrigin();

    assertThat(origin.probe().historyId()).isEqualTo(start.historyId());
    // The GRANT has rewritten the pg_class row of reserved_row.
    assertThat(origin.listInvalidations(start))
        .containsExactlyInAnyOrder("title:*", "__fencecache:*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"VACUUM FULL", "GRANT EXECUTE ON FUNCTION fencecache.read_values TO pg_monitor"})
  void keepsHistoryAcrossStatementThatLosesNoRecord(String statement) throws Exception {
    closeResource(origin);

    runSql(statement);

    assertThat(startPrimaryOrigin().probe().historyId()).isEqualTo(start.historyId());
  }

  /** Sets {@code relhasrules}, and stops the origin. */
  private void prepareUnseenObject() throws Exception {
    runSql(
        """
        ALTER TABLE fencecache.outbox SET (autovacuum_enabled = off);
        CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE FUNCTION misname() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.key := NEW.key || 0; RETURN NEW; END'
        """);
    runSql(DISCARDING_RULE + "; DROP RULE discard ON fencecache.outbox");
    TestOrigin.waitUntil(origin::canProbe);
    runSql("UPDATE product SET rank = 0");
    start = origin.probe();
    closeResource(origin);
  }

  private void changeSchema(String statements) throws SQLException {
    String recorder =
        Sql.queryRow(
                connection,
                "SELECT trigger_function FROM fencecache.source_table WHERE table_name = 'product'")
            .getString("trigger_function");
    runSql(statements.replace("RECORDER", "fencecache." + recorder));
  }

  private void assertUnrelatedHistory() throws SQLException {
    TestOrigin.waitUntil(origin::canProbe);
    LogPosition head = origin.probe();
    assertThat(origin.getLineage().containsPosition(start)).isFalse();
    assertThat(origin.read("product:42").version()).isGreaterThan(rowVersion);
    assertThat(origin.read("row:42").version()).isGreaterThan(viewVersion);
    runSql("DELETE FROM product WHERE id = 43");
    assertThat(origin.listInvalidations(head)).containsExactlyInAnyOrder("product:43", "row:43");
  }
}
