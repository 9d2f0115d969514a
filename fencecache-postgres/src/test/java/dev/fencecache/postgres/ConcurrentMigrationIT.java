package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.postgres.RowQuery.Refused;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Migrations that overlap a read or a cleanup, or outdate a prepared statement. No origin runs, so
 * only the test starts rounds, and all reads use one connection.
 */
class ConcurrentMigrationIT extends ViewFixture {
  private static final String ATTACH = "ALTER TABLE offer ATTACH PARTITION offer_spare DEFAULT";
  private static final String ROUND = "SELECT fencecache.append_batch(0, 0)";

  private Connection readConnection;
  private RowQuery query;

  @BeforeEach
  void installOffers() throws SQLException {
    runSql(
        """
        CREATE TYPE status AS ENUM ('published', 'staged');
        CREATE TYPE size AS (width integer);
        CREATE TABLE offer (id integer PRIMARY KEY, status status, size size DEFAULT ROW(1))
          PARTITION BY RANGE (id);
        CREATE TABLE offer_low PARTITION OF offer FOR VALUES FROM (0) TO (10);
        CREATE TABLE offer_high PARTITION OF offer FOR VALUES FROM (10) TO (20);
        CREATE TABLE offer_spare (LIKE offer INCLUDING ALL);
        INSERT INTO offer VALUES (1, 'published'), (11, 'staged');
        CREATE TABLE file (id integer PRIMARY KEY, body bytea NOT NULL);
        INSERT INTO file VALUES (1, '')
        """);
    installTables(TableOptions.of("offer"), new TableOptions("file", List.of(), "body", null));
    installViews(
        """
        "published": {"table": "offer", "columns": ["id"], "where": {"status": "published"}},
        "sale": {"table": "price_label", "where": {"label": "Sale"}},
        "slug": {"table": "product", "key": ["slug"], "columns": ["id"]},
        "page": {"table": "product", "reference": {"parent": {"view": "slug", "on": ["title"]}},
                 "embed": {"variants": {"table": "variant", "on": ["product_id"],
                                        "reference": {"model": {"view": "slug", "on": ["sku"]}}}}}
        """);
    runRound();
    readConnection = openSession();
    var catalogCache = new CatalogCache();
    catalogCache.reloadCatalog(readConnection);
    query = new RowQuery(catalogCache, Duration.ofMinutes(1), Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsRowOfPartitionAttachedDuringPlanning(boolean isAttachedEmpty) throws SQLException {
    Connection lock = beginTransaction("LOCK TABLE offer_low");
    CompletableFuture<Result> read = startBlockedRead("offer:21");

    if (isAttachedEmpty) {
      runSql(ATTACH);
      runRound();
      runSql("INSERT INTO offer VALUES (21)");
    } else {
      runSql("INSERT INTO offer_spare VALUES (21);" + ATTACH);
    }
    runRound();
    lock.commit();

    assertThat(getAnswer(read.join()).value()).asString(UTF_8).contains("21");
  }

  /**
   * A commit cannot be paused between its visibility and its invalidations, so this fakes its lock.
   */
  @Test
  void storesNoFingerprintWhileMigrationIsCommitting() throws SQLException {
    Connection session = openSession();
    Sql.runStatements(
        session,
        """
        CREATE TEMPORARY TABLE pg_locks (LIKE pg_catalog.pg_locks);
        INSERT INTO pg_locks (virtualtransaction, pid, locktype, mode)
        VALUES ('9/0', 1, 'relation', 'ShareUpdateExclusiveLock')
        """);
    Sql.runStatements(session, ROUND);
    runSql(ATTACH);

    assertThatThrownBy(() -> Sql.runStatements(session, ROUND))
        .hasMessageContaining("has not finished its commit");

    Sql.runStatements(session, "UPDATE pg_locks SET virtualtransaction = '9/10'; " + ROUND);
  }

  @Test
  void omitsRowsOfPartitionWhoseDetachIsPending() throws SQLException {
    prepareStatement("offer:11");
    Connection report = beginTransaction("SELECT FROM offer WHERE id = 11");
    Connection lock = beginTransaction("LOCK TABLE offer_low");
    CompletableFuture<Result> read = startBlockedRead("offer:11");
    var detach =
        CompletableFuture.runAsync(
            () -> server.runSql("ALTER TABLE offer DETACH PARTITION offer_high CONCURRENTLY"),
            Thread::startVirtualThread);
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_inherits WHERE inhdetachpending") > 0);

    runRound();
    lock.commit();

    assertThat(getAnswer(read.join()).value()).isNull();
    assertThat(getAnswer(readKey("offer:11")).value()).isNull();
    assertThat(getAnswer(readKey("offer:1")).value()).isNotNull();
    report.commit();
    detach.join();
  }

  @Test
  void filtersByCurrentMeaningOfEnumLabel() throws SQLException {
    prepareStatement("published:1");

    runSql(
        """
        ALTER TYPE status RENAME VALUE 'published' TO 'archived';
        ALTER TYPE status RENAME VALUE 'staged' TO 'published'
        """);
    runRound();

    assertThat(getAnswer(readKey("published:1")).value()).isNull();
    assertThat(getAnswer(readKey("published:11")).value()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE status RENAME VALUE 'published' TO 'archived'",
        "ALTER TYPE status RENAME VALUE 'published' TO 'a'; ALTER TYPE status RENAME VALUE 'a' TO 'published'",
        "ALTER TYPE size RENAME ATTRIBUTE width TO height",
        "ALTER TYPE size ADD ATTRIBUTE height integer; ALTER TYPE size DROP ATTRIBUTE height"
      })
  void discardsRowWhoseTypeChangedAfterSnapshot(String migration) throws SQLException {
    prepareStatement("offer:1");
    // The read locks this table after it has taken its snapshot, and before it prints the row.
    Connection lock = beginTransaction("LOCK TABLE fencecache.bulk_write");
    CompletableFuture<Result> read = startBlockedRead("offer:1");

    runSql(migration);
    lock.commit();

    assertThat(read.join()).isInstanceOf(Untracked.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          page:42 | column=title    | product | ALTER title TYPE char(9)   | ALTER title TYPE text
          page:42 | column=sku      | variant | ALTER sku TYPE char(9)     | ALTER sku TYPE varchar
          page:42 | column=parent   | product | ADD parent integer         | DROP parent
          page:42 | column=variants | product | RENAME details TO variants | RENAME variants TO notes
          page:42 | column=model    | variant | ADD model integer          | DROP model
          page:42 | unique index    | variant | DROP CONSTRAINT variant_pkey, ADD PRIMARY KEY (sku, price) | ADD UNIQUE (sku)
          sale:1  | column=label    | price_label | ALTER label TYPE name  | ALTER label TYPE varchar
          file:1  | column=body     | file    | ALTER body TYPE text       | ALTER body TYPE bytea USING ''
          file:1  | column=body     | file    | ALTER body DROP NOT NULL   | ALTER body SET NOT NULL
          offer:1 | unique index    | offer   | DROP CONSTRAINT offer_pkey, ADD PRIMARY KEY (id, status) | ADD UNIQUE (id) INCLUDE (status)
          """)
  void refusesKeyWhileDefinitionDoesNotFitTable(
      String key, String expectedCause, String table, String migration, String repair)
      throws SQLException {
    long oldVersion = getAnswer(readKey(key)).version();

    runSql("ALTER TABLE " + table + " " + migration);
    runRound();

    assertThat(readKey(key)).isInstanceOf(Refused.class).asString().contains(expectedCause);
    runSql("ALTER TABLE " + table + " " + repair);
    runRound();
    assertThat(getAnswer(readKey(key)).version()).isNotEqualTo(oldVersion);
  }

  @Test
  void refusesKeyThatHasFormOfRetypedKeyColumn() throws SQLException {
    runSql("ALTER TABLE file ALTER id TYPE text USING 'logo'");
    runRound();

    assertThat(readKey("file:logo")).isInstanceOf(Refused.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5})
  void invalidatesTableNoLaterThanWriteThatFollowsItsMigration(int earlierChangeCount)
      throws SQLException {
    Connection lock = blockRoundsAfterCatalogCheck();
    int lastCheckNumber = Math.max(1, earlierChangeCount);
    Sql.runStatements(lock, "SELECT pg_advisory_lock(generate_series(1, ?))", lastCheckNumber);
    lock.commit();
    String change = "SELECT fencecache.record_bulk_write('{file:}')";
    runSql(change + " WHERE " + (earlierChangeCount > 0));
    var round = CompletableFuture.runAsync(() -> server.runSql(ROUND), Thread::startVirtualThread);
    waitForBlockedSession();
    for (int checkNumber = 1; checkNumber < lastCheckNumber; checkNumber++) {
      runSql(change);
      Sql.runStatements(lock, "SELECT pg_advisory_unlock(?)", checkNumber);
      waitForBlockedSession();
    }

    runSql("INSERT INTO offer_spare VALUES (21);" + ATTACH);
    runSql("UPDATE file SET body = 'offer:21'");
    Sql.runStatements(lock, "SELECT pg_advisory_unlock_all()");
    round.join();
    runRound();

    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.bulk_write")).isZero();
    String firstPosition =
        "SELECT min(position) FROM fencecache.batch, fencecache.outbox WHERE key LIKE 'file:%' AND ";
    assertThat(
            queryLong(
                connection, firstPosition + "pg_visible_in_snapshot(transaction_id, snapshot)"))
        .isGreaterThanOrEqualTo(
            queryLong(
                connection,
                firstPosition + "'offer:' = ANY (changed_prefixes) AND NOT is_every_key"));
  }

  @Test
  void keepsVersionOfRowAttachedDuringCleanup() throws SQLException {
    runSql("UPDATE offer SET status = 'published'; ALTER TABLE offer DETACH PARTITION offer_high");
    runRound();
    changeOwnSchema(
        """
        UPDATE fencecache.history SET checkpoint_position = (SELECT max(position) FROM fencecache.batch);
        SELECT fencecache.truncate_log(1000);
        UPDATE fencecache.forgotten_request SET permit_floor = nextval('fencecache.write_number');
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
          AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN OLD; END';
        CREATE TRIGGER wait_for_lock BEFORE DELETE ON fencecache.write_summary
          FOR EACH ROW EXECUTE FUNCTION wait_for_lock()
        """);
    Connection lock = beginTransaction("SELECT pg_advisory_xact_lock(1)");
    var cleanup =
        CompletableFuture.runAsync(
            () ->
                server.runSql(
                    "SET fencecache.is_own_write = 'on'",
                    "SELECT fencecache.collect_versions('offer:', 1000)"),
            Thread::startVirtualThread);
    waitForBlockedSession();
    runSql("ALTER TABLE offer ATTACH PARTITION offer_high DEFAULT");
    runRound();
    long version = getAnswer(readKey("offer:11")).version();

    lock.commit();
    cleanup.join();

    assertThat(getAnswer(readKey("offer:11")).version()).isEqualTo(version);
  }

  @Test
  void refusesOnlyRowThatCannotBePrinted() throws SQLException {
    runSql("DELETE FROM pg_enum WHERE enumlabel = 'staged'");
    runRound();
    List<Key> keys = List.of(Key.of("offer:1"), Key.of("offer:11"), Key.of("offer:12"));

    var results = query.readRows(readConnection, keys, Long.MAX_VALUE);

    assertThat(results.remove(Key.of("offer:11")).toString()).contains("INVALID_REQUEST", "enum");
    assertThat(results.values()).hasSize(2).hasOnlyElementsOfType(RowQuery.Sequenced.class);
  }

  private void runRound() throws SQLException {
    runSql(ROUND);
  }

  /** Exceeds the driver's {@code prepareThreshold}, so that the server keeps the plan. */
  private void prepareStatement(String key) {
    for (int index = 0; index < 10; index++) {
      assertThat(readKey(key)).isInstanceOf(Sequenced.class);
    }
  }

  private CompletableFuture<Result> startBlockedRead(String key) {
    var read = CompletableFuture.supplyAsync(() -> readKey(key), Thread::startVirtualThread);
    waitForBlockedSession();
    return read;
  }

  private Result readKey(String key) {
    try {
      return query.readRows(readConnection, List.of(Key.of(key)), Long.MAX_VALUE).get(Key.of(key));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Answer getAnswer(Result result) {
    assertThat(result).isInstanceOf(Sequenced.class);
    return ((Sequenced) result).answer();
  }
}
