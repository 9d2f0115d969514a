package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeated and late attempts to commit. */
class CommitAttemptIT extends PostgresFixture {
  private static final long WRITER_ID = 7;

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    origin = startPrimaryOrigin();
  }

  @Test
  void repeatsConflictAfterConditionHasBecomeTrue() {
    TransactionRequest insert = createTransaction(createWrite("product:1", "{}", 0));
    assertThat(runCommit(insert)).isEqualTo("CONFLICT");
    origin.commit(createWrite("product:1", null));

    assertThat(runCommit(insert)).isEqualTo("CONFLICT");
    assertThat(origin.readText("product:1")).isNull();
  }

  @Test
  void repeatsRejectionAfterConstraintIsGone() throws SQLException {
    TransactionRequest invalid = createTransaction(createPriceWrite(1, -1));
    assertThat(runCommit(invalid)).isEqualTo("INVALID_REQUEST");
    runSql("ALTER TABLE product DROP CONSTRAINT product_price_check");

    assertThat(origin.startCommit(invalid).handle((_, failure) -> failure).join())
        .hasMessageContainingAll("INVALID_REQUEST", "product_price_check");
    assertThat(readPrice(1)).isEqualTo(10);
  }

  @Test
  void answersOutcomeQueryAndCancelsUnknownId() {
    long second = Instant.now().getEpochSecond() + 60;
    TransactionRequest committed = createGenerated(second);
    long[] versions = origin.startCommit(committed).join().versions();
    origin.commit(createPriceWrite(1, 12));
    TransactionRequest delayed = createGenerated(second + 1);

    assertThat(origin.startCommit(committed.toOutcomeQuery()).join().versions())
        .isEqualTo(versions);
    assertThat(runCommit(delayed.toOutcomeQuery())).isEqualTo("CANCELLED");
    assertThat(runCommit(delayed)).isEqualTo("CANCELLED");
    assertThat(readPrice(1)).isEqualTo(12);
  }

  @Test
  void reportsUnknownOutcomeOfIdFromBeforeInstallation() {
    TransactionRequest earlier = createGenerated(Instant.now().getEpochSecond() - 300);

    assertThat(runCommit(earlier.toOutcomeQuery())).isEqualTo("INDETERMINATE");
  }

  @Test
  void reportsUnknownOutcomeOfForgottenGeneratedId() throws SQLException {
    runSql("UPDATE fencecache.forgotten_request SET generated_seconds = '{}'");
    // More separate seconds than the database keeps ranges, and one far from the others.
    List<TransactionRequest> transactions =
        LongStream.concat(
                LongStream.range(0, 40).map(index -> 1000 + 2 * index), LongStream.of(9000))
            .mapToObj(CommitAttemptIT::createGenerated)
            .toList();
    assertThat(transactions).extracting(this::runCommit).containsOnly("OK");
    origin.commit(createPriceWrite(1, 12));
    expireRequestIds();

    assertThat(transactions)
        .extracting(transaction -> runCommit(transaction.toOutcomeQuery()))
        .containsOnly("INDETERMINATE");
    assertThat(runCommit(createGenerated(2000).toOutcomeQuery())).isEqualTo("CANCELLED");
    assertThat(readPrice(1)).isEqualTo(12);
    assertThat(
            queryLong(
                connection,
                "SELECT count(*) FROM fencecache.forgotten_request, unnest(generated_seconds)"))
        .isEqualTo(32);
  }

  @Test
  void refusesAttemptThatOutlivedItsRequestId() throws SQLException {
    TransactionRequest delayed = createAttempt(WRITER_ID, 0, createPriceWrite(1, 11));
    assertThat(runCommit(delayed)).isEqualTo("OK");
    origin.commit(createPriceWrite(1, 12));
    expireRequestIds();

    assertThat(runCommit(delayed)).isEqualTo("TRUNCATED");
    assertThat(readPrice(1)).isEqualTo(12);
    assertThat(runCommit(createAttempt(WRITER_ID, 0, createPriceWrite(1, 13)))).isEqualTo("OK");
  }

  @Test
  void refusesAttemptAfterItsWriterHasCommittedWithHigherEpoch() {
    TransactionRequest abandoned = createAttempt(WRITER_ID, 0, createPriceWrite(1, 11));
    assertThat(runCommit(createAttempt(WRITER_ID, 1, createPriceWrite(1, 12)))).isEqualTo("OK");

    assertThat(runCommit(abandoned)).isEqualTo("UNAVAILABLE");
    assertThat(readPrice(1)).isEqualTo(12);
    assertThat(runCommit(createAttempt(WRITER_ID, 0, createPriceWrite(2, 21))))
        .isEqualTo("UNAVAILABLE");
    assertThat(
            runCommit(abandoned.withAttempt(new CommitAttempt(WRITER_ID, 1, origin.probe(), null))))
        .isEqualTo("OK");
    assertThat(runCommit(createAttempt(WRITER_ID + 1, 0, createPriceWrite(1, 13)))).isEqualTo("OK");
  }

  @Test
  void rollsBackRunningAttemptAfterHigherEpochHasCommittedOtherKey() throws SQLException {
    runSql("CREATE TABLE seller (id integer PRIMARY KEY)");
    Connection lockHolder = blockWrites("seller");
    installTable("seller");
    var abandoned = origin.startCommit(createAttempt(WRITER_ID, 0, createWrite("seller:1", "{}")));
    waitForBlockedSession();
    assertThat(runCommit(createAttempt(WRITER_ID, 1, createPriceWrite(1, 12)))).isEqualTo("OK");

    lockHolder.commit();

    // On a stalled machine the commit can exceed its queue time.
    assertThat(TestOrigin.getOutcome(abandoned)).isIn("UNAVAILABLE", "OVERLOADED");
    assertThat(queryLong(connection, "SELECT count(*) FROM seller")).isZero();
  }

  @Test
  void refusesAttemptOnlyAboveItsMaxEpoch() {
    assertThat(runCommit(createAttempt(WRITER_ID, 5, createPriceWrite(1, 12)))).isEqualTo("OK");
    TransactionRequest earlier = createAttempt(WRITER_ID, 0, createPriceWrite(2, 21));

    assertThat(runCommit(earlier.withAttempt(earlier.attempt().withMaxEpoch(4))))
        .isEqualTo("UNAVAILABLE");
    assertThat(runCommit(earlier.withAttempt(earlier.attempt().withMaxEpoch(5)))).isEqualTo("OK");
  }

  @Test
  void onlyReportsEarlierOutcomeAfterDeadline() {
    TransactionRequest transaction = createAttempt(WRITER_ID, 0, createPriceWrite(1, 11));

    assertThat(runCommit(addTimeout(transaction, Duration.ZERO))).isEqualTo("UNAVAILABLE");
    assertThat(readPrice(1)).isEqualTo(10);
    assertThat(runCommit(addTimeout(transaction, Duration.ofMinutes(1)))).isEqualTo("OK");
    assertThat(runCommit(addTimeout(transaction, Duration.ZERO))).isEqualTo("OK");
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 11", "true, 1, 12", "false, 3, 11", "true, 3, 10"})
  void commitsAttemptOnlyIfItHasItsLocksBeforeItsDeadline(
      boolean isLate, int laterId, int expectedPrice) throws Exception {
    runSql("INSERT INTO product VALUES (3)");
    Connection lockHolder = beginTransaction("SELECT FROM product WHERE id = 2 FOR UPDATE");
    var isInTime = new AtomicBoolean(true);
    FutureTask<?> attempt =
        startAttempt(isInTime::get, createWrite("product:2", null), createPriceWrite(1, 11));
    waitForRowLockWaiter();

    isInTime.set(!isLate);
    runSql("UPDATE product SET price = 12 WHERE id = " + laterId);
    lockHolder.commit();

    TestOrigin.waitUntil(attempt::isDone);
    assertThat(readPrice(1)).isEqualTo(expectedPrice);
    assertThat(queryLong(connection, "SELECT count(*) FROM product WHERE id = 2"))
        .isEqualTo(isLate ? 1 : 0);
  }

  @Test
  void releasesLocksOfOriginThatPausesBeforeCommit() throws Exception {
    var hasLocks = new CompletableFuture<Boolean>();
    var isInTime = new CompletableFuture<Boolean>();
    FutureTask<?> attempt =
        startAttempt(() -> hasLocks.complete(true) && isInTime.join(), createPriceWrite(1, 11));
    hasLocks.get(1, TimeUnit.MINUTES);

    runSql("UPDATE product SET price = price + 2 WHERE id = 1");
    isInTime.complete(true);

    assertThat(attempt).failsWithin(Duration.ofMinutes(1));
    assertThat(readPrice(1)).isEqualTo(12);
  }

  private FutureTask<?> startAttempt(BooleanSupplier deadlineCheck, Write... writes)
      throws SQLException {
    Connection session = openSession();
    var request =
        new CommitStatement.Request(
            createTransaction(writes), Long.MAX_VALUE, null, null, deadlineCheck);
    var attempt =
        new FutureTask<>(
            () ->
                CommitStatement.applyTransactions(
                    session,
                    TableCatalog.load(session),
                    List.of(request),
                    0,
                    Duration.ofMinutes(1)));
    Thread.startVirtualThread(attempt);
    return attempt;
  }

  private void waitForRowLockWaiter() {
    String query =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'tuple' AND relation = 'product'::regclass";
    TestOrigin.waitUntil(() -> queryLong(connection, query) > 0);
  }

  private static TransactionRequest addTimeout(TransactionRequest transaction, Duration timeout) {
    return transaction.withAttempt(
        transaction.attempt().withDeadline(System.nanoTime() + timeout.toNanos()));
  }

  private static Write createPriceWrite(int id, int price) {
    return createWrite("product:" + id, "{\"price\":" + price + "}");
  }

  private static TransactionRequest createGenerated(long generatedSecond) {
    return new TransactionRequest(
        RequestId.createTimestamped(1, (byte) 0, 1000 * generatedSecond),
        List.of(createPriceWrite(1, 11)));
  }

  private TransactionRequest createAttempt(long writerId, long epoch, Write write) {
    return createTransaction(write)
        .withAttempt(new CommitAttempt(writerId, epoch, origin.probe(), null));
  }

  private String runCommit(TransactionRequest transaction) {
    return TestOrigin.getOutcome(origin.startCommit(transaction));
  }

  private long readPrice(int id) {
    return queryLong(connection, "SELECT price FROM product WHERE id = " + id);
  }

  private void expireRequestIds() throws SQLException {
    runSql(
        """
        UPDATE fencecache.request SET expires_at = '-infinity';
        SELECT fencecache.delete_expired_requests(1000)
        """);
  }
}
