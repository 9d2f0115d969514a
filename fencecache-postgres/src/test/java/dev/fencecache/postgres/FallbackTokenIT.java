package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The token that {@code export_token} returns for commits that have no position yet. */
class FallbackTokenIT extends ListingFixture {
  private static final String ROUND = "SELECT fencecache.append_batch(0, 0)";
  private static final String HEAD_POSITION = "(SELECT max(position) FROM fencecache.batch)";
  private static final int COVERING_POSITION_OFFSET = 1 + 2 * Long.BYTES;

  @BeforeEach
  void beginHistory() throws SQLException {
    installTable("seller");
    installTable("variant");
    FailoverMode.FENCED.store(connection);
    runSql(ROUND);
  }

  @Test
  void coversCommitByNextPositionIfNoRoundIsRunning() throws SQLException {
    runSql("UPDATE seller SET name = 'new'");

    assertThat(parseCoveringPosition(exportToken(connection)))
        .isEqualTo(queryLong(connection, HEAD_POSITION) + 1);
  }

  @Test
  void doesNotCoverCommitByRunningRoundOfMaximumLength() throws SQLException {
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.get_max_page_count() RETURNS integer IMMUTABLE RETURN 2000;
        CREATE OR REPLACE FUNCTION fencecache.get_max_prefix_count() RETURNS integer IMMUTABLE RETURN 2
        """);
    runSql(ROUND);
    long previousPosition = queryLong(connection, HEAD_POSITION);
    runSql("TRUNCATE seller, variant CASCADE");
    runSql("INSERT INTO seller (id, name) SELECT id, 'old' FROM generate_series(1, 40) id");
    Connection round = beginTransaction(ROUND);
    runSql("UPDATE seller SET name = 'new'");

    String token = exportToken(connection);
    round.commit();

    long roundPosition = queryLong(connection, HEAD_POSITION);
    assertThat(roundPosition - previousPosition).isEqualTo(2001);
    assertThat(parseCoveringPosition(token)).as("covering position").isGreaterThan(roundPosition);
  }

  @Test
  void coversChangeOfListingWithoutScanningItsQueue() throws Exception {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    closeResource(origin);
    runSql(ROUND);
    // An update of a table can also write to the outbox, which export_token checks first.
    runSql(
        """
        INSERT INTO fencecache.listing_change (transaction_id, source_index, key_prefix, key)
        VALUES (pg_current_xact_id(), 0, 'listing:', '1')
        """);
    Connection reader = beginTransaction("SELECT 1");

    assertThat(parseCoveringPosition(exportToken(reader)))
        .isGreaterThan(queryLong(connection, HEAD_POSITION));
    assertThat(
            queryLong(reader, "pg_stat_get_xact_numscans('fencecache.listing_change'::regclass)"))
        .as("sequential scans")
        .isZero();
  }

  @Test
  void promotedServerRefusesTokenOfLostCommitAndAcceptsItsOwn() throws Exception {
    LocalServer standby = startStandby();
    runSql("UPDATE seller SET name = 'replicated'");
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    runSql("UPDATE seller SET name = 'lost'");
    String lostToken = exportToken(connection);
    Connection promoted = registerResource(standby.openConnection());
    String promotedToken = exportToken(promoted);

    // The second pass follows the promoted server's first round, which begins another history.
    for (int pass = 0; pass < 2; pass++) {
      assertThat(catchThrowable(() -> requireTokenPosition(promoted, lostToken)))
          .as("error for the lost commit")
          .hasMessageContaining("lost commits");
      requireTokenPosition(promoted, promotedToken);
      standby.runSql(ROUND);
    }
  }

  private static String exportToken(Connection session) throws SQLException {
    return Sql.queryRow(session, "SELECT fencecache.export_token() AS token").getString("token");
  }

  private static long parseCoveringPosition(String token) {
    return ByteBuffer.wrap(Base64.getUrlDecoder().decode(token)).getLong(COVERING_POSITION_OFFSET);
  }

  private static void requireTokenPosition(Connection session, String token) throws SQLException {
    Sql.runStatements(session, "SELECT fencecache.require_token_position(?)", token);
  }
}
