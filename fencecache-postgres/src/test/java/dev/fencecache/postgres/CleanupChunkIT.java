package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which batches one transaction of the cleanup takes. No origin runs. */
class CleanupChunkIT extends ListingFixture {
  private static final String UPDATE = "UPDATE review SET score = score + 1 WHERE id = ";
  private static final String ROUND = "SELECT fencecache.append_batch(0, 0)";
  private static final String OUTBOX_COUNT = "SELECT count(*) FROM fencecache.outbox";

  @BeforeEach
  void installReviewTable() throws SQLException {
    runSql("INSERT INTO review (id, score) SELECT generate_series(1, 3), 0");
    installTable("review");
    runSql(ROUND);
    storeCheckpoint();
    truncateChunk(1000);
  }

  @Test
  void deletesManyBatchesInOneTransaction() throws SQLException {
    appendBatches(40);
    storeCheckpoint();

    assertThat(truncateChunk(1000)).isFalse();

    assertThat(queryLong(connection, OUTBOX_COUNT)).isZero();
  }

  @Test
  void endsFullChunkAtBatchSoThatReadsSkipItsDeadRows() throws SQLException {
    appendBatches(10);
    storeCheckpoint();

    assertThat(truncateChunk(11)).isTrue();

    assertThat(queryLong(connection, OUTBOX_COUNT)).isEqualTo(21);
    assertThat(
            queryLong(
                connection,
                "SELECT count(*) FROM fencecache.write_summary WHERE folded_number = write_number"))
        .isEqualTo(3);
  }

  @Test
  void takesManyBatchesThatPrecedeCommitOfLargeTransactionWithLowerId() throws SQLException {
    Connection load = beginTransaction("INSERT INTO review (id) SELECT generate_series(4, 103)");
    appendBatches(10);
    load.commit();
    runSql(ROUND);
    storeCheckpoint();

    assertThat(truncateChunk(50)).isTrue();

    assertThat(queryLong(connection, OUTBOX_COUNT)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void keepsVersionsAfterEachChunkWhenLowerIdsCommitInLaterBatches(int chunkSize)
      throws SQLException {
    Connection lastWriter = beginTransaction("SELECT pg_current_xact_id()");
    Connection laterWriter = beginTransaction("SELECT pg_current_xact_id()");
    appendBatches(2);
    runSql(UPDATE + "1; SELECT nextval('fencecache.write_number')");
    Sql.runStatements(laterWriter, UPDATE + 1);
    laterWriter.commit();
    appendBatches(2);
    Sql.runStatements(lastWriter, UPDATE + 2);
    lastWriter.commit();
    runSql(ROUND);
    storeCheckpoint();
    List<String> expectedVersions = queryVersions();

    boolean hasMore;
    do {
      hasMore = truncateChunk(chunkSize);
      assertThat(queryVersions()).as("versions after a chunk").isEqualTo(expectedVersions);
    } while (hasMore);

    assertThat(queryLong(connection, OUTBOX_COUNT)).isZero();
  }

  @Test
  void limitsPageSizeWhileListingIsBehind() throws SQLException {
    String pageSizeQuery = "SELECT fencecache.get_cleanup_page_size()";
    installViews(LISTING_VIEW);
    assertThat(queryLong(connection, pageSizeQuery)).isEqualTo(CleanupPageSize.MIN_ROW_COUNT);

    awaitListings(startPrimaryOrigin());

    assertThat(queryLong(connection, pageSizeQuery)).isEqualTo(CleanupPageSize.MAX_ROW_COUNT);
  }

  /** Each batch has one write of each row. */
  private void appendBatches(int batchCount) throws SQLException {
    for (int index = 0; index < batchCount; index++) {
      runSql(UPDATE + "id");
      runSql(ROUND);
    }
  }

  private void storeCheckpoint() throws SQLException {
    changeOwnSchema(
        "UPDATE fencecache.history SET checkpoint_position = fencecache.get_head_position()");
  }

  private boolean truncateChunk(int chunkSize) throws SQLException {
    String sql =
        Sql.wrapInTransaction(
            "SELECT * FROM fencecache.truncate_log(?)", "fencecache.is_own_write=on");
    return Sql.queryRow(connection, sql, chunkSize).isTrue("has_more");
  }

  private List<String> queryVersions() throws SQLException {
    return Sql.queryRow(
            connection,
            """
            SELECT array_agg(version::text) AS versions
              FROM fencecache.find_write_version('review:1', 'review:2', 'review:3')
            """)
        .getStrings("versions");
  }
}
