package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late write's trigger cannot restore, under a new primary key, a row of a unique index. */
class UniqueKeyIT extends ListingFixture {
  private static final String TAG_COLUMNS =
      "(id serial, product_id bigint NOT NULL DEFAULT 42, name text, is_active boolean DEFAULT true)";
  private static final String NAME_INDEX = "CREATE UNIQUE INDEX tag_name ON tag (product_id, name)";
  private static final String PARTITION_SQL =
      """
      DROP TABLE tag;
      CREATE TABLE tag %s PARTITION BY LIST (product_id); ALTER TABLE tag ADD PRIMARY KEY (product_id, id);
      CREATE TABLE tag_42 PARTITION OF tag FOR VALUES IN (42); CREATE TABLE tag_43 PARTITION OF tag FOR VALUES IN (43);
      INSERT INTO tag (name) VALUES ('1'), ('2'), ('3');
      """
          .formatted(TAG_COLUMNS);
  private static final String LIST_VIEW =
      """
      "tags": {"table": "tag", "key": ["product_id"], "list": true, "columns": ["is_active"], "order_by": ["id"]}
      """;
  private static final String JOINED_KEY_VIEW =
      """
      "tagged": {"table": "product", "key": ["tag.name"], "list": true, "columns": ["title"], "page_size": 5,
                 "order_by": ["id"], "join": {"tag": {"table": "tag", "on": ["product_id"]}}}
      """;

  private TestOrigin origin;

  /** A write of a seller inserts a tag with its name. */
  @BeforeEach
  void createTags() throws SQLException {
    runSql(
        """
        CREATE TABLE tag %s; ALTER TABLE tag ADD PRIMARY KEY (id); CREATE INDEX ON tag (product_id, id);
        INSERT INTO tag (name) VALUES ('1'), ('2'), ('3');
        CREATE FUNCTION insert_tag() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE
          inserted tag;
        BEGIN
          inserted.name := NEW.name;
          INSERT INTO tag (name) VALUES (inserted.name);
          RETURN NULL;
        END $$;
        CREATE TRIGGER insert_tag AFTER UPDATE ON seller FOR EACH ROW EXECUTE FUNCTION insert_tag()
        """
            .formatted(TAG_COLUMNS));
    installTable("seller");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", LIST_VIEW, JOINED_KEY_VIEW})
  void refusesRestoredRowOfTableListOrJoin(String view) throws SQLException {
    runSql(NAME_INDEX + "; CREATE INDEX ON tag (name)");
    installAndStart(view);

    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 1", "1");
    assertOnlyRestoredRowIsRefused("UPDATE tag SET name = '9' WHERE id = 2", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE UNIQUE INDEX ON tag (product_id, ltrim(name, '0')) | DELETE FROM tag | 01
          CREATE UNIQUE INDEX ON tag (name) INCLUDE (id) WHERE is_active | UPDATE tag SET is_active = false | 1
          ALTER TABLE tag ADD UNIQUE (name) DEFERRABLE INITIALLY DEFERRED | DELETE FROM tag | 1
          ALTER TABLE tag ADD note text, ADD UNIQUE NULLS NOT DISTINCT (name, note) | DELETE FROM tag | 1
          ALTER TABLE tag ADD EXCLUDE USING hash (name WITH =) | DELETE FROM tag | 1
          ALTER TABLE tag ALTER name TYPE money USING name::money, ADD UNIQUE (name) | DELETE FROM tag | 1.00
          ALTER TABLE tag ALTER name TYPE numeric USING name::numeric, ADD UNIQUE (name) | DELETE FROM tag | 1.00
          CREATE COLLATION numeric_order (provider = icu, locale = 'und-u-kn', deterministic = false); \
          CREATE UNIQUE INDEX ON tag (name COLLATE numeric_order) | DELETE FROM tag | 01
          CREATE TYPE state AS ENUM ('on', 'off'); ALTER TABLE tag ADD state state DEFAULT 'on'; \
          CREATE UNIQUE INDEX ON tag ((name::int)) WHERE state = 'on' | UPDATE tag SET state = 'off', name = 'x' | 01
          """)
  void identifiesRowsByEachKindOfIndex(String migration, String laterEdit, String name)
      throws SQLException {
    runSql(migration);
    installAndStart("");

    assertOnlyRestoredRowIsRefused(laterEdit, name);
    runSql("UPDATE tag SET is_active = false; DELETE FROM tag");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read"})
  void usesIndexThatIsCreatedAfterInstall(String isolation) throws SQLException {
    installAndStart("");
    runSql("CREATE UNIQUE INDEX ON tag ((-id))");
    Connection writer = beginTransaction("DELETE FROM tag WHERE id = 3");
    writer.commit();
    Sql.runStatements(writer, "SET TRANSACTION ISOLATION LEVEL %s; SELECT".formatted(isolation));
    runSql(NAME_INDEX);
    Permit permit = drawPermit();

    Sql.runStatements(writer, "UPDATE tag SET name = '9' WHERE id = 1");
    writer.commit();

    assertThat(insertTag(permit, "1")).isEqualTo("SUPERSEDED");
    assertOnlyRestoredRowIsRefused("DELETE FROM tag", "2");
  }

  @Test
  void ignoresIndexThatIsDroppedAfterInstall() throws SQLException {
    runSql(NAME_INDEX);
    installAndStart(LIST_VIEW);
    runSql("DELETE FROM tag WHERE id = 3; DROP INDEX tag_name");
    Permit permit = drawPermit();
    runSql("DELETE FROM tag");

    assertThat(insertTag(permit, "1")).isEqualTo("OK");

    runSql("ALTER TABLE tag DROP name; UPDATE tag SET is_active = false");
    assertThat(origin.readText("tags:42")).isEqualTo("[{\"is_active\":false}]");
  }

  @Test
  void keepsEditAcrossReplacedIndexAndRenamedColumn() throws SQLException {
    runSql(
        "ALTER TABLE tag ADD zone integer DEFAULT 1; CREATE UNIQUE INDEX old ON tag (zone, name)");
    installAndStart(LIST_VIEW);
    Permit permit = drawPermit();
    runSql("DELETE FROM tag WHERE id = 1");

    runSql(
        """
        BEGIN; ALTER TABLE tag RENAME zone TO area; DROP INDEX old;
        CREATE UNIQUE INDEX ON tag (area, name); COMMIT
        """);

    assertThat(insertTag(permit, "1")).isEqualTo("SUPERSEDED");
    assertOnlyRestoredRowIsRefused("DELETE FROM tag", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tag", "tag_42"})
  void usesIndexOfPartitionedTableOrPartition(String indexedTable) throws SQLException {
    runSql(
        """
        DROP TABLE tag;
        CREATE TABLE tag %s PARTITION BY LIST (product_id); ALTER TABLE tag ADD PRIMARY KEY (product_id, id);
        CREATE TABLE tag_42 (name text, is_active boolean, product_id bigint NOT NULL, id integer NOT NULL);
        ALTER TABLE tag ATTACH PARTITION tag_42 FOR VALUES IN (42);
        INSERT INTO tag (name) VALUES ('1'), ('2'), ('3')
        """
            .formatted(TAG_COLUMNS));
    installAndStart("");
    runSql("DELETE FROM tag WHERE id = 3");
    runSql("CREATE UNIQUE INDEX ON %s (product_id, name)".formatted(indexedTable));

    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 1", "1");
    installTable("tag");
    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 2", "2");
  }

  @Test
  void usesPartitionIndexThatIsNewerThanPlanOfTrigger() throws SQLException {
    runSql(PARTITION_SQL + "CREATE UNIQUE INDEX ON tag_43 (product_id, name)");
    installAndStart(LIST_VIEW);
    runSql("DELETE FROM tag WHERE id = 3");

    runSql("CREATE UNIQUE INDEX ON tag_42 (product_id, name)");

    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 1", "1");
  }

  @Test
  void expiresPermitIfPartitionGetsIndex() throws SQLException {
    runSql(PARTITION_SQL + "CREATE UNIQUE INDEX ON tag_42 (product_id, name)");
    installAndStart(LIST_VIEW);
    Permit permit = drawPermit();

    runSql("CREATE UNIQUE INDEX ON tag_43 (product_id, name)");

    assertThat(insertTag(permit, "4")).isEqualTo("EXPIRED");
    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 2", "2");
  }

  @Test
  void keepsPermitAcrossAdoptedIndexesAndNewPartition() throws SQLException {
    runSql(
        PARTITION_SQL
            + "CREATE UNIQUE INDEX ON tag_42 (product_id, name);"
            + "CREATE UNIQUE INDEX ON tag_43 (product_id, name)");
    installAndStart(LIST_VIEW);
    origin.probe();
    List<Permit> permits = origin.drawPermits(2);
    runSql("DELETE FROM tag WHERE id = 1");

    runSql(NAME_INDEX + "; CREATE TABLE tag_44 PARTITION OF tag FOR VALUES IN (44)");

    assertThat(insertTag(permits.get(0), "1")).isEqualTo("SUPERSEDED");
    assertThat(insertTag(permits.get(1), "4")).isEqualTo("OK");
  }

  @Test
  void expiresPermitIfNewPartitionTakesRowsOfDefaultPartition() throws SQLException {
    runSql(PARTITION_SQL.replace("FOR VALUES IN (42)", "DEFAULT") + NAME_INDEX);
    installAndStart(LIST_VIEW);
    origin.probe();
    Permit permit = drawPermit();
    runSql("DELETE FROM tag");

    runSql("CREATE TABLE tag_new PARTITION OF tag FOR VALUES IN (42)");
    origin.probe();

    assertThat(insertTag(permit, "1")).isEqualTo("EXPIRED");
    assertThat(insertTag(drawPermit(), "1")).isEqualTo("OK");
  }

  @Test
  void expiresPermitWhenIndexBecomesValid() throws SQLException {
    String validitySql =
        "UPDATE pg_index SET indisvalid = %s WHERE indexrelid = 'tag_name'::regclass";
    runSql(NAME_INDEX + ";" + validitySql.formatted(false));
    installAndStart(LIST_VIEW);
    Permit permit = drawPermit();

    runSql(validitySql.formatted(true));

    assertThat(insertTag(permit, "4")).isEqualTo("EXPIRED");
  }

  @Test
  void releasesKeyWhoseNewValueHasSameHash() throws SQLException {
    runSql(
        """
        ALTER TABLE tag ADD weight numeric DEFAULT 5;
        CREATE UNIQUE INDEX ON tag (name, weight) WHERE product_id > 0
        """);
    installAndStart(LIST_VIEW);
    Permit permit = drawPermit();

    runSql("UPDATE tag SET weight = -weight");

    assertThat(insertTag(permit, "1")).isEqualTo("SUPERSEDED");
  }

  @Test
  void identifiesRowByIndexOnConstant() throws SQLException {
    runSql("DELETE FROM tag WHERE id > 1; CREATE UNIQUE INDEX ON tag ((true))");
    installAndStart("");
    Permit permit = drawPermit();

    runSql("UPDATE tag SET name = '2'; DELETE FROM tag");

    assertThat(insertTag(permit, "1")).isEqualTo("SUPERSEDED");
    assertThat(insertTag(drawPermit(), "1")).isEqualTo("OK");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE EXTENSION citext; ALTER TABLE tag ALTER name TYPE citext",
        "CREATE UNIQUE INDEX ON tag (name, product_id); DROP INDEX tag_name",
        "DROP INDEX tag_name"
      })
  void expiresPermitIfIndexChanges(String migration) throws SQLException {
    installAndStart(LIST_VIEW);
    runSql(NAME_INDEX + "; INSERT INTO tag (name) VALUES ('Sale')");
    Permit permit = drawPermit();
    runSql("DELETE FROM tag");

    runSql(migration);

    assertThat(insertTag(permit, "Sale")).isEqualTo("EXPIRED");
    assertThat(insertTag(drawPermit(), "Sale")).isEqualTo("OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", LIST_VIEW, JOINED_KEY_VIEW})
  void invalidatesNothingForIndexBuildAndKeepsPermitAcrossReindex(String view) throws SQLException {
    runSql("CREATE INDEX ON tag (name)");
    installAndStart(view);
    LogPosition start = origin.probe();

    runSql("CREATE UNIQUE INDEX CONCURRENTLY ON tag (lower(name)) WHERE product_id IN (42, 43)");
    runSql(NAME_INDEX);
    Permit permit = drawPermit();
    runSql("REINDEX TABLE CONCURRENTLY tag");
    runSql("REINDEX TABLE tag");
    origin.probe();

    assertThat(origin.listInvalidations(start)).isEmpty();
    assertThat(insertTag(permit, "4")).isEqualTo("OK");
  }

  @Test
  void recordsNoKeyForRowThatKeepsItsIndexEntry() throws SQLException {
    runSql(
        """
        ALTER TABLE tag ADD state text DEFAULT 'new'; CREATE UNIQUE INDEX ON tag (name) WHERE state <> 'closed';
        CREATE OR REPLACE FUNCTION insert_tag() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN UPDATE tag SET state = 'outdated'; RETURN NULL; END$$
        """);
    installAndStart(LIST_VIEW);
    Permit permit = drawPermit();

    runSql("UPDATE tag SET state = 'exported'");

    assertThat(insertTag(permit, "1")).isEqualTo("OK");
    permit = drawPermit();
    runSql("UPDATE tag SET state = 'closed'");
    assertThat(insertTag(permit, "2")).isEqualTo("SUPERSEDED");
  }

  /** The expressions are those of an index whose schema or type is renamed during planning. */
  @ParameterizedTest
  @ValueSource(strings = {"name::old_schema.state", "name::public.old_state"})
  void keepsExpressionThatNamesRenamedObject(String expression) throws SQLException {
    assertThat(
            Sql.queryRow(
                    connection,
                    "SELECT fencecache.find_hashable_sql(NULL::tag, ?) AS sql",
                    expression)
                .getString("sql"))
        .isEqualTo(expression);
  }

  @Test
  void evaluatesNoPredicateWithTypeOfOtherRole() throws SQLException {
    runSql(
        """
        CREATE ROLE type_owner; CREATE TYPE state AS ENUM ('on'); ALTER TYPE state OWNER TO type_owner;
        ALTER TABLE tag ADD state state DEFAULT 'on'; CREATE UNIQUE INDEX ON tag (name) WHERE state = 'on'
        """);
    registerResource(() -> runSql("DROP OWNED BY type_owner CASCADE; DROP ROLE type_owner"));
    installAndStart(LIST_VIEW);
    runSql("DELETE FROM tag WHERE id = 3");

    runSql(
        """
        CREATE FUNCTION reject_call() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN ASSERT false; END';
        ALTER TYPE state RENAME TO old_state; CREATE DOMAIN state AS old_state CHECK (reject_call())
        """);

    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 1", "1");
  }

  @Test
  void runsNoUserFunctionAndComparesRemainingColumns() throws SQLException {
    runSql(
        """
        CREATE FUNCTION parse_name(name text) RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $$
        BEGIN
          ASSERT current_setting('test.is_deleting', true) IS DISTINCT FROM 'on';
          RETURN name::integer;
        END $$;
        CREATE UNIQUE INDEX ON tag (product_id, parse_name(name));
        INSERT INTO tag (product_id, name) VALUES (43, '1')
        """);
    installAndStart("");
    Permit permit = drawPermit();
    runSql("DELETE FROM tag WHERE product_id = 43; INSERT INTO tag (name) VALUES ('4')");
    assertThat(insertTag(permit, "5")).isEqualTo("OK");
    permit = drawPermit();

    runSql("BEGIN; SET LOCAL test.is_deleting = on; DELETE FROM tag WHERE id = 1; COMMIT");

    assertThat(insertTag(permit, "01")).isEqualTo("SUPERSEDED");
  }

  @Test
  void invalidatesOnceIfIndexPredicateHasRenamedLabel() throws SQLException {
    runSql(
        """
        CREATE TYPE state AS ENUM ('on'); ALTER TABLE tag ADD state state DEFAULT 'on';
        CREATE UNIQUE INDEX ON tag (name) WHERE state = 'on'
        """);
    installAndStart(LIST_VIEW);
    runSql("DELETE FROM tag WHERE id = 3; ALTER TYPE state RENAME VALUE 'on' TO 'yes'");
    Permit permit = drawPermit();

    runSql("DELETE FROM tag WHERE id = 1");

    assertThat(insertTag(permit, "1")).isIn("SUPERSEDED", "EXPIRED");
    LogPosition start = origin.probe();
    assertOnlyRestoredRowIsRefused("DELETE FROM tag WHERE id = 2", "2");
    assertThat(origin.listInvalidations(start)).containsOnly("tags:42", "seller:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", NAME_INDEX})
  void appendsRowsWhileOthersAreInsertedEditedAndDeleted(String migration) throws SQLException {
    runSql(migration);
    installAndStart(LIST_VIEW);
    runSql("INSERT INTO tag (name) VALUES (NULL)");
    List<Permit> permits = origin.drawPermits(2);

    runSql(
        """
        DELETE FROM tag WHERE name IS NULL OR id = 1; UPDATE tag SET name = name || '0';
        INSERT INTO tag (name) VALUES ('4')
        """);

    assertThat(insertTag(permits.get(0), "5")).isEqualTo("OK");
    runSql("ALTER TABLE seller ALTER name DROP NOT NULL");
    permits = List.of(drawPermit());
    runSql("INSERT INTO tag (name) VALUES (NULL); DELETE FROM tag");
    assertThat(origin.runCommit(permits.getFirst(), createWrite("seller:1", "{\"name\": null}")))
        .isEqualTo("OK");
  }

  @Test
  void ordersCommitsByTheirPermits() throws SQLException {
    runSql(NAME_INDEX);
    installAndStart("");
    List<Permit> permits = origin.drawPermits(3);

    assertThat(origin.runCommit(permits.get(1), createWrite("tag:1", null))).isEqualTo("OK");

    assertThat(insertTag(permits.get(0), "1")).isEqualTo("SUPERSEDED");
    assertThat(insertTag(permits.get(2), "1")).isEqualTo("OK");
  }

  @Test
  void comparesRowThatWriteNamesOnlyByItsKey() throws SQLException {
    runSql(NAME_INDEX);
    installAndStart("");
    List<Permit> permits = origin.drawPermits(2);
    runSql("DELETE FROM tag");
    List<Write> writes =
        List.of(
            createWrite("tag:8", "{\"name\": \"2\"}"),
            createWrite("seller:1", "{\"name\": \"3\"}"));

    assertThat(origin.runCommit(permits.get(0), createWrite("tag:7", "{\"name\": \"1\"}")))
        .isEqualTo("OK");
    assertThat(
            TestOrigin.getOutcome(
                origin.startCommit(new TransactionRequest(permits.get(1), writes))))
        .isEqualTo("SUPERSEDED");
  }

  private void installAndStart(String view) throws SQLException {
    if (view.isEmpty()) {
      installTable("tag");
    } else {
      installViews(view);
    }
    origin = startPrimaryOrigin();
    awaitListings(origin);
  }

  /** Follows the round that records earlier migrations, which would expire the permit. */
  private Permit drawPermit() {
    origin.probe();
    return origin.drawPermit();
  }

  private String insertTag(Permit permit, String name) {
    return origin.runCommit(permit, createWrite("seller:1", "{\"name\": \"%s\"}".formatted(name)));
  }

  private void assertOnlyRestoredRowIsRefused(String laterEdit, String name) throws SQLException {
    origin.probe();
    List<Permit> permits = origin.drawPermits(2);
    runSql(laterEdit);

    assertThat(insertTag(permits.get(0), name)).isEqualTo("SUPERSEDED");
    assertThat(insertTag(permits.get(1), "7" + name)).isEqualTo("OK");
    assertThat(insertTag(origin.drawPermit(), name)).isEqualTo("OK");
  }
}
