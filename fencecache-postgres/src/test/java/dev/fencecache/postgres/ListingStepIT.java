package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.ViewTemplate;
import dev.fencecache.postgres.jdbc.Sql;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The steps and the bypass of a listing, beside rounds and each other. */
class ListingStepIT extends ListingFixture {
  private static final String COUNT_KEY = "listing:7:1:count";
  private static final String OWN_WRITE_SQL = "SET LOCAL fencecache.is_own_write = on;";
  private static final String APPLY_SQL =
      "SELECT fencecache.apply_listing_share(?::fencecache.listing_step, 0)";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installViews(LISTING_VIEW);
    installTable("seller");
    origin = startPrimaryOrigin();
    awaitListings(origin);
  }

  @Test
  void awaitsStepInProbe() throws SQLException {
    for (int id = 6; id <= 10; id++) {
      insertProducts(id, id, 7);

      assertThat(readFresh(origin, COUNT_KEY)).as("count after a probe").isEqualTo("" + id);
    }
  }

  @Test
  void suspendsListingWhoseStepCannotRun() throws SQLException {
    LogPosition start = origin.probe();
    Connection otherOrigin = beginTransaction(OWN_WRITE_SQL);
    beginStep(otherOrigin);

    runSql("DELETE FROM offer WHERE product_id = 1");

    assertThat(origin.commit(TestOrigin.createWrite("seller:2", "{\"name\": \"Bee\"}")))
        .matches(receipt -> receipt.indirectPosition() == receipt.position());
    assertThat(origin.listInvalidations(start)).containsExactlyInAnyOrder("seller:2", "listing:*");
    assertThat(readFresh(origin, COUNT_KEY)).isEqualTo("4");
    otherOrigin.rollback();
    awaitListings(origin);
    assertThat(readFresh(origin, COUNT_KEY)).isEqualTo("4");
  }

  @Test
  void commitsToOtherTableDuringStepAndSuspendsListingWhenStepIsLate() throws SQLException {
    changeOwnSchema(
        """
        ALTER FUNCTION fencecache.end_listing_step RENAME TO end_without_wait;
        CREATE FUNCTION fencecache.end_listing_step(step fencecache.listing_step) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock(1); SELECT fencecache.end_without_wait(step)'
        """);
    LogPosition start = origin.probe();
    Connection stall = beginTransaction("SELECT pg_advisory_xact_lock(1)");
    runSql("DELETE FROM offer WHERE product_id = 1");
    TestOrigin.waitUntil(
        () ->
            queryLong(connection, "SELECT count(*) FROM pg_locks WHERE objid = 1 AND NOT granted")
                == 1);

    origin.commit(TestOrigin.createWrite("seller:2", "{\"name\": \"Bee\"}"));

    assertThat(origin.listInvalidations(start)).containsExactly("seller:2", "listing:*");
    assertThat(readFresh(origin, COUNT_KEY)).isEqualTo("4");
    stall.commit();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void appliesSharesOfHelpersThatFail() throws SQLException {
    changeOwnSchema(
        """
        ALTER FUNCTION fencecache.apply_listing_share RENAME TO apply_in_any_transaction;
        CREATE FUNCTION fencecache.apply_listing_share(step fencecache.listing_step, share_index integer) RETURNS void
        LANGUAGE sql AS 'SELECT 1 / (step.transaction_id = pg_current_xact_id())::integer;
                         SELECT fencecache.apply_in_any_transaction(step, share_index)'
        """);

    runSql("INSERT INTO product_category SELECT 1, id FROM generate_series(100, 299) id");

    awaitListings(origin);
    assertThat(queryLong(connection, "SELECT sum(item_count) FROM fencecache.listing_summary"))
        .isEqualTo(205);
  }

  @Test
  void keepsChangesOfFailedStepAndExcludesItsHelpers() throws Exception {
    closeResource(origin);
    runSql("DELETE FROM offer WHERE product_id = 1");
    Connection failed = beginTransaction(OWN_WRITE_SQL);
    String step = beginStep(failed);
    Connection helper = beginTransaction(OWN_WRITE_SQL);
    Sql.runStatements(helper, APPLY_SQL, step);

    failed.rollback();

    assertThatThrownBy(() -> beginStep(beginTransaction(OWN_WRITE_SQL + "SET lock_timeout = 10")))
        .hasMessageContaining("lock timeout");
    assertThatThrownBy(() -> Sql.runStatements(connection, APPLY_SQL, step))
        .hasMessageContaining("the step has ended");
    helper.commit();
    origin = startPrimaryOrigin();
    assertThat(readFresh(origin, "listing:7:1:1"))
        .startsWith("{\"total_count\":4,\"items\":[{\"product_id\":2,");
  }

  /** A cache extends an answer through the position before its key's next invalidation. */
  @Test
  void extendsNoJoinToProbeThatFollowsLaterCommit() throws SQLException {
    stallRebuild();
    int firstCount = 20_000;
    insertProducts(106, 100 + firstCount, 7);
    LogPosition start = origin.probe();
    var answers = new ArrayList<Answer>();
    var probes = new ArrayList<LogPosition>();

    while (answers.size() < 5) {
      CompletableFuture<Answer> read = origin.startRead(COUNT_KEY);
      while (!read.isDone()) {
        int id = 100 + firstCount + probes.size() + 1;
        insertProducts(id, id, 7);
        probes.add(origin.probe());
      }
      // The join can time out.
      read.thenAccept(answers::add).exceptionally(_ -> null).join();
    }

    List<Long> writePositions =
        origin.readOutbox(start).records().stream()
            .filter(record -> record.key().equals(Key.of(COUNT_KEY)))
            .map(OutboxRecord::position)
            .toList();
    for (Answer answer : answers) {
      long nextWritePosition =
          writePositions.stream().filter(p -> p > answer.validThrough()).findFirst().orElseThrow();
      long coveredCount = probes.stream().filter(p -> p.position() < nextWritePosition).count();
      assertThat(decodeCount(answer))
          .as("count of an extended join")
          .isGreaterThanOrEqualTo(firstCount + coveredCount);
    }
  }

  @Test
  void sharesJoinAmongReadsOfKey() throws SQLException {
    stallRebuild();
    LogPosition start = origin.probe();
    var reads = new ArrayList<CompletableFuture<Answer>>();

    origin.runWhilePaused(
        () -> IntStream.range(0, 500).forEach(_ -> reads.add(origin.startRead(COUNT_KEY))));

    assertThat(reads).allMatch(read -> decodeCount(read.join()) == 5);
    // The reads arrive in 4 queries, each of which can cause 2 joins with 2 writes.
    assertThat(origin.listInvalidations(start)).hasSizeLessThanOrEqualTo(16);
  }

  private static long decodeCount(Answer answer) {
    ViewTemplate template = ViewTemplate.decode(answer.value());
    ByteBuffer text = ByteBuffer.allocate(template.getTextLength());
    template.writeSegment(0, text);
    return Long.parseLong(new String(text.array(), StandardCharsets.UTF_8));
  }

  private void stallRebuild() throws SQLException {
    beginTransaction("SELECT FROM fencecache.listing FOR KEY SHARE");
    runSql("VACUUM FULL offer");
    origin.probe();
  }

  private static String beginStep(Connection session) throws SQLException {
    return Sql.queryRow(
            session, "SELECT step::text FROM fencecache.begin_listing_step('listing:', 1) step")
        .getString("step");
  }
}
