package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The rows of another installation's schema {@code fencecache} are restored into this one. */
class DataOnlyRestoreIT extends PostgresFixture {
  private static final String FILE_OPTION = "--file=data.sql";

  @Test
  void servesRestoredRowsInNewHistory() throws Exception {
    dumpUsedInstallation();
    runSql("DROP SCHEMA fencecache CASCADE; TRUNCATE product");
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    server.runProgram("psql", "--no-psqlrc", FILE_OPTION);

    TestOrigin.waitUntil(origin::canProbe);
    waitForIdleRound(origin);
    assertThat(origin.getLineage().containsPosition(start)).isFalse();
    assertThat(origin.readText("product:1")).contains("11");
    assertThat(
            queryLong(
                connection,
                "SELECT count(*) FROM fencecache.write_summary WHERE key = 'product:3'"))
        .isZero();
    assertThat(canCommit(origin)).isTrue();
  }

  @Test
  void loadsDataIntoCopyOfSchema() throws Exception {
    long version = dumpUsedInstallation();
    server.runProgram("pg_dump", "--schema-only", "--clean", "--if-exists", "--file=schema.sql");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=schema.sql");

    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", FILE_OPTION);

    assertThat(startPrimaryOrigin().read("product:1").version()).isGreaterThan(version);
  }

  @Test
  void servesCompleteDumpOfDatabaseThatWasLoadedIntoCopyOfSchema() throws Exception {
    dumpUsedInstallation();
    server.runProgram("pg_dump", "--schema-only", "--clean", "--if-exists", "--file=schema.sql");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=schema.sql");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", FILE_OPTION);
    runSql("SELECT fencecache.append_batch(0, 0)");

    server.runProgram("pg_dump", "--clean", "--if-exists", "--file=complete.sql");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=complete.sql");

    assertThat(startPrimaryOrigin().readText("product:1")).contains("11");
  }

  @Test
  void upgradesFormat5WithSecondCrashMarker() throws Exception {
    installOldFormat(5);
    runSql("SELECT fencecache.append_batch(0, 0); INSERT INTO fencecache.crash_marker VALUES (2)");
    long historyId = queryLong(connection, "SELECT id FROM fencecache.history");

    installTables();

    TestOrigin origin = startPrimaryOrigin();
    waitForIdleRound(origin);
    assertThat(origin.probe().historyId()).isNotEqualTo(historyId);
  }

  /** Returns the version of {@code product:1}. The dump has a summary of {@code product:3}. */
  private long dumpUsedInstallation() throws SQLException {
    installTable("product");
    runSql("INSERT INTO product VALUES (3); DELETE FROM product WHERE id = 3");
    runSql("SELECT fencecache.append_batch(0, 0), fencecache.draw_permits(1000)");
    changeOwnSchema("SELECT fencecache.truncate_log(1000)");
    runSql("UPDATE product SET price = 11 WHERE id = 1");
    runSql("SELECT fencecache.draw_permits(1000)");
    server.runProgram("pg_dump", "--data-only", FILE_OPTION);
    return queryLong(connection, "SELECT version FROM fencecache.find_write_version('product:1')");
  }

  /** Only a round after an empty one runs {@code get_idle_state}. */
  private static void waitForIdleRound(TestOrigin origin) {
    String name = "postgres_skipped_rounds_total";
    long startCount = origin.getCounterValue(name);
    TestOrigin.waitUntil(() -> origin.getCounterValue(name) > startCount);
  }
}
