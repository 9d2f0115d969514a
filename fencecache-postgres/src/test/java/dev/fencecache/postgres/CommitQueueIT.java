package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.TransactionRequest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
