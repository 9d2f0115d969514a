package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.CommitStatement.Outcome;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No write under a permit reverts a later edit. */
class PermitIT extends PostgresFixture {
  private static final Write SELLER_WRITE = createWrite("seller:1", "{}");

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    origin = startPrimaryOrigin();
  }

  @Test
  void appliesPermitsInOrderOfTheirDrawsAndEachOnce() {
    List<Permit> permits = origin.drawPermits(3);
    var first = new TransactionRequest(permits.get(0), List.of(createPriceWrite(1, 11)));
    Receipt receipt = origin.startCommit(first).join();

    assertThat(origin.runCommit(permits.get(2), createPriceWrite(1, 13))).isEqualTo("OK");

    assertThat(origin.runCommit(permits.get(1), createPriceWrite(2, 22), createPriceWrite(1, 12)))
        .isEqualTo("SUPERSEDED");
    assertThat(origin.startCommit(first).join().versions()).isEqualTo(receipt.versions());
    assertThat(origin.runCommit(permits.get(0), createPriceWrite(2, 22)))
        .isEqualTo("INVALID_REQUEST");
    assertThat(origin.runCommit(permits.get(1), createPriceWrite(2, 22)))
        .isEqualTo("INVALID_REQUEST");
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(13 + 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "CREATE UNIQUE INDEX ON product (price)"})
  void ordersPermitsWithinOneGroup(String schemaChange) throws SQLException {
    runSql(schemaChange);
    List<Permit> permits = origin.drawPermits(4);

    var commits =
        origin.startCommits(
            IntStream.of(0, 2, 1, 3)
                .mapToObj(
                    index ->
                        new TransactionRequest(
                            permits.get(index), List.of(createPriceWrite(1, index))))
                .toList());

    assertThat(commits)
        .extracting(TestOrigin::getOutcome)
        .containsExactly("OK", "OK", "SUPERSEDED", "OK");
    assertThat(IntStream.of(0, 1, 3).mapToObj(index -> commits.get(index).join().versions()[0]))
        .doesNotHaveDuplicates()
        .isSorted()
        .endsWith(origin.read("product:1").version());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE product SET price = 5 | SUPERSEDED",
        "DELETE FROM product | SUPERSEDED",
        "UPDATE product SET id = -id | SUPERSEDED",
        "TRUNCATE product | EXPIRED",
        "ALTER TABLE product ALTER price TYPE bigint USING 5 | EXPIRED",
        "SELECT fencecache.record_bulk_write('{product:}') | EXPIRED"
      })
  void refusesPermitThatPrecedesSql(String statement, String expectedOutcome) throws SQLException {
    Permit permit = origin.drawPermit();

    runSql(statement);

    assertThat(origin.runCommit(permit, createPriceWrite(1, 77))).isEqualTo(expectedOutcome);
    assertThat(queryLong(connection, "SELECT count(*) FROM product WHERE price = 77")).isZero();
    runSql(statement);
    assertThat(origin.runCommit(origin.drawPermit(), createPriceWrite(1, 77))).isEqualTo("OK");
  }

  @ParameterizedTest
  @CsvSource({"product:1, {}", "product:3,"})
  void recordsEditThatChangesNothing(String key, String value) {
    List<Permit> permits = origin.drawPermits(2);

    assertThat(origin.runCommit(permits.get(1), createWrite(key, value))).isEqualTo("OK");

    assertThat(origin.runCommit(permits.get(0), createWrite(key, "{\"price\":1}")))
        .isEqualTo("SUPERSEDED");
  }

  @Test
  void keepsEditNumberInSummary() throws SQLException {
    List<Permit> permits = origin.drawPermits(3);
    assertThat(origin.runCommit(permits.get(1), createWrite("product:1", null))).isEqualTo("OK");

    changeOwnSchema(
        """
        SELECT fencecache.lock_log();
        UPDATE fencecache.history SET checkpoint_position = (SELECT max(position) FROM fencecache.batch);
        SELECT fencecache.truncate_log(1000), fencecache.collect_versions('product:', 1000)
        """);

    assertThat(origin.runCommit(permits.get(0), createPriceWrite(1, 1))).isEqualTo("SUPERSEDED");
    assertThat(origin.runCommit(permits.get(2), createPriceWrite(1, 2))).isEqualTo("OK");
  }

  @Test
  void givesPermitNumberToRowThatTriggerRewrites() throws SQLException {
    runSql(
        """
        CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE product SET stock = stock + 1 WHERE id = NEW.id; RETURN NULL; END';
        CREATE TRIGGER count_edit AFTER UPDATE OF price ON product FOR EACH ROW EXECUTE FUNCTION count_edit()
        """);

    for (Permit permit : origin.drawPermits(2)) {
      var transaction = new TransactionRequest(permit, List.of(createPriceWrite(1, 11)));
      assertThat(origin.startCommit(transaction).join().versions())
          .containsExactly(origin.read("product:1").version());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOT DEFERRABLE", "INITIALLY DEFERRED"})
  void givesPermitNumberToOtherRowThatTriggerWrites(String timing) throws SQLException {
    runSql(
        """
        CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE product SET stock = stock + 1 WHERE id = 2; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER count_edit AFTER UPDATE ON product %s
          FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION count_edit()
        """
            .formatted(timing));
    List<Permit> permits = origin.drawPermits(3);

    assertThat(origin.runCommit(permits.get(1), createPriceWrite(1, 11))).isEqualTo("OK");

    assertThat(origin.runCommit(permits.get(0), createPriceWrite(2, 21))).isEqualTo("SUPERSEDED");
    assertThat(origin.runCommit(permits.get(2), createPriceWrite(2, 22))).isEqualTo("OK");
  }

  @Test
  void givesCascadeTheEditNumberOfItsOwnTransactionInGroup() throws SQLException {
    runSql(
        """
        ALTER TABLE product ADD parent_id integer REFERENCES product ON DELETE CASCADE;
        INSERT INTO product (id, parent_id) VALUES (3, 1), (4, 2)
        """);
    List<Permit> permits = origin.drawPermits(3);

    var commits =
        origin.startCommits(
            List.of(
                new TransactionRequest(permits.get(0), List.of(createWrite("product:1", null))),
                createTransaction(createWrite("product:2", null))));

    assertThat(commits).extracting(TestOrigin::getOutcome).containsExactly("OK", "OK");
    assertThat(origin.runCommit(permits.get(1), createPriceWrite(3, 30))).isEqualTo("OK");
    assertThat(origin.runCommit(permits.get(2), createPriceWrite(4, 40))).isEqualTo("SUPERSEDED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "NOT DEFERRABLE | UPDATE product SET price = 1 WHERE id = 2",
        "INITIALLY DEFERRED | UPDATE product SET price = 1 WHERE id = 2",
        "NOT DEFERRABLE | DELETE FROM product WHERE id = 2"
      })
  void refusesPermitWhoseTriggerWritesRowWithLaterEdit(String timing, String statement)
      throws SQLException {
    createSellerTrigger(timing, statement);
    var delayed = new TransactionRequest(origin.drawPermit(), List.of(SELLER_WRITE));
    runSql("UPDATE product SET price = 22 WHERE id = 2");

    assertThat(origin.startCommit(delayed).handle((_, failure) -> failure).join())
        .hasMessageContainingAll("SUPERSEDED", "triggers or cascades");
    assertThat(queryLong(connection, "SELECT price FROM product WHERE id = 2")).isEqualTo(22);
    assertThat(origin.runCommit(origin.drawPermit(), SELLER_WRITE)).isEqualTo("OK");
    runSql("DROP TRIGGER write_product ON seller");
    assertThat(origin.startCommit(delayed).handle((_, failure) -> failure).join())
        .hasMessageContainingAll("SUPERSEDED", "triggers or cascades");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TRUNCATE product | UPDATE product SET price = 22 | SUPERSEDED",
        "DELETE FROM product | ALTER TABLE product ALTER price TYPE bigint USING 22 | EXPIRED"
      })
  void refusesPermitIfItsTriggerOrTheLaterEditHasNoOutboxRows(
      String statement, String laterEdit, String expectedOutcome) throws SQLException {
    createSellerTrigger("NOT DEFERRABLE", statement);
    Permit permit = origin.drawPermit();
    runSql(laterEdit);

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo(expectedOutcome);
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(44);
    assertThat(origin.runCommit(origin.drawPermit(), SELLER_WRITE)).isEqualTo("OK");
  }

  /**
   * No origin runs, so no round sees the migration. A temporary table is a change of the catalog.
   */
  @ParameterizedTest
  @CsvSource({
    "TRUNCATE product, EXPIRED",
    "ALTER TABLE product ALTER stock TYPE bigint USING 0, UNAVAILABLE",
    "CREATE TEMP TABLE scratch () ON COMMIT DROP; DELETE FROM product, EXPIRED"
  })
  void refusesPermitWhoseTriggerHidesLaterMigration(String statement, String expectedOutcome)
      throws Exception {
    createSellerTrigger("NOT DEFERRABLE", statement);
    Permit permit = origin.drawPermit();
    closeResource(origin);
    Connection migration = beginTransaction("ALTER TABLE product ALTER stock TYPE int8 USING 22");
    Connection session = openSession();
    var delayed = new TransactionRequest(permit, List.of(SELLER_WRITE));
    var attempt = new FutureTask<>(() -> applyTransaction(session, delayed));
    Thread.startVirtualThread(attempt);
    waitForBlockedSession();

    migration.commit();

    assertThat(attempt).failsWithin(Duration.ofMinutes(1));
    Sql.runStatements(session, "ROLLBACK");
    origin = startPrimaryOrigin();
    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo(expectedOutcome);
    assertThat(queryLong(connection, "SELECT sum(stock) FROM product")).isEqualTo(44);
  }

  @Test
  void refusesCascadeThatFollowsLaterEditInItsGroup() throws SQLException {
    runSql(
        """
        ALTER TABLE product ADD parent_id integer REFERENCES product ON DELETE CASCADE,
                            ADD sibling_id integer REFERENCES product ON DELETE SET NULL;
        INSERT INTO product (id, parent_id, sibling_id) VALUES (3, 1, 2)
        """);
    List<Permit> permits = origin.drawPermits(2);

    Connection session = openSession();
    var later = new TransactionRequest(permits.get(1), List.of(createWrite("product:2", null)));
    var earlier = new TransactionRequest(permits.get(0), List.of(createWrite("product:1", null)));

    assertThatThrownBy(() -> applyTransactions(session, later, earlier))
        .hasMessageContaining("a trigger or cascade wrote a row that has a later edit");

    Sql.runStatements(session, "ROLLBACK");
    assertThat(origin.runCommit(permits.get(1), later.writes().getFirst())).isEqualTo("OK");
    assertThat(origin.runCommit(permits.get(0), earlier.writes().getFirst()))
        .isEqualTo("SUPERSEDED");
  }

  private void createSellerTrigger(String timing, String statement) throws SQLException {
    runSql(
        """
        CREATE TABLE seller (id integer PRIMARY KEY);
        CREATE FUNCTION write_product() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER write_product AFTER INSERT ON seller %s
          FOR EACH ROW EXECUTE FUNCTION write_product()
        """
            .formatted(statement, timing));
    installTable("seller");
  }

  @Test
  void acceptsNewPermitAfterSequenceRestartBelowPermitFloor() throws SQLException {
    Permit lastPermit = origin.drawPermits(Permit.MAX_DRAW_COUNT).getLast();
    runSql("UPDATE fencecache.forgotten_request SET permit_floor = " + lastPermit.number());

    runSql("ALTER SEQUENCE fencecache.write_number RESTART");

    assertThat(origin.runCommit(origin.drawPermit(), createPriceWrite(1, 11))).isEqualTo("OK");
  }

  @Test
  void supersedesPermitByCommitWithoutOne() {
    Permit permit = origin.drawPermit();
    origin.commit(createPriceWrite(1, 11));

    assertThat(origin.runCommit(permit, createWrite("product:1", "{}", 0))).isEqualTo("SUPERSEDED");
  }

  @Test
  void deletesRowWhoseEarlierInsertWasUncommitted() throws Exception {
    Connection insert = beginTransaction("INSERT INTO product VALUES (3)");
    var delete =
        new TransactionRequest(origin.drawPermit(), List.of(createWrite("product:3", null)));
    CompletableFuture<Receipt> firstCopy = origin.startCommit(delete);
    waitForBlockedSession();

    insert.commit();

    // On a stalled machine the first copy can exceed its lock timeout.
    assertThat(TestOrigin.getOutcome(firstCopy)).isIn("OK", "UNAVAILABLE", "OVERLOADED");
    assertThat(TestOrigin.getOutcome(origin.startCommit(delete))).isEqualTo("OK");
    assertThat(origin.readText("product:3")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read", "serializable"})
  void rollsBackRunningCommitAfterLaterInsertAndDelete(String isolation) throws Exception {
    runSql("CREATE TABLE seller (id integer PRIMARY KEY)");
    Connection lockHolder = blockWrites("seller");
    installTable("seller");
    var transaction =
        new TransactionRequest(
            origin.drawPermit(), List.of(createWrite("seller:1", "{}"), createPriceWrite(3, 30)));
    closeResource(origin);
    server.runSql("ALTER ROLE postgres SET default_transaction_isolation = '" + isolation + "'");
    Connection session = openSession();
    server.runSql("ALTER ROLE postgres RESET default_transaction_isolation");
    var attempt = new FutureTask<>(() -> applyTransaction(session, transaction));
    Thread.startVirtualThread(attempt);
    waitForBlockedSession();

    runSql("INSERT INTO product VALUES (3)");
    runSql("DELETE FROM product WHERE id = 3");
    lockHolder.commit();

    assertThat(attempt).failsWithin(Duration.ofMinutes(1));
    assertThat(queryLong(connection, "SELECT count(*) FROM product WHERE id = 3")).isZero();
    assertThat(applyTransaction(openSession(), transaction)).isEqualTo(Outcome.SUPERSEDED_PERMIT);
  }

  @Test
  void refusesPermitThatWasNotDrawn() {
    Permit permit = origin.drawPermit();

    for (long number : new long[] {permit.number() + 1, permit.number() + 2_000_000}) {
      assertThat(origin.runCommit(new Permit(permit.historyId(), number), createPriceWrite(1, 1)))
          .isEqualTo("INVALID_REQUEST");
    }
    assertThat(origin.runCommit(new Permit(0, 0), createPriceWrite(1, 1))).isEqualTo("EXPIRED");
  }

  @Test
  void expiresPermitWithItsOutcome() throws SQLException {
    Permit permit = origin.drawPermit();
    assertThat(origin.runCommit(permit, createPriceWrite(1, 11))).isEqualTo("OK");

    runSql(
        "UPDATE fencecache.request SET expires_at = '-infinity'; SELECT fencecache.delete_expired_requests(10)");

    assertThat(origin.runCommit(permit, createPriceWrite(1, 11))).isEqualTo("EXPIRED");
  }

  @Test
  void keepsOutcomeButExpiresUnusedPermitAcrossCrash() throws Exception {
    List<Permit> permits = origin.drawPermits(2);
    assertThat(origin.runCommit(permits.get(0), createPriceWrite(1, 11))).isEqualTo("OK");
    closeResource(origin);

    server.crash();
    server.start();
    origin = startPrimaryOrigin();

    assertThat(origin.runCommit(permits.get(0), createPriceWrite(1, 11))).isEqualTo("OK");
    assertThat(origin.runCommit(permits.get(1), createPriceWrite(1, 12))).isEqualTo("EXPIRED");
    assertThat(origin.runCommit(origin.drawPermit(), createPriceWrite(1, 13))).isEqualTo("OK");
  }

  @Test
  void expiresPermitOfEarlierInstallation() throws Exception {
    Permit permit = origin.drawPermit();
    assertThat(origin.runCommit(permit, createPriceWrite(1, 11))).isEqualTo("OK");
    closeResource(origin);
    var installer = new Installer(connection);
    installer.runScript(installer.planUninstall(List.of("product")));
    runSql("UPDATE product SET price = 12");
    installTable("product");
    origin = startPrimaryOrigin();
    origin.drawPermits(Permit.MAX_DRAW_COUNT);

    assertThat(origin.runCommit(permit, createPriceWrite(1, 11))).isEqualTo("EXPIRED");
    assertThat(origin.readText("product:1")).contains("12");
  }

  @Test
  void repeatsVersionsAfterTableIsUninstalled() throws SQLException {
    runSql("CREATE TABLE seller (id integer PRIMARY KEY)");
    installTable("seller");
    var transaction =
        new TransactionRequest(origin.drawPermit(), List.of(SELLER_WRITE, createPriceWrite(1, 11)));
    Receipt receipt = origin.startCommit(transaction).join();
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("seller"), List.of()));

    assertThat(origin.startCommit(transaction).join().versions()).isEqualTo(receipt.versions());
  }

  @Test
  void numbersWritesOfOneRowInOneBatchInCommitOrder() {
    var commits =
        origin.startCommits(
            List.of(
                createTransaction(createWrite("product:1", null)),
                createTransaction(createWrite("product:1", null))));

    assertThat(commits).extracting(commit -> commit.join().exact()).containsExactly(false, true);
  }

  private static Outcome applyTransaction(Connection session, TransactionRequest transaction)
      throws SQLException {
    return applyTransactions(session, transaction).getFirst().outcome();
  }

  private static List<CommitStatement.Result> applyTransactions(
      Connection session, TransactionRequest... transactions) throws SQLException {
    return CommitStatement.applyTransactions(
        session,
        TableCatalog.load(session),
        Stream.of(transactions)
            .map(transaction -> new CommitStatement.Request(transaction, Long.MAX_VALUE, null))
            .toList(),
        0,
        Duration.ofMinutes(1));
  }

  private static Write createPriceWrite(int id, int price) {
    return createWrite("product:" + id, "{\"price\":" + price + "}");
  }
}
