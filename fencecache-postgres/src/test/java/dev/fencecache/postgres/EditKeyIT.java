package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edit keys of a table whose primary key is no view's key. */
class EditKeyIT extends ListingFixture {
  private static final String PAGE_VIEW =
      """
      "page": {"table": "product", "columns": ["title"], "embed": {"notes": {
        "table": "note", "on": ["product_id"], "columns": ["score"], "order_by": ["rank"]}}}
      """;

  /** Does not read the primary key. */
  private static final String CARD_VIEW =
      """
      "card": {"table": "product", "columns": ["title"],
               "aggregate": {"notes": {"table": "note", "on": ["product_id"], "sum": ["score"]}}}
      """;

  private static final String RANKED_VIEW =
      """
      "ranked": {"table": "note", "key": ["rank"], "columns": ["score"]}
      """;

  /** Without a hash of the primary key, the rows of one embed share an edit key. */
  private static final String UNHASHABLE_KEY_MIGRATION = "ALTER TABLE note ALTER id TYPE money";

  private static final String FIRST_ROW_EDIT = "UPDATE note SET score = 55 WHERE rank = 1";
  private static final Write SELLER_WRITE = createWrite("seller:1", "{\"name\": \"New\"}");

  private TestOrigin origin;

  @BeforeEach
  void createNotes() throws SQLException {
    runSql(
        """
        CREATE TABLE note (
          id integer PRIMARY KEY, other_id integer, product_id bigint, rank integer UNIQUE, score integer);
        CREATE INDEX ON note (product_id, rank);
        INSERT INTO note VALUES (1, 3, 42, 1, 0), (2, 4, 42, 2, 0)
        """);
    installTable("seller");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "integer | id | OK",
        "bigint | (id::bigint << 32) + 3 - id | OK",
        "numeric | id | OK",
        "varchar | id | OK",
        "timestamptz | to_timestamp(id) | OK",
        "bytea | int4send(id) | OK",
        "money | id | SUPERSEDED"
      })
  void tellsRowsApartByHashablePrimaryKey(String type, String value, String expectedOutcome)
      throws SQLException {
    runSql("ALTER TABLE note ALTER id TYPE %s USING %s".formatted(type, value));
    installAndStart(PAGE_VIEW, "UPDATE note SET score = score + 1 WHERE rank = 1");
    Permit permit = origin.drawPermit();
    runSql("UPDATE note SET score = 55 WHERE rank = 2");

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo(expectedOutcome);

    assertLaterEditSupersedes(
        "BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL bytea_output = escape; %s; COMMIT"
            .formatted(FIRST_ROW_EDIT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTriggerAfterEditThatSetKeyToNull(boolean isKeyShared) throws SQLException {
    if (isKeyShared) {
      runSql(UNHASHABLE_KEY_MIGRATION);
    }
    installAndStart(PAGE_VIEW, "UPDATE note SET product_id = 43");

    assertLaterEditSupersedes("UPDATE note SET product_id = NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE note RENAME id TO note_id",
        "ALTER TABLE note DROP id",
        "ALTER TABLE note DROP id; ALTER TABLE note ADD id json",
        "ALTER TABLE note DROP id; ALTER TABLE note ADD id integer",
        "ALTER TABLE note DROP id; ALTER TABLE note RENAME other_id TO id",
        """
        ALTER TABLE note RENAME id TO note_id; UPDATE note SET score = 55;
        ALTER TABLE note RENAME note_id TO id
        """
      })
  void keepsLaterEditsAndCachedValuesAcrossChangeOfPrimaryKey(String migration)
      throws SQLException {
    installAndStart(CARD_VIEW, "UPDATE note SET score = score + 1 WHERE rank = 1");
    runSql("SELECT fencecache.trust_catalog()");
    Permit permit = origin.drawPermit();
    LogPosition start = origin.probe();
    runSql(migration.contains("UPDATE") ? "SELECT" : FIRST_ROW_EDIT);

    runSql(migration);

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("EXPIRED");
    runSql("UPDATE note SET score = 56");
    assertThat(origin.listInvalidations(start)).containsOnly("card:42");
    assertThat(origin.readText("card:42")).contains("112");
    assertLaterEditSupersedes(FIRST_ROW_EDIT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM note WHERE rank = 1", "UPDATE note SET rank = 9 WHERE id = 1"})
  void refusesTriggerThatRestoresUniqueKeyUnderNewPrimaryKey(String laterEdit) throws SQLException {
    installAndStart(
        RANKED_VIEW,
        "INSERT INTO note (id, rank, score) VALUES (7, 1, 5) ON CONFLICT (rank) DO UPDATE SET score = 5");

    assertLaterEditSupersedes(laterEdit);
  }

  @Test
  void refusesTriggerThatReplacesFilteredRowUnderNewPrimaryKey() throws SQLException {
    runSql(
        """
        ALTER TABLE note DROP CONSTRAINT note_rank_key, ADD is_active boolean NOT NULL DEFAULT true;
        CREATE UNIQUE INDEX ON note (rank) WHERE is_active
        """);
    installAndStart(
        """
        "ranked": {"table": "note", "key": ["rank"], "columns": ["score"], "where": {"is_active": true}}
        """,
        "INSERT INTO note (id, rank, score) VALUES (7, 1, 5) ON CONFLICT DO NOTHING");

    assertLaterEditSupersedes("UPDATE note SET is_active = false WHERE rank = 1");
  }

  @Test
  void refusesTriggerThatRestoresEnumKeyUnderNewPrimaryKey() throws SQLException {
    runSql(
        """
        CREATE TYPE size AS ENUM ('1', '2');
        ALTER TABLE note ALTER rank TYPE size USING rank::text::size
        """);
    installAndStart(RANKED_VIEW, "INSERT INTO note (id, rank, score) VALUES (7, '1', 5)");

    assertLaterEditSupersedes("DELETE FROM note WHERE id = 1");
  }

  @Test
  void tellsRowsApartWhoseUniqueKeyIsNull() throws SQLException {
    installAndStart(RANKED_VIEW, "INSERT INTO note (id) VALUES (7)");
    Permit permit = origin.drawPermit();
    runSql("INSERT INTO note (id) VALUES (8)");

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("OK");
  }

  @Test
  void tellsParentsApartIfPartOfPrimaryKeyHasNoHash() throws SQLException {
    runSql(UNHASHABLE_KEY_MIGRATION);
    runSql("UPDATE note SET other_id = 1, product_id = 41 + rank");
    runSql("ALTER TABLE note DROP CONSTRAINT note_pkey, ADD PRIMARY KEY (other_id, id)");
    installAndStart(CARD_VIEW, "UPDATE note SET score = score + 1 WHERE rank = 1");
    Permit permit = origin.drawPermit();
    runSql("UPDATE note SET score = 55 WHERE rank = 2");

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("OK");

    assertLaterEditSupersedes(FIRST_ROW_EDIT);
  }

  @Test
  void usesNewPrimaryKeyAfterInstall() throws SQLException {
    installAndStart(CARD_VIEW, "UPDATE note SET score = 1 WHERE rank = 2");
    runSql("ALTER TABLE note DROP id, ADD PRIMARY KEY (other_id)");
    installViews(CARD_VIEW);
    Permit permit = origin.drawPermit();
    runSql(FIRST_ROW_EDIT);

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("OK");
  }

  @Test
  void expiresPermitAfterInvalidationWithoutEdit() throws SQLException {
    installAndStart(PAGE_VIEW, "UPDATE note SET score = 1");
    Permit permit = origin.drawPermit();
    runSql("GRANT SELECT ON product TO PUBLIC");

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("EXPIRED");

    runSql("DROP TRIGGER write_notes ON seller");
    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("EXPIRED");
  }

  @Test
  void refusesCommitWhoseSnapshotPrecedesChangeOfPrimaryKey() throws SQLException {
    installAndStart(CARD_VIEW, "NULL");
    Permit permit = origin.drawPermit();
    runSql(FIRST_ROW_EDIT);
    Connection commit = beginRepeatableRead();
    runSql("ALTER TABLE note RENAME id TO note_id");

    assertThatThrownBy(() -> updateNotes(commit, permit))
        .hasMessageMatching("(?s).*(was altered|a permit expired).*");
  }

  @Test
  void visitsWritesOfSharedKeyOncePerSnapshotAboveReadCommitted() throws SQLException {
    int rowCount = 200;
    runSql(
        "INSERT INTO note SELECT id, 0, 42, id, 0 FROM generate_series(3, %s) id"
            .formatted(rowCount));
    runSql(UNHASHABLE_KEY_MIGRATION);
    installAndStart(PAGE_VIEW, "NULL");
    Permit permit = origin.drawPermit();
    Connection commit = beginRepeatableRead();

    updateNotes(commit, permit);

    assertThat(
            queryLong(
                commit, "pg_stat_get_xact_tuples_returned('fencecache.outbox_keys'::regclass)"))
        .isBetween((long) rowCount, 10L * rowCount);
  }

  private Connection beginRepeatableRead() throws SQLException {
    return beginTransaction(
        """
        SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
        SET LOCAL fencecache.is_own_write = on; SET LOCAL enable_seqscan = off; SELECT FROM seller
        """);
  }

  /** Makes the writes and checks of a commit whose trigger updates every note. */
  private static void updateNotes(Connection commit, Permit permit) throws SQLException {
    Sql.runStatements(
        commit,
        """
        UPDATE note SET score = 1;
        SELECT fencecache.record_permit_since(%s, 0);
        SELECT fencecache.find_indirect_refusal('{}')
        """
            .formatted(permit.number()));
  }

  private void installAndStart(String view, String triggerStatement) throws SQLException {
    runSql(
        """
        CREATE FUNCTION write_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
        CREATE TRIGGER write_notes AFTER UPDATE ON seller FOR EACH ROW EXECUTE FUNCTION write_notes()
        """
            .formatted(triggerStatement));
    installViews(view);
    origin = startPrimaryOrigin();
    awaitListings(origin);
  }

  private void assertLaterEditSupersedes(String laterEdit) throws SQLException {
    Permit permit = origin.drawPermit();
    runSql(laterEdit);

    assertThat(origin.runCommit(permit, SELLER_WRITE)).isEqualTo("SUPERSEDED");
    assertThat(origin.runCommit(origin.drawPermit(), SELLER_WRITE)).isEqualTo("OK");
  }
}
