package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers that skip the trigger, or try to, and then commit in two phases. */
class PreparedTransactionIT extends PostgresFixture {
  private static final String WRITE_SQL = "UPDATE product SET price = 77 WHERE id = 1";
  private static final String PREPARE_SQL = "PREPARE TRANSACTION 'pending'";
  private static final String SET_FLAG_SQL =
      "UPDATE pg_class SET relhastriggers = %s WHERE oid = 'product'::regclass";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    origin = startPrimaryOrigin();
  }

  @AfterEach
  void rollBackPreparedTransaction() throws SQLException {
    if (queryLong(openSession(), "SELECT count(*) FROM pg_prepared_xacts") > 0) {
      server.runSql("ROLLBACK PREPARED 'pending'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          product:1 | 0 | SET LOCAL session_replication_role = replica | SELECT
          product:1 | 1 | SET LOCAL session_replication_role = replica | SELECT
          product:* | 0 | ALTER TABLE product DISABLE TRIGGER ALL | ALTER TABLE product ENABLE ALWAYS TRIGGER fencecache_record_write
          product:* | 1 | ALTER TABLE product DISABLE TRIGGER ALL | ALTER TABLE product ENABLE ALWAYS TRIGGER fencecache_record_write
          """)
  void invalidatesWriteOfTransactionThatTurnsTriggersOff(
      String expectedKey, int restartCount, String before, String after) throws Exception {
    runSql(String.join(";", "BEGIN", before, WRITE_SQL, after, PREPARE_SQL));
    restartServer(restartCount);

    assertCommitInvalidates(expectedKey);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void invalidatesWriteThatIsPreparedAfterTriggerFlagIsRestored(int restartCount) throws Exception {
    runSql(SET_FLAG_SQL.formatted(false));
    Connection writer = openSession();
    Sql.runStatements(writer, "BEGIN;" + WRITE_SQL);
    runSql(SET_FLAG_SQL.formatted(true));
    origin.probe();
    Sql.runStatements(writer, PREPARE_SQL);
    restartServer(restartCount);

    assertCommitInvalidates("product:*");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void invalidatesWriteThatIsPreparedWhileNoOriginRuns(int restartCount) throws Exception {
    closeResource(origin);
    runSql(SET_FLAG_SQL.formatted(false));
    runSql(String.join(";", "BEGIN", WRITE_SQL, PREPARE_SQL));
    runSql(SET_FLAG_SQL.formatted(true));
    origin = startPrimaryOrigin();
    restartServer(restartCount);

    assertCommitInvalidates("product:*");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invalidatesWriteThatIsPreparedWhileTriggerFunctionIsReplaced(boolean runsRoundMeanwhile)
      throws Exception {
    String definition =
        Sql.queryRow(
                connection,
                "SELECT pg_get_functiondef(tgfoid) AS definition FROM pg_trigger"
                    + " WHERE tgrelid = 'product'::regclass AND tgname = 'fencecache_record_write'")
            .getString("definition");
    closeResource(origin);
    runSql(definition.replaceFirst("BEGIN", "BEGIN RETURN NULL;"));
    runSql(String.join(";", "BEGIN", WRITE_SQL, PREPARE_SQL));
    if (runsRoundMeanwhile) {
      closeResource(startPrimaryOrigin());
    }
    runSql(definition);
    origin = startPrimaryOrigin();

    assertCommitInvalidates("product:*");
  }

  private void restartServer(int restartCount) throws IOException {
    for (int index = 0; index < restartCount; index++) {
      long historyId = origin.probe().historyId();
      server.crash();
      server.start();
      TestOrigin.waitUntil(() -> origin.canProbe() && origin.probe().historyId() != historyId);
    }
  }

  private void assertCommitInvalidates(String expectedKey) {
    LogPosition prepared = origin.probe();
    Answer oldAnswer = origin.read("product:1");
    assertThat(origin.readText("product:1")).doesNotContain("77");

    server.runSql("COMMIT PREPARED 'pending'");

    assertThat(origin.read("product:1").version()).isGreaterThan(oldAnswer.version());
    assertThat(origin.listInvalidations(prepared)).containsExactly(expectedKey);
    assertThat(origin.readText("product:1")).contains("77");
  }
}
