package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two origins share a log whose pages have a few rows. A seed orders the writes, the transactions
 * of the cleanup, and each origin's pauses. Both origins must keep D4 and D5, and only a write may
 * change a version.
 */
class CleanupContractIT extends PostgresFixture {
  private static final int ACTION_COUNT = 60;
  private static final int ROW_COUNT = 12;

  /** Long transactions write the rows from this id on, and so block no other writer. */
  private static final int FIRST_LONG_WRITE_ID = 9;

  private final List<Key> committedKeys = new ArrayList<>();
  private final List<Key> uncommittedKeys = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private Random random;
  private Connection longWriter;
  private long[] expectedCounts;

  /** An origin, and how far its log has been verified. */
  private final class Subscriber {
    private final TestOrigin origin;
    private CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);
    private LogPosition position;
    private int verifiedKeyCount;

    Subscriber(TestOrigin origin) {
      this.origin = origin;
      position = probeOrigin();
    }

    boolean isPaused() {
      return !resumption.isDone();
    }

    void pauseOrigin() {
      var signal = new CompletableFuture<Void>();
      resumption = signal;
      origin
          .<Boolean>startCall(
              (_, callback) -> {
                callback.onSuccess(true);
                signal.join();
              })
          .join();
    }

    void resumeOrigin() {
      resumption.complete(null);
    }

    LogPosition probeOrigin() {
      TestOrigin.waitUntil(origin::canProbe);
      return origin.probe();
    }

    /** D4: a range has every write, or is reported as truncated. */
    void verifyRecords() {
      long headPosition = probeOrigin().position();
      var keys = new ArrayList<Key>();
      try {
        while (position.position() < headPosition) {
          OutboxBatch batch = origin.readOutbox(position);
          batch.records().stream().map(OutboxRecord::key).forEach(keys::add);
          position = new LogPosition(position.historyId(), batch.completeThrough());
        }
        assertThat(keys)
            .as("records of a range")
            .containsExactlyInAnyOrderElementsOf(
                committedKeys.subList(verifiedKeyCount, committedKeys.size()));
      } catch (CompletionException e) {
        assertThat(e).hasMessageContaining("TRUNCATED");
        position = new LogPosition(position.historyId(), readCountsAtHead().position());
      }
      verifiedKeyCount = committedKeys.size();
    }

    SlotCounts readCountsAtHead() {
      long headPosition = probeOrigin().position();
      TestOrigin.waitUntil(() -> origin.readSlotCounts().position() >= headPosition);
      return origin.readSlotCounts();
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("cleanup.seedCount", 4));
  }

  @BeforeEach
  void startOrigins() throws SQLException {
    runSql("INSERT INTO product SELECT generate_series(3, %d), 0".formatted(ROW_COUNT));
    installTable("product");
    runSql("CREATE TABLE cleanup_quota AS SELECT 0 AS step_count");
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.get_page_size() RETURNS integer IMMUTABLE RETURN 3;
        CREATE OR REPLACE FUNCTION fencecache.get_cleanup_page_size() RETURNS integer RETURN 2;
        ALTER FUNCTION fencecache.truncate_log RENAME TO truncate_log_without_quota;
        CREATE FUNCTION fencecache.truncate_log(chunk_size integer, OUT has_more boolean) LANGUAGE plpgsql AS $$
        BEGIN
          UPDATE public.cleanup_quota SET step_count = step_count - 1 WHERE step_count > 0;
          has_more := CASE WHEN FOUND THEN fencecache.truncate_log_without_quota(chunk_size) ELSE false END;
        END $$
        """);
    var settings =
        new PostgresSettings(
            List.of(createInstance(PRIMARY_ID, server)),
            READS_PER_SECOND,
            Duration.ofMillis(10),
            Duration.ofMinutes(10));
    for (int index = 0; index < 2; index++) {
      subscribers.add(new Subscriber(startOrigin(PRIMARY_ID, Mode.PRIMARY, settings)));
    }
    expectedCounts = subscribers.getFirst().readCountsAtHead().counts().clone();
    longWriter = openSession();
    longWriter.setAutoCommit(false);
  }

  @AfterEach
  void resumeOrigins() {
    subscribers.forEach(Subscriber::resumeOrigin);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsContractAtEveryStepOfCleanup(long seed) throws SQLException {
    random = new Random(seed);

    for (int index = 0; index < ACTION_COUNT; index++) {
      switch (random.nextInt(7)) {
        case 0, 1 -> committedKeys.addAll(updateRows(connection, 1, FIRST_LONG_WRITE_ID));
        case 2 -> continueLongTransaction();
        case 3, 4 -> runCleanupSteps(1 + random.nextInt(3));
        default -> togglePause();
      }
    }

    resumeOrigins();
    committedKeys.forEach(key -> expectedCounts[key.getSlot()]++);
    for (Subscriber subscriber : subscribers) {
      subscriber.verifyRecords();
      assertThat(subscriber.readCountsAtHead().counts())
          .as("slot counts")
          .isEqualTo(expectedCounts);
    }
  }

  /** Updates some of the rows from {@code startId} to before {@code endId}. Returns their keys. */
  private List<Key> updateRows(Connection session, int startId, int endId) throws SQLException {
    int firstId = random.nextInt(startId, endId);
    int lastId = random.nextInt(firstId, endId);
    Sql.runStatements(
        session, "UPDATE product SET price = price + 1 WHERE id BETWEEN ? AND ?", firstId, lastId);
    return IntStream.rangeClosed(firstId, lastId).mapToObj(id -> Key.of("product:" + id)).toList();
  }

  private void continueLongTransaction() throws SQLException {
    uncommittedKeys.addAll(updateRows(longWriter, FIRST_LONG_WRITE_ID, ROW_COUNT + 1));
    if (random.nextBoolean()) {
      longWriter.commit();
      committedKeys.addAll(uncommittedKeys);
      uncommittedKeys.clear();
    }
  }

  private void runCleanupSteps(int stepCount) throws SQLException {
    Subscriber running = subscribers.get(subscribers.getFirst().isPaused() ? 1 : 0);
    long headPosition = running.probeOrigin().position();
    TestOrigin.waitUntil(
        () ->
            queryLong(connection, "SELECT checkpoint_position FROM fencecache.history")
                >= headPosition);
    List<String> versions = queryVersions();

    runSql("UPDATE cleanup_quota SET step_count = " + stepCount);
    TestOrigin.waitUntil(() -> queryLong(connection, "TABLE cleanup_quota") == 0);

    assertThat(queryVersions()).as("versions after a cleanup").isEqualTo(versions);
  }

  private List<String> queryVersions() throws SQLException {
    return Sql.queryRow(
            connection,
            """
            SELECT array_agg(fencecache.get_version(t, key_prefix || id)::text ORDER BY id) AS versions
              FROM product, fencecache.cached_table t WHERE key_prefix = 'product:'
            """)
        .getStrings("versions");
  }

  private void togglePause() {
    if (subscribers.stream().anyMatch(Subscriber::isPaused)) {
      resumeOrigins();
      subscribers.forEach(Subscriber::verifyRecords);
    } else {
      subscribers.get(random.nextInt(subscribers.size())).pauseOrigin();
    }
  }
}
