package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs SQL writers, API writers, probes and readers of both instances on a few keys, then checks
 * every result against the position that the log gave each write.
 */
class ContractIT extends PostgresFixture {
  private static final int KEY_COUNT = 12;
  private static final Duration DURATION = Duration.ofSeconds(Long.getLong("contractSeconds", 3));
  private static final String UPSERT =
      "INSERT INTO product VALUES (%1$d, %2$d) ON CONFLICT (id) DO UPDATE SET price = %2$d";
  private static final List<String> SQL_WRITES =
      List.of(
          UPSERT,
          "DELETE FROM product WHERE id = %1$d",
          "BEGIN; " + UPSERT + "; ROLLBACK",
          "BEGIN; SET LOCAL synchronous_commit = off; " + UPSERT + "; COMMIT",
          "BEGIN; SAVEPOINT s; " + UPSERT + "; SELECT pg_sleep(random() / 100); COMMIT",
          "BEGIN; " + UPSERT + "; PREPARE TRANSACTION '%2$d'\nCOMMIT PREPARED '%2$d'");

  /** A write, with the unique price that it set (0 for a delete). */
  private record LoggedWrite(long price, long position) {}

  /** A claim that the write of {@code price} is at or before {@code position}. */
  private record Bound(int id, long price, long position) {}

  private record Observation(int id, Answer answer) {}

  private final AtomicLong lastPrice = new AtomicLong();
  private final Queue<Bound> bounds = new ConcurrentLinkedQueue<>();
  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsContractUnderConcurrency(boolean usesPooler) throws Exception {
    runSql(
        """
        TRUNCATE product;
        CREATE TABLE audit (number serial, id integer, price integer);
        CREATE FUNCTION audit_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (id, price) VALUES (coalesce(NEW.id, OLD.id), coalesce(NEW.price, 0));
          RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON product
        FOR EACH ROW EXECUTE FUNCTION audit_write()
        """);
    installTable("product", "price");
    var url =
        new JdbcUrl(
            usesPooler ? registerResource(new TestPooler(server)).getUrl() : server.getUrl());
    TestOrigin primary =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, url, true)));
    TestOrigin standby = startStandbyOrigin(startStandby());
    LogPosition start = primary.probe();

    var steps = new ArrayList<Step>();
    for (int index = 0; index < 3; index++) {
      Connection session = openSession();
      steps.addAll(
          List.of(
              id -> writeInSql(session, primary, id),
              id -> writeThroughApi(primary, id),
              id -> observeRow(primary, id),
              id -> observeRow(standby, id)));
    }
    runConcurrently(steps);

    primary.probe();
    List<List<LoggedWrite>> writesById = matchAuditWithLog(primary.readOutbox(start).records());
    assertThat(bounds)
        .isNotEmpty()
        .allMatch(
            bound ->
                writesById.get(bound.id).stream()
                    .anyMatch(
                        write -> write.price == bound.price && write.position <= bound.position));
    assertThat(observations)
        .isNotEmpty()
        .allMatch(observation -> isValid(observation.answer, writesById.get(observation.id)));
    System.out.printf("bound_count=%d read_count=%d%n", bounds.size(), observations.size());
  }

  private interface Step {
    void run(int id) throws SQLException;
  }

  private static void runConcurrently(List<Step> steps) throws Exception {
    long startNanos = System.nanoTime();
    var loops = new ArrayList<Callable<Void>>();
    for (Step step : steps) {
      loops.add(
          () -> {
            do {
              step.run(ThreadLocalRandom.current().nextInt(KEY_COUNT));
            } while (System.nanoTime() - startNanos < DURATION.toNanos());
            return null;
          });
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Void> result : threads.invokeAll(loops)) {
        result.get();
      }
    }
  }

  private void writeInSql(Connection session, TestOrigin primary, int id) throws SQLException {
    long price = lastPrice.incrementAndGet();
    String script = SQL_WRITES.get(ThreadLocalRandom.current().nextInt(SQL_WRITES.size()));
    for (String line : script.formatted(id, price).lines().toList()) {
      Sql.runStatements(session, line);
    }
    if (script.contains(UPSERT) && !script.endsWith("ROLLBACK")) {
      bounds.add(new Bound(id, price, primary.probe().position()));
    }
  }

  private void writeThroughApi(TestOrigin primary, int id) {
    long price = lastPrice.incrementAndGet();
    Receipt receipt =
        primary.commit(TestOrigin.createWrite("product:" + id, "{\"price\":" + price + "}"));
    bounds.add(new Bound(id, price, receipt.position()));
  }

  private void observeRow(TestOrigin origin, int id) {
    Answer answer = origin.read("product:" + id);
    if (answer != null) {
      observations.add(new Observation(id, answer));
    }
  }

  /** Pairs the n-th committed write of each key with its n-th outbox record. */
  private List<List<LoggedWrite>> matchAuditWithLog(List<OutboxRecord> records)
      throws SQLException {
    var writesById = new ArrayList<List<LoggedWrite>>();
    for (int id = 0; id < KEY_COUNT; id++) {
      Key key = Key.of("product:" + id);
      List<OutboxRecord> keyRecords =
          records.stream().filter(record -> record.key().equals(key)).toList();
      List<Row> rows =
          Sql.queryRows(connection, "SELECT price FROM audit WHERE id = ? ORDER BY number", id);
      assertThat(keyRecords).hasSameSizeAs(rows);
      var writes = new ArrayList<>(List.of(new LoggedWrite(0, 0)));
      for (int index = 0; index < rows.size(); index++) {
        writes.add(
            new LoggedWrite(rows.get(index).getLong("price"), keyRecords.get(index).position()));
      }
      writesById.add(writes);
    }
    return writesById;
  }

  private static boolean isValid(Answer answer, List<LoggedWrite> writes) {
    long price =
        answer.value() == null
            ? 0
            : Long.parseLong(new String(answer.value(), UTF_8).replaceAll(".*:|}", ""));
    for (int index = 0; index < writes.size(); index++) {
      if (writes.get(index).price == price
          && writes.get(index).position <= answer.validFrom()
          && (index + 1 == writes.size()
              || writes.get(index + 1).position > answer.validThrough())) {
        return true;
      }
    }
    return false;
  }
}
