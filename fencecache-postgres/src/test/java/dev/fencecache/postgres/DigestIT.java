package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The digests that spare rounds and reads the fingerprints, and the rounds that are skipped. */
class DigestIT extends PostgresFixture {
  private static final String OUTDATED_COUNT_QUERY =
      "SELECT count(*) FROM unnest('{schema,tables,prefix=product:,prefix=sale:}'::text[]) scope"
          + " WHERE NOT fencecache.has_current_digest(scope)";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        CREATE TYPE color AS ENUM ('red');
        CREATE TYPE finish AS (color color, depth integer);
        CREATE TABLE sale (id integer PRIMARY KEY, finishes finish[]) PARTITION BY RANGE (id);
        CREATE TABLE sale_low PARTITION OF sale FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id);
        CREATE TABLE sale_spare (LIKE sale); INSERT INTO sale_spare VALUES (1)
        """);
    installTable("product");
    installTable("sale");
    origin = startPrimaryOrigin();
    origin.probe();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sale_low ATTACH PARTITION sale_spare DEFAULT",
        "ALTER TYPE color RENAME VALUE 'red' TO 'crimson'",
        "ALTER TYPE finish ADD ATTRIBUTE width integer",
        "ALTER TYPE finish RENAME ATTRIBUTE depth TO height",
        "CREATE FUNCTION print(color) RETURNS json LANGUAGE sql RETURN '1'::json;"
            + " CREATE CAST (color AS json) WITH FUNCTION print",
        "ALTER TABLE sale DROP CONSTRAINT sale_pkey"
      })
  void invalidatesTableAfterRoundsWereSkipped(String statement) throws SQLException {
    LogPosition start = waitForSkippedRound();
    assertThat(queryLong(connection, OUTDATED_COUNT_QUERY)).isZero();

    runSql(statement);

    assertThat(origin.listInvalidations(start)).containsExactly("sale:*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE product ALTER price SET DEFAULT 1",
        "ALTER TYPE color ADD VALUE 'blue'",
        "VACUUM FULL pg_attribute, pg_proc",
        "DELETE FROM fencecache.catalog_digest"
      })
  void replacesDigestWithoutInvalidation(String statement) throws SQLException {
    LogPosition start = origin.probe();

    runSql(statement);

    assertThat(origin.listInvalidations(start)).isEmpty();
    assertThat(queryLong(connection, OUTDATED_COUNT_QUERY)).isZero();
  }

  @Test
  void outdatesDigestWhenCatalogRowsCanHaveMoved() throws Exception {
    closeResource(origin);
    runSql("VACUUM FULL pg_namespace");
    runSql("SELECT fencecache.append_batch(0, 0)");
    assertThat(queryLong(connection, OUTDATED_COUNT_QUERY)).isZero();

    // This rewrite leaves every row at its ctid.
    runSql("VACUUM FULL pg_namespace");

    assertThat(queryLong(connection, OUTDATED_COUNT_QUERY)).isEqualTo(4);
  }

  @Test
  void givesWritePositionAfterRoundsWereSkipped() throws SQLException {
    var writer = beginTransaction("UPDATE product SET price = 1 WHERE id = 1");
    runSql("UPDATE product SET price = 1 WHERE id = 2");
    LogPosition start = waitForSkippedRound();

    writer.commit();

    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }

  @Test
  void readsTableWithManyPartitionsWithoutLockingTheOthers() throws SQLException {
    runSql(
        """
        DO $$ BEGIN
          FOR id IN 10 .. 209 LOOP
            EXECUTE format('CREATE TABLE sale_%s PARTITION OF sale FOR VALUES FROM (%s) TO (%s)', id, id, id + 1);
          END LOOP;
        END $$;
        INSERT INTO sale VALUES (77)
        """);
    origin.probe();
    beginTransaction("LOCK sale_78");

    assertThat(origin.readText("sale:77")).contains("77");
    assertThat(origin.read("sale:79").value()).isNull();
  }

  private LogPosition waitForSkippedRound() {
    LogPosition head = origin.probe();
    long skippedCount = origin.getCounterValue("postgres_skipped_rounds_total");
    TestOrigin.waitUntil(
        () -> origin.getCounterValue("postgres_skipped_rounds_total") > skippedCount);
    return head;
  }
}
