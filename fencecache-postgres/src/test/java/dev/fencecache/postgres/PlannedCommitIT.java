package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.CommitStatement.Result;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which writes a plan applies, and that an outdated plan or a race applies none. */
class PlannedCommitIT extends PostgresFixture {
  private TestOrigin origin;
  private PlannedCommit plannedCommit;
  private Connection session;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql("ALTER TABLE product ADD weight numeric(5, 1)");
    installTable("product");
    origin = startPrimaryOrigin();
    plannedCommit = new PlannedCommit(origin.getClock());
    session = openSession();
  }

  @Test
  void appliesUpdateInsertAndDeleteWithVersionsThatReadsReturn() throws SQLException {
    for (String key : List.of("product:1", "product:3")) {
      Result result = tryApply(createWrite(key, "{\"price\":7}"));
      assertThat(result.versions()).containsExactly(origin.read(key).version());
      assertThat(origin.readText(key)).contains("\"price\":7");

      assertThat(tryApply(createWrite(key, null, result.versions()[0])).hasSameValues()).isTrue();
      assertThat(origin.readText(key)).isNull();
    }
  }

  /** The driver closes a connection that has such a DateStyle between two round trips. */
  @Test
  void appliesWritesUnderRoleDateStyleInOneRoundTrip() throws SQLException {
    registerResource(() -> runSql("ALTER ROLE postgres RESET DateStyle"));
    runSql("ALTER ROLE postgres SET DateStyle = 'German'");

    for (int count = 0; count < 3; count++) {
      assertThat(tryApply(createWrite("product:1", "{\"price\":7}"))).isNotNull();
      assertThat(tryApply(createWrite("product:1", null))).isNotNull();
      assertThat(tryApply(createWrite("product:1", null))).isNull();
    }
  }

  @Test
  void leavesEveryOtherOutcomeToGeneralStatement() throws SQLException {
    var superseded =
        new TransactionRequest(origin.drawPermit(), List.of(createWrite("product:1", null)));
    TransactionRequest repeated = createTransaction(createWrite("product:1", "{\"price\":7}"));
    long version = tryApply(repeated).versions()[0];
    long deletedVersion = tryApply(createWrite("product:2", null)).versions()[0];

    assertThat(tryApply(repeated)).isNull();
    assertThat(tryApply(createWrite("product:1", "{\"price\":8}", version - 1))).isNull();
    assertThat(tryApply(createWrite("product:1", "{\"price\":8}", 0))).isNull();
    assertThat(tryApply(createWrite("product:1", null, 0))).isNull();
    assertThat(tryApply(createWrite("product:2", "{\"price\":8}", deletedVersion))).isNull();
    assertThat(tryApply(createWrite("product:2", null))).isNull();
    assertThatThrownBy(() -> tryApply(superseded)).isInstanceOf(SQLException.class);
    assertThat(origin.read("product:1").version()).isEqualTo(version);
    assertThat(origin.readText("product:2")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE product ALTER weight TYPE numeric(7, 3)",
        "CREATE RULE notify_update AS ON UPDATE TO product DO ALSO NOTIFY updates",
        "CREATE TRIGGER audit AFTER INSERT ON product EXECUTE FUNCTION do_nothing()"
      })
  void rollsBackWriteOfOutdatedPlan(String migration) throws SQLException {
    runSql(
        "CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
    assertThat(tryApply(createWrite("product:1", "{\"weight\":1}"))).isNotNull();
    runSql(migration);
    origin.probe();

    assertThatThrownBy(() -> tryApply(createWrite("product:1", "{\"weight\":2.125}")))
        .isInstanceOf(SQLException.class);

    Sql.runStatements(session, "ROLLBACK");
    assertThat(queryLong(connection, "SELECT weight FROM product WHERE id = 1")).isEqualTo(1);
  }

  @Test
  void rollsBackWriteWhosePlanNamesReplacedType() throws SQLException {
    runSql("CREATE DOMAIN amount AS numeric(10, 2); ALTER TABLE product ADD fee amount");
    origin.probe();
    assertThat(tryApply(createWrite("product:1", "{\"fee\":2}"))).isNotNull();
    runSql("ALTER DOMAIN amount RENAME TO old_amount; CREATE DOMAIN amount AS numeric(10, 0)");
    origin.probe();

    assertThatThrownBy(() -> tryApply(createWrite("product:1", "{\"fee\":9.49}")))
        .isInstanceOf(SQLException.class);

    Sql.runStatements(session, "ROLLBACK");
    origin.commit(createWrite("product:1", "{\"fee\":9.49}"));
    assertThat(origin.readText("product:1")).contains("\"fee\":9.49");
  }

  /** Without array_nulls, the statement also names the type beneath the column's domain. */
  @Test
  void rollsBackWriteWhosePlanNamesReplacedBaseType() throws SQLException {
    runSql(
        """
        CREATE TYPE charge AS (amount numeric(10, 2));
        CREATE DOMAIN fee AS charge;
        ALTER TABLE product ADD fee fee
        """);
    Sql.runStatements(session, "SET array_nulls = off");
    origin.probe();
    assertThat(tryApply(createWrite("product:1", "{\"fee\":{\"amount\":2}}"))).isNotNull();
    runSql(
        """
        ALTER TYPE charge RENAME TO old_charge;
        CREATE TYPE charge AS (amount numeric(10, 0));
        CREATE CAST (charge AS old_charge) WITH INOUT
        """);
    origin.probe();
    Write write = createWrite("product:1", "{\"fee\":{\"amount\":9.49}}");

    assertThatThrownBy(() -> tryApply(write)).isInstanceOf(SQLException.class);

    Sql.runStatements(session, "ROLLBACK");
    assertThat(tryApply(write)).isNotNull();
    assertThat(origin.readText("product:1")).contains("9.49");
  }

  @Test
  void doesNotReportSameValueIfOnlyTriggerChangedRow() throws SQLException {
    runSql(
        """
        CREATE TABLE note (id integer PRIMARY KEY, body bytea NOT NULL);
        INSERT INTO note VALUES (1, 'ABC');
        CREATE FUNCTION lower_body() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN UPDATE note SET body = 'abc' WHERE body <> 'abc'; RETURN NULL; END$$;
        CREATE TRIGGER lower_body AFTER UPDATE ON note FOR EACH ROW EXECUTE FUNCTION lower_body()
        """);
    new Installer(connection).installTables(new TableOptions("note", List.of(), "body", null));
    origin.probe();

    assertThat(tryApply(createWrite("note:1", "ABC")).hasSameValues()).isFalse();
    assertThat(origin.readText("note:1")).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rollsBackWriteWhoseRowChangedWhileItWaited(boolean hasPermit) throws Exception {
    long version = hasPermit ? Write.ANY_VERSION : origin.read("product:1").version();
    Write write = createWrite("product:1", "{\"price\":7}", version);
    TransactionRequest transaction =
        hasPermit
            ? new TransactionRequest(origin.drawPermit(), List.of(write))
            : createTransaction(write);
    Connection lockHolder = beginTransaction("UPDATE product SET price = 12 WHERE id = 1");
    var attempt = new FutureTask<>(() -> tryApply(transaction));
    Thread.startVirtualThread(attempt);
    waitForBlockedSession();

    lockHolder.commit();

    assertThat(attempt).failsWithin(Duration.ofMinutes(1));
    assertThat(queryLong(connection, "SELECT price FROM product WHERE id = 1")).isEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsMigrationThatEndsBetweenHarmlessCommits(boolean isOpenAtFirstRound) throws Exception {
    runSql("CREATE TABLE seller (id integer PRIMARY KEY)");
    installTable("seller");
    origin.probe();
    closeResource(origin);
    Connection migration = beginTransaction(isOpenAtFirstRound ? "TRUNCATE seller" : "SELECT");
    String firstId = tryApply(createWrite("product:1", "{\"price\":1}")).harmlessId();
    assertThat(appendBatch(firstId).getStrings("changed_prefixes")).isEmpty();
    if (!isOpenAtFirstRound) {
      Sql.runStatements(migration, "TRUNCATE seller");
    }
    migration.commit();

    String secondId = tryApply(createWrite("product:1", "{\"price\":2}")).harmlessId();

    assertThat(appendBatch(firstId + "," + secondId).getStrings("changed_prefixes"))
        .containsExactly("seller:");
  }

  private Row appendBatch(String harmlessIds) throws SQLException {
    return Sql.queryRow(
        session,
        Sql.wrapInTransaction(
            """
            SELECT appended.changed_prefixes
              FROM (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head,
                   fencecache.append_batch(head.history_id, head.position, 0, ?::xid8[]) appended
            """),
        "{" + harmlessIds + "}");
  }

  private Result tryApply(Write write) throws SQLException {
    return tryApply(createTransaction(write));
  }

  private Result tryApply(TransactionRequest transaction) throws SQLException {
    return plannedCommit.tryApplyTransaction(
        session,
        TableCatalog.load(session),
        new Request(transaction, Long.MAX_VALUE, null),
        0,
        Duration.ofMinutes(1));
  }
}
