package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers that share a view's key. */
class ViewConcurrencyIT extends ViewFixture {
  private static final int WRITER_COUNT = 4;
  private static final int WRITES_PER_WRITER = 300;

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installViews(CATALOG_VIEWS);
    origin = startOriginWithFrequentCleanup();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void letsWritersShareKeysInOppositeOrders(String isolationLevel) throws SQLException {
    String begin =
        "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; SET lock_timeout = 1000;";
    Connection first = beginTransaction(begin + "INSERT INTO variant VALUES ('a', 42)");
    Connection second = beginTransaction(begin + "INSERT INTO variant VALUES ('b', 43)");

    Sql.runStatements(second, "INSERT INTO variant VALUES ('c', 42)");
    second.commit();
    Sql.runStatements(first, "INSERT INTO variant VALUES ('d', 43)");
    first.commit();

    assertThat(readExpanded(origin, "page:42")).contains("\"a\"", "\"c\"");
    assertThat(readExpanded(origin, "page:43")).contains("\"b\"", "\"d\"");
  }

  @Test
  void raisesVersionWhenEarlierWriteCommitsLater() throws SQLException {
    Connection earlier = beginTransaction("INSERT INTO variant VALUES ('a', 43)");
    runSql("SELECT nextval('fencecache.write_number'); INSERT INTO variant VALUES ('b', 43)");
    Answer before = origin.read("page:43");
    LogPosition cursor = origin.probe();

    earlier.commit();

    Answer after = origin.read("page:43");
    assertThat(after.version()).isGreaterThan(before.version());
    assertThat(after.validFrom()).isGreaterThan(before.validThrough());
    assertThat(origin.listInvalidations(cursor)).containsExactly("page:43");
  }

  /** Each write adds one row and one record, so a value shows how many writes it reflects. */
  @Test
  void givesSoundAnswersAndOneVersionPerValue() throws Exception {
    LogPosition start = origin.probe();
    var answers = new ArrayList<Answer>();
    try (var threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
      var writers = new ArrayList<Future<?>>();
      for (int index = 0; index < WRITER_COUNT; index++) {
        Connection session = openSession();
        writers.add(threads.submit(() -> insertVariants(session)));
      }
      while (!writers.stream().allMatch(Future::isDone)) {
        CompletableFuture<Answer> read = origin.startRead("page:43");
        origin.probe();
        answers.add(read.join());
        answers.add(origin.read("page:43"));
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    origin.probe();
    List<OutboxRecord> records = origin.readOutbox(start).records();

    assertThat(records)
        .hasSize(WRITER_COUNT * WRITES_PER_WRITER)
        .allMatch(record -> record.key().equals(Key.of("page:43")));
    Answer previous = answers.getFirst();
    for (Answer answer : answers) {
      assertThat(countVariants(answer))
          .isBetween(
              countRecords(records, answer.validThrough()),
              countRecords(records, answer.validFrom()));
      assertThat(Long.compare(answer.version(), previous.version()))
          .isEqualTo(Long.compare(countVariants(answer), countVariants(previous)));
      previous = answer;
    }
  }

  private static Void insertVariants(Connection session) throws SQLException {
    for (int index = 0; index < WRITES_PER_WRITER; index++) {
      Sql.runStatements(
          session,
          "INSERT INTO variant VALUES (gen_random_uuid(), 43); SELECT pg_sleep(random() / 200)");
    }
    return null;
  }

  private static long countVariants(Answer answer) {
    return new String(answer.value(), UTF_8).split("sku", -1).length - 1L;
  }

  private static long countRecords(List<OutboxRecord> records, long throughPosition) {
    return records.stream().filter(record -> record.position() <= throughPosition).count();
  }
}
