package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits in a database whose {@code default_transaction_isolation} is not READ COMMITTED. */
class CommitIsolationIT extends PostgresFixture {
  @AfterEach
  void resetSettings() throws SQLException {
    runSql("ALTER DATABASE postgres RESET ALL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeatable read", "serializable"})
  void appliesConcurrentCommitsAtDefaultLevel(String level) throws SQLException {
    runSql("ALTER TABLE product ADD level text DEFAULT current_setting('transaction_isolation')");
    TestOrigin origin = startOriginAtLevel(level);

    var commits =
        origin.startCommits(
            IntStream.range(3, 27)
                .mapToObj(id -> createTransaction(createWrite("product:" + id, "{}")))
                .toList());

    // On a stalled machine a commit can exceed its queue time.
    assertThat(commits).extracting(TestOrigin::getOutcome).isSubsetOf("OK", "OVERLOADED");
    assertThat(origin.readText("product:3")).contains(level);
  }

  @Test
  void preventsWriteSkewWithSqlWriter() throws SQLException {
    runSql(
        """
        CREATE FUNCTION require_stock() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN ASSERT (SELECT sum(stock) FROM product) > 0; RETURN NULL; END';
        CREATE TRIGGER require_stock AFTER UPDATE ON product EXECUTE FUNCTION require_stock()
        """);
    TestOrigin origin = startOriginAtLevel("serializable");
    Connection writer = beginTransaction("UPDATE product SET stock = 0 WHERE id = 1");

    origin.commit(createWrite("product:2", "{\"stock\":0}"));

    assertThatThrownBy(writer::commit).hasMessageContaining("could not serialize");
  }

  @Test
  void rejectsAttemptBelowDefaultLevelOfItsSession() throws SQLException {
    startOriginAtLevel("serializable");
    TableCatalog catalogOfOlderSession = TableCatalog.load(connection);

    var attempt =
        startAttempt(
            catalogOfOlderSession,
            createTransaction(createWrite("product:1", "{}")),
            /* wasBlocked= */ false);

    assertThatThrownBy(attempt::get).hasMessageContaining("default_transaction_isolation");
  }

  @Test
  void detectsMigrationForWhichAttemptHasWaited() throws Exception {
    installAtLevel("repeatable read");
    Connection migration = beginTransaction("ALTER TABLE product DISABLE TRIGGER USER");
    var attempt = startAttempt(createTransaction(createWrite("product:1", "{\"price\":1}")));
    waitForBlockedSession();

    migration.commit();

    assertThatThrownBy(attempt::get).hasMessageContaining("was altered");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE fencecache.cached_table SET version_offset = version_offset + 100",
        "UPDATE fencecache.installation SET definition_id = gen_random_uuid()",
        "UPDATE fencecache.history SET checkpoint_at = now()"
      })
  void detectsChangeOfOwnTablesAfterSnapshot(String change) throws Exception {
    Connection lockHolder = blockWrites("product");
    installAtLevel("repeatable read");
    var attempt = startAttempt(createTransaction(createWrite("product:1", "{\"price\":1}")));
    waitForBlockedSession();

    changeOwnSchema(change);
    lockHolder.commit();

    assertThatThrownBy(attempt::get).hasMessageContaining("could not serialize");
  }

  @Test
  void doesNotReportFirstAttemptAsConflict() throws Exception {
    Connection lockHolder = blockWrites("product");
    installAtLevel("repeatable read");
    long version =
        queryLong(
            connection,
            "SELECT version_offset FROM fencecache.cached_table WHERE key_prefix = 'product:'");
    var transaction = createTransaction(createWrite("product:1", "{\"price\":1}", version));
    var _ = startAttempt(transaction);
    waitForBlockedSession();
    var retry = startAttempt(transaction);
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 1);

    lockHolder.commit();

    assertThatThrownBy(retry::get).hasMessageContaining("could not serialize");
    TestOrigin origin = startPrimaryOrigin();
    assertThat(origin.startCommit(transaction).join().versions())
        .containsExactly(origin.read("product:1").version());
  }

  @Test
  void commitsUnlockedRowBehindLockedOne() throws SQLException {
    TestOrigin origin = startOriginAtLevel("serializable");
    origin.commit(createWrite("product:2", "{}"));
    beginTransaction("SELECT FROM product WHERE id = 1 FOR UPDATE");

    var commits =
        origin.startCommits(
            List.of(
                createTransaction(createWrite("product:1", "{\"price\":1}")),
                createTransaction(createWrite("product:2", "{\"price\":1}"))));

    assertThat(TestOrigin.getOutcome(commits.getLast())).isEqualTo("OK");
    assertThat(TestOrigin.getOutcome(commits.getFirst())).isIn("UNAVAILABLE", "OVERLOADED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeatable read", "serializable"})
  void commitsBesideLockedPartition(String level) throws SQLException {
    installPartitionedTable();
    TestOrigin origin = startOriginAtLevel(level);
    origin.commit(createWrite("sale:1", "{\"amount\":1}"));
    beginTransaction("LOCK sale_archive");
    var transaction = createTransaction(createWrite("sale:2", "{\"amount\":2}"));

    // On a stalled machine a commit can exceed its queue time.
    TestOrigin.waitUntil(() -> TestOrigin.getOutcome(origin.startCommit(transaction)).equals("OK"));

    assertThat(queryLong(connection, "SELECT amount FROM sale_current WHERE id = 2")).isEqualTo(2);
  }

  @Test
  void deletesRowWhileOtherPartitionIsIndexed() throws Exception {
    installPartitionedTable();
    runSql("INSERT INTO sale VALUES (1, 1)");
    installAtLevel("repeatable read");
    beginTransaction("CREATE INDEX ON sale_archive (amount)");

    var attempt =
        startAttempt(
            TableCatalog.load(openSession()),
            createTransaction(createWrite("sale:1", null)),
            /* wasBlocked= */ true);

    TestOrigin.waitUntil(attempt::isDone);
    assertThat(queryLong(connection, "SELECT count(*) FROM sale")).isZero();
  }

  @Test
  void commitsWhenTriggerReadsPartitionThatIsIndexed() throws Exception {
    installPartitionedTable();
    runSql(
        """
        CREATE FUNCTION sum_sales() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM sum(amount) FROM sale; RETURN NULL; END';
        CREATE TRIGGER sum_sales AFTER INSERT ON sale FOR EACH ROW EXECUTE FUNCTION sum_sales()
        """);
    installAtLevel("serializable");
    beginTransaction("CREATE INDEX ON sale_archive (amount)");

    startAttempt(
            TableCatalog.load(openSession()),
            createTransaction(createWrite("sale:1", "{\"amount\":1}")),
            /* wasBlocked= */ true)
        .get();

    assertThat(queryLong(connection, "SELECT count(*) FROM sale")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE sale_archive DISABLE TRIGGER USER", "TRUNCATE sale_archive"})
  void rollsBackAttemptThatUsedSkippedPartition(String statement) throws Exception {
    installPartitionedTable();
    installAtLevel("repeatable read");
    Connection migration = beginTransaction(statement);
    var attempt =
        startAttempt(
            TableCatalog.load(openSession()),
            createTransaction(createWrite("sale:3", "{\"amount\":3}")),
            /* wasBlocked= */ true);
    waitForBlockedSession();

    migration.commit();

    assertThatThrownBy(attempt::get).hasMessageContaining("partition that was locked");
    assertThat(queryLong(connection, "SELECT count(*) FROM sale")).isZero();
  }

  private void installPartitionedTable() throws SQLException {
    runSql(
        """
        CREATE TABLE sale (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
        CREATE TABLE sale_current PARTITION OF sale FOR VALUES IN (1, 2);
        CREATE TABLE sale_archive PARTITION OF sale FOR VALUES IN (3)
        """);
    installTable("sale");
  }

  private void installAtLevel(String level) throws SQLException {
    runSql(
        "ALTER DATABASE postgres SET default_transaction_isolation = " + Sql.quoteLiteral(level));
    installTable("product");
    runSql("SELECT fencecache.append_batch(0, 0)");
  }

  private TestOrigin startOriginAtLevel(String level) throws SQLException {
    installAtLevel(level);
    return startPrimaryOrigin();
  }

  private Future<?> startAttempt(TransactionRequest transaction) throws SQLException {
    return startAttempt(TableCatalog.load(openSession()), transaction, /* wasBlocked= */ false);
  }

  /** Runs one attempt without a lock timeout in a new session. */
  private Future<?> startAttempt(
      TableCatalog catalog, TransactionRequest transaction, boolean wasBlocked)
      throws SQLException {
    Connection session = openSession();
    var requests = List.of(new CommitStatement.Request(transaction, Long.MAX_VALUE, null));
    var attempt =
        new FutureTask<>(
            () ->
                CommitStatement.applyTransactions(
                    session, catalog, requests, 0, Duration.ofMinutes(1), wasBlocked));
    Thread.startVirtualThread(attempt);
    return attempt;
  }
}
