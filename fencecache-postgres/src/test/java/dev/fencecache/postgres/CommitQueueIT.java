package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and the progress of commits while others fail or wait for locks. */
class CommitQueueIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    origin = startPrimaryOrigin();
    origin.commit(createWrite("product:1", "{}"));
  }

  @Test
  void laterCommitDoesNotOvertakeRetryOfItsKey() throws SQLException {
    // Only the first attempt fails, since a rollback does not restore a sequence.
    runSql(
        """
        CREATE SEQUENCE attempt_number;
        ALTER TABLE product ADD CHECK (price <> 1 OR nextval('attempt_number') > 1) NOT VALID
        """);
    String padding = " ".repeat(600_000);

    // The first commit fills a group, so the second waits for the next.
    var commits =
        origin.startCommits(
            List.of(
                createTransaction(
                    createWrite("product:1", "{\"price\":1}" + padding),
                    createWrite("product:2", "{}" + padding)),
                createTransaction(createWrite("product:1", "{\"price\":2}"))));

    assertThat(commits).extracting(TestOrigin::getOutcome).containsOnly("OK");
    assertThat(queryLong(connection, "SELECT price FROM product WHERE id = 1")).isEqualTo(2);
  }

  @Test
  void reportsUnknownOutcomeForRepeatThatWaitedBehindItsFirstAttempt() throws Exception {
    Connection lockHolder = blockWrites("product");
    var transaction =
        new TransactionRequest(
            origin.drawPermit(), List.of(createWrite("product:1", "{\"price\":1}")));
    var _ = origin.startCommit(transaction);
    waitForBlockedSession();
    var repeat = origin.startCommit(transaction);
    var other = origin.startCommit(createTransaction(createWrite("product:1", "{}")));
    // The state is read on the event loop, so both commits are queued before the sleep.
    var _ = origin.getState();
    // Exceeds CommitQueue.MAX_QUEUE_TIME.
    Thread.sleep(Duration.ofMillis(2100));

    lockHolder.commit();

    assertThat(TestOrigin.getOutcome(other)).isEqualTo("OVERLOADED");
    assertThat(TestOrigin.getOutcome(repeat)).isEqualTo("INDETERMINATE");
    assertThat(TestOrigin.getOutcome(origin.startCommit(transaction))).isEqualTo("OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nextval('ordinal')", "nextval('ordinal') + 0 * txid_current()"})
  void appliesCommitsAfterTheirPredecessorsWhateverTheirOutcomes(String defaultValue)
      throws SQLException {
    runSql("CREATE SEQUENCE ordinal; ALTER TABLE product ALTER stock SET DEFAULT " + defaultValue);
    List<TransactionRequest> transactions =
        IntStream.range(10, 20)
            .mapToObj(
                id -> createWrite("product:" + id, id == 13 ? "{\"price\":-1}" : "{\"price\":1}"))
            .map(TestOrigin::createTransaction)
            .toList();

    // On a stalled machine a commit can exceed its queue time, and is then sent again.
    TestOrigin.waitUntil(
        () ->
            origin.startCommits(origin.chainTransactions(transactions)).stream()
                .map(TestOrigin::getOutcome)
                .toList()
                .getLast()
                .equals("OK"));

    assertThat(
            Sql.queryRow(
                    connection,
                    "SELECT array_agg(id::bigint ORDER BY stock) AS ids FROM product WHERE id >= 10")
                .getLongs("ids"))
        .containsExactly(10, 11, 12, 14, 15, 16, 17, 18, 19);
  }

  @Test
  void appliesNoCommitWhosePredecessorHasNoOutcome() {
    List<Permit> permits = origin.drawPermits(2);
    List<TransactionRequest> chain =
        origin.chainTransactions(
            List.of(
                new TransactionRequest(new Permit(0, 2), List.of(createWrite("product:1", null))),
                new TransactionRequest(permits.get(0), List.of(createWrite("product:2", null))),
                new TransactionRequest(permits.get(1), List.of(createWrite("product:3", "{}")))));

    assertThat(origin.startCommits(chain))
        .extracting(TestOrigin::getOutcome)
        .containsExactly("EXPIRED", "BEHIND", "BEHIND");
    assertThat(TestOrigin.getOutcome(origin.startCommit(chain.get(1)))).isEqualTo("BEHIND");
    assertThat(queryLong(connection, "SELECT sum(id) FROM product")).isEqualTo(1 + 2);
  }

  @Test
  void commitsUnlockedRowBehindManyLockedOnes() throws SQLException {
    int lockedRowCount = 48;
    runSql("INSERT INTO product SELECT generate_series(3, " + lockedRowCount + ")");
    beginTransaction("SELECT FROM product FOR UPDATE");

    var commits =
        origin.startCommits(
            IntStream.rangeClosed(1, lockedRowCount + 1)
                .mapToObj(id -> createTransaction(createWrite("product:" + id, "{\"price\":1}")))
                .toList());

    assertThat(TestOrigin.getOutcome(commits.getLast())).isEqualTo("OK");
    assertThat(commits.subList(0, lockedRowCount))
        .extracting(TestOrigin::getOutcome)
        .isSubsetOf("UNAVAILABLE", "OVERLOADED");
  }
}
