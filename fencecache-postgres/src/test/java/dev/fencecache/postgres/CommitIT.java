package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.PrefixKeys;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits through the API. */
class CommitIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product", "price");
    origin = startPrimaryOrigin();
  }

  @Test
  void returnsPositionAndSlotSequenceOfEachOutboxRecord() {
    LogPosition start = origin.probe();
    Write[] writes = {
      createWrite("product:1", "{\"price\": 10}"),
      createWrite("product:2", null),
      createWrite("product:3", "{\"id\": 3, \"price\": 30}"),
      createWrite("product:4", null),
      createWrite("product:5", "{}")
    };

    Receipt receipt = origin.commit(writes);

    assertThat(origin.readOutbox(start).records())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, writes.length)
                .mapToObj(index -> receipt.toRecord(index, writes[index]))
                .toList());
    assertThat(receipt.exact()).isFalse();
    assertThat(origin.readText("product:2")).isNull();
    assertThat(origin.readText("product:3")).isEqualTo("{\"id\":3,\"price\":30}");
    assertThat(origin.read("product:1").version()).isEqualTo(receipt.versions()[0]);
    assertThat(queryLong(connection, "SELECT stock FROM product WHERE id = 1")).isEqualTo(5);
  }

  @Test
  void storesReservedRowsAsExactBytes() {
    var write = new Write(Membership.ROW_KEY, new byte[] {0, -1, 39, 92}, Answer.NO_VERSION);

    Receipt receipt = origin.commit(write);

    assertThat(receipt.exact()).isTrue();
    assertThat(origin.read(Membership.ROW_KEY.toString()))
        .usingRecursiveComparison()
        .isEqualTo(receipt.toAnswer(0, write));
  }

  @Test
  void appliesNothingWhenOneConditionFails() {
    long version = origin.read("product:1").version();
    Write delete = createWrite("product:2", null);

    for (Write stale :
        List.of(
            createWrite("product:1", "{}", version + 1),
            createWrite("product:1", "{}", 0),
            createWrite("product:9", "{}", version))) {
      assertThatThrownBy(() -> origin.commit(delete, stale)).hasMessageContaining("CONFLICT");
    }
    assertThat(origin.readText("product:2")).isNotNull();

    origin.commit(delete, createWrite("product:1", "{}", version));
    assertThat(origin.readText("product:2")).isNull();
  }

  @Test
  void commitsRepeatedRequestOnceAcrossOriginRestart() throws Exception {
    TransactionRequest transaction =
        createTransaction(createWrite("product:3", "{\"price\": 1}", 0));
    Receipt first = origin.startCommit(transaction).join();
    closeResource(origin);
    origin = startPrimaryOrigin();

    Receipt repeated = origin.startCommit(transaction).join();
    assertThat(repeated)
        .usingRecursiveComparison()
        .ignoringFields("indirectKeyHashes")
        .isEqualTo(first);
    assertThat(first.indirectKeyHashes()).isEmpty();
    assertThat(repeated.indirectKeyHashes()).isNull();
    var otherWrites =
        new TransactionRequest(transaction.requestId(), List.of(createWrite("product:3", null)));
    assertThatThrownBy(() -> origin.startCommit(otherWrites).join())
        .hasMessageContainingAll("INVALID_REQUEST", "request_id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          product:1  | not json       | type json
          product:1  | [1]            | JSON object
          product:1  | {"stock": 1}   | not a cached column
          product:1  | {"id": 2}      | must equal the primary key
          product:1  | {"price": "x"} | type integer
          product:1  | {"price": -1}  | check constraint
          product:01 | {}             | product:<bigint>
          other:1    | {}             | product:<bigint>
          """)
  void failsOnlyInvalidTransactionOfGroup(String key, String value, String expectedCause) {
    var invalid =
        origin.startCommit(
            createTransaction(createWrite("product:3", "{}"), createWrite(key, value)));
    origin.commit(createWrite("product:2", null));

    assertThatThrownBy(invalid::join).hasMessageContainingAll("INVALID_REQUEST", expectedCause);
    assertThat(queryLong(connection, "SELECT sum(id + coalesce(price, 0)) FROM product"))
        .isEqualTo(11);
  }

  @Test
  void commitsOtherRowsWhileOneIsLocked() throws SQLException {
    beginTransaction("UPDATE product SET price = 0 WHERE id = 1");
    var blocked = origin.startCommit(createTransaction(createWrite("product:1", null)));

    origin.commit(createWrite("product:2", null));

    assertThatThrownBy(blocked::join).hasMessageContainingAll("UNAVAILABLE", "lock timeout");
    assertThat(origin.readText("product:2")).isNull();
  }

  @Test
  void splitsCommitsThatWaitedForSlowGroup() throws SQLException {
    Connection blocker = blockWrites("product");
    Write[] writes = {
      createWrite("product:1", "{\"price\": 1}"), createWrite("product:2", "{\"price\": 2}")
    };
    var slowCommit = origin.startCommit(createTransaction(writes));
    waitForBlockedSession();
    var firstWaiter = origin.startCommit(createTransaction(writes[0]));
    var secondWaiter = origin.startCommit(createTransaction(writes[1]));
    origin.runWhilePaused(() -> server.runSql("SELECT pg_sleep(0.05)"));

    blocker.commit();

    CompletableFuture.allOf(slowCommit, firstWaiter, secondWaiter).join();
    assertThat(queryLong(connection, "SELECT count(DISTINCT xmin::text) FROM product"))
        .isEqualTo(2);
  }

  @Test
  void returnsCurrentVersionIfVersionsRiseDuringCommit() throws SQLException {
    runSql(
        """
        CREATE TYPE color AS ENUM ('red');
        CREATE TABLE item (id integer PRIMARY KEY, color color)
        """);
    installTable("item");
    origin.commit(createWrite("item:2", "{}"));
    Connection blocker = blockWrites("item");
    var commit = origin.startCommit(createTransaction(createWrite("item:1", "{}")));
    waitForBlockedSession();

    runSql("ALTER TYPE color RENAME VALUE 'red' TO 'crimson'");
    origin.probe();
    blocker.commit();

    assertThat(commit.join().versions()).containsExactly(origin.read("item:1").version());
  }

  @Test
  void marksOnlyLastWriteOfKeyAtPositionExact() {
    var commits =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    origin.startCommit(
                        createTransaction(createWrite("__fencecache:a", "v" + index))))
            .toList();

    var receiptsByPosition =
        commits.stream()
            .map(CompletableFuture::join)
            .collect(Collectors.groupingBy(Receipt::position));

    assertThat(receiptsByPosition.values())
        .anyMatch(receipts -> receipts.size() > 1)
        .allSatisfy(
            receipts ->
                assertThat(receipts)
                    .filteredOn(Receipt::exact)
                    .containsExactly(receipts.getLast()));
  }

  @Test
  void keepsOrderOfWritesAcrossTables() throws SQLException {
    runSql("CREATE TABLE offer (id text PRIMARY KEY, product_id integer REFERENCES product)");
    installTable("offer");

    origin.commit(createWrite("product:3", "{}"), createWrite("offer:a", "{\"product_id\": 3}"));
    assertThat(origin.readText("offer:a")).contains("3");

    origin.commit(createWrite("offer:a", null), createWrite("product:3", null));
    assertThat(origin.readText("product:3")).isNull();
  }

  @Test
  void appliesOneOfConcurrentWritesWithSameCondition() {
    long version = origin.read("product:1").version();

    var commits =
        IntStream.range(0, 20)
            .mapToObj(
                _ -> origin.startCommit(createTransaction(createWrite("product:1", "{}", version))))
            .toList();

    assertThat(
            commits.stream().map(commit -> commit.handle((_, failure) -> failure == null).join()))
        .containsOnlyOnce(true);
  }

  @Test
  void changesNothingIfKeyNamesSeveralRows() throws SQLException {
    runSql(
        """
        ALTER TABLE product DROP CONSTRAINT product_pkey, ADD PRIMARY KEY (id, stock);
        INSERT INTO product VALUES (1, 10, 6)
        """);

    for (String value : new String[] {"{\"price\": 0}", null}) {
      Write write = createWrite("product:1", value);
      assertThatThrownBy(() -> origin.commit(write)).hasMessageContaining("postgres check");
      assertThatThrownBy(() -> origin.commit(write, createWrite("product:2", value)))
          .hasMessageContaining("postgres check");
    }
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(40);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void updatesRowThatWasDeletedAndInsertedWhileCommitWaited(int rowCount) throws Exception {
    runSql("ALTER TABLE product ALTER stock DROP DEFAULT");
    Connection session = openSession();
    Write[] writes =
        IntStream.rangeClosed(1, rowCount)
            .mapToObj(id -> createWrite("product:" + id, "{\"price\": 3}"))
            .toArray(Write[]::new);
    var request = new CommitStatement.Request(createTransaction(writes), Long.MAX_VALUE, null);
    Connection replacer =
        beginTransaction("DELETE FROM product WHERE id = 1; INSERT INTO product VALUES (1, 1, 7)");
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
    waitForBlockedSession();

    replacer.commit();

    attempt.get();
    assertThat(queryLong(connection, "SELECT price * stock FROM product WHERE id = 1"))
        .isEqualTo(21);
  }

  @Test
  void keepsOrderOfLargeTransaction() throws SQLException {
    runSql(
        """
        CREATE TABLE item (id integer PRIMARY KEY, rank integer UNIQUE, ordinal serial);
        CREATE TABLE node (id integer PRIMARY KEY, rank integer REFERENCES node)
        """);
    installTable("item");
    installTable("node");

    commitRanks("item", IntStream.range(1, 300), 0);
    assertThat(queryLong(connection, "SELECT count(DISTINCT ordinal - id) FROM item")).isEqualTo(1);

    // The first write of each is valid only after the others.
    assertThatThrownBy(
            () -> commitRanks("item", IntStream.range(0, 300).map(id -> id == 0 ? 300 : id), -1))
        .hasMessageContaining("item_rank_key");
    assertThatThrownBy(() -> commitRanks("node", IntStream.range(0, 300).map(id -> 299 - id), -1))
        .hasMessageContaining("node_rank_fkey");

    commitRanks("item", IntStream.range(1, 300).map(id -> 300 - id), 1);
    assertThat(queryLong(connection, "SELECT sum(rank - id) FROM item")).isEqualTo(299);
  }

  @ParameterizedTest
  @CsvSource({"integer UNIQUE", "timestamptz DEFAULT now()"})
  void plansStatementOfLargeOrderedTransactionOnce(String columnDefinition) throws SQLException {
    // The planner evaluates an immutable default.
    runSql(
        """
        CREATE SEQUENCE plan_number;
        CREATE FUNCTION count_plan() RETURNS bigint LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN RETURN nextval('plan_number'); END $$;
        CREATE TABLE item (id integer PRIMARY KEY, plan_number bigint DEFAULT count_plan(), other %s)
        """
            .formatted(columnDefinition));
    installTable("item");
    origin.commit(createWrite("item:0", null));
    // So many smaller commits precede it that no group is empty.
    var transactions = new ArrayList<TransactionRequest>();
    IntStream.range(0, 12)
        .forEach(id -> transactions.add(createTransaction(createWrite("product:" + id, "{}"))));
    transactions.add(
        createTransaction(
            IntStream.range(0, 1200)
                .mapToObj(id -> createWrite("item:" + id, "{}"))
                .toArray(Write[]::new)));

    origin.startCommits(transactions).getLast().join();

    assertThat(queryLong(connection, "SELECT count(DISTINCT plan_number) FROM item")).isLessThan(9);
  }

  @Test
  void commitsLargeOrderedTransactionWithOtherFieldsInEachRow() throws SQLException {
    runSql("CREATE TABLE item (id integer PRIMARY KEY, rank integer UNIQUE)");
    installTable("item");

    Receipt receipt =
        origin.commit(
            IntStream.range(0, 300)
                .mapToObj(
                    id ->
                        createWrite(
                            "item:" + id, "{" + "\"rank\":0,".repeat(id) + "\"rank\":" + id + "}"))
                .toArray(Write[]::new));

    assertThat(queryLong(connection, "SELECT count(*) FROM item WHERE rank = id")).isEqualTo(300);
    assertThat(origin.read("item:299").version()).isEqualTo(receipt.versions()[299]);
  }

  @ParameterizedTest
  @CsvSource({"RETURN NULL, suppressed the write", "NEW.id := -1, another primary key"})
  void rejectsLargeTransactionIfTriggerDiscardsOneWrite(String statement, String message)
      throws SQLException {
    runSql(
        """
        CREATE TABLE item (id integer PRIMARY KEY, rank integer);
        CREATE FUNCTION discard_write() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN IF NEW.id = 70 THEN %s; END IF; RETURN NEW; END $$;
        CREATE TRIGGER discard_write BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION discard_write()
        """
            .formatted(statement));
    installTable("item");

    assertThatThrownBy(() -> commitRanks("item", IntStream.range(0, 100), 0))
        .hasMessageContainingAll("INVALID_REQUEST", message);
    assertThat(queryLong(connection, "SELECT count(*) FROM item")).isZero();
  }

  private void commitRanks(String table, IntStream ids, int rankOffset) {
    origin.commit(
        ids.mapToObj(
                id ->
                    createWrite(
                        table + ":" + id, "{\"rank\":" + Math.max(0, id + rankOffset) + "}"))
            .toArray(Write[]::new));
  }

  @Test
  void commitsLargestTransaction() {
    origin.commit(
        IntStream.range(0, Limits.MAX_TRANSACTION_ROW_COUNT)
            .mapToObj(id -> createWrite("product:" + id, "{\"price\": 1}"))
            .toArray(Write[]::new));

    assertThat(queryLong(connection, "SELECT sum(price) FROM product"))
        .isEqualTo(Limits.MAX_TRANSACTION_ROW_COUNT);
  }

  @Test
  void numbersPrefixRecordInEverySlot() throws SQLException {
    SlotCounts before = origin.readSlotCounts();

    runSql("TRUNCATE product");
    origin.probe();

    assertThat(origin.readSlotCounts().counts()).containsOnly(before.counts()[0] + 1);
    var gapRead =
        origin.<List<OutboxRecord>>startCall(
            (database, callback) ->
                database.readSlotRecords(
                    before.historyId(), 0, before.counts()[0], before.counts()[0] + 1, callback));
    assertThat(PrefixKeys.findPrefix(gapRead.join().getFirst().key()))
        .asString()
        .isEqualTo("product:");
  }
}
