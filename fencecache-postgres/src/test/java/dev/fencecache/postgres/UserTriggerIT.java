package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receipt describes the rows at commit, after the user's triggers, rules and cascades. */
class UserTriggerIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        CREATE TABLE page (
          id integer PRIMARY KEY, body bytea NOT NULL,
          parent_id integer REFERENCES page ON DELETE CASCADE);
        INSERT INTO page VALUES (1, 'old', NULL), (2, 'old', 1);
        CREATE FUNCTION rewrite_first_page() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE page SET body = 'rewritten' WHERE id = 1; RETURN NULL; END $$
        """);
    installTables(TableOptions.of("product"), new TableOptions("page", List.of(), "body", null));
    origin = startPrimaryOrigin();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE FUNCTION mark_deleted() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE product SET stock = -1 WHERE id = OLD.id; RETURN NULL; END $$;
        CREATE TRIGGER mark_deleted BEFORE DELETE ON product
        FOR EACH ROW EXECUTE FUNCTION mark_deleted()
        """,
        """
        CREATE RULE mark_deleted AS ON DELETE TO product
        DO INSTEAD UPDATE product SET stock = -1 WHERE id = OLD.id
        """,
        """
        CREATE FUNCTION reinsert_row() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO product VALUES (OLD.id, 0, -1); RETURN NULL; END $$;
        CREATE TRIGGER a_reinsert AFTER DELETE ON product
        FOR EACH ROW EXECUTE FUNCTION reinsert_row()
        """
      })
  void returnsInexactReceiptIfDeletedRowRemains(String definition) throws SQLException {
    runSql(definition);

    Receipt receipt = origin.commit(createWrite("product:1", null));

    assertThat(receipt.exact()).isFalse();
    assertThat(origin.readText("product:1")).contains("\"stock\":-1");
  }

  /** PostgreSQL fires triggers in the order of their names, so ours can be first or last. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRIGGER a_rewrite AFTER UPDATE ON page",
        "TRIGGER z_rewrite AFTER UPDATE ON page",
        "CONSTRAINT TRIGGER rewrite AFTER UPDATE ON page INITIALLY DEFERRED"
      })
  void returnsInexactReceiptWithFinalVersionIfValueIsRewritten(String trigger) throws SQLException {
    createRewriteTrigger(trigger);
    var transaction = createTransaction(createWrite("page:1", "new"));

    Receipt receipt = origin.startCommit(transaction).join();

    assertThat(receipt.exact()).as("exactness of a rewritten value").isFalse();
    assertThat(origin.readText("page:1")).isEqualTo("rewritten");
    assertThat(receipt.versions()).containsExactly(origin.read("page:1").version());
    assertThat(origin.startCommit(transaction).join())
        .usingRecursiveComparison()
        .ignoringFields("indirectKeyHashes")
        .isEqualTo(receipt);
    assertThat(origin.commit(createWrite("page:1", "other")).exact()).isTrue();
  }

  @Test
  void returnsInexactReceiptIfCascadeDeletesWrittenRow() {
    Receipt receipt = origin.commit(createWrite("page:2", "new"), createWrite("page:1", null));

    assertThat(receipt.exact()).isFalse();
    assertThat(origin.readText("page:2")).isNull();
  }

  @Test
  void doesNotReturnVersionThatTriggerOfAnotherTransactionWrote() throws SQLException {
    createRewriteTrigger("TRIGGER rewrite AFTER UPDATE ON page");

    List<Receipt> receipts =
        commitAsGroup(createWrite("page:1", "mine"), createWrite("page:2", "new"));

    assertThat(receipts.getFirst().versions()[0] == origin.read("page:1").version())
        .isEqualTo(origin.readText("page:1").equals("mine"));
  }

  @Test
  void keepsForeignKeyDeferredInDeferredTrigger() throws SQLException {
    runSql(
        """
        CREATE TABLE parent (id integer PRIMARY KEY);
        CREATE TABLE child (id integer REFERENCES parent INITIALLY DEFERRED);
        CREATE FUNCTION insert_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO child VALUES (NEW.id); INSERT INTO parent VALUES (NEW.price); RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER "Insert rows" AFTER INSERT ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION insert_rows()
        """);

    origin.commit(createWrite("product:7", "{\"price\":7}"));

    assertThatThrownBy(() -> origin.commit(createWrite("product:8", "{\"price\":9}")))
        .hasMessageContainingAll("INVALID_REQUEST", "child_id_fkey");
    assertThat(queryLong(connection, "SELECT sum(id) FROM child")).isEqualTo(7);
  }

  @Test
  void runsNestedDeferredTriggersInOrderOfPlainCommit() throws SQLException {
    runSql(
        """
        CREATE TABLE event (ordinal serial, name text);
        CREATE TABLE other (id integer CONSTRAINT c_log CHECK (id > 0));
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE product SET price = NEW.price + 1 WHERE id = NEW.id AND NEW.price < 4;
          INSERT INTO event (name) VALUES (TG_NAME || NEW.price);
          RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER a_log AFTER UPDATE ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION log_event();
        CREATE CONSTRAINT TRIGGER b_log AFTER UPDATE ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION log_event();
        CREATE CONSTRAINT TRIGGER c_log AFTER DELETE ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION log_event();
        CREATE CONSTRAINT TRIGGER d_log AFTER UPDATE ON product DEFERRABLE
        FOR EACH ROW EXECUTE FUNCTION log_event()
        """);
    String query =
        "WITH e AS (DELETE FROM event RETURNING *) SELECT array_agg(name ORDER BY ordinal) FROM e";
    runSql("UPDATE product SET price = 1 WHERE id = 1");
    List<String> expectedEvents = Sql.queryRow(connection, query).getStrings("array_agg");

    Receipt receipt = origin.commit(createWrite("product:1", "{\"price\":1}"));

    assertThat(Sql.queryRow(connection, query).getStrings("array_agg")).isEqualTo(expectedEvents);
    assertThat(receipt.versions()).containsExactly(origin.read("product:1").version());
  }

  @Test
  void refusesCommitWhoseDeferredTriggerTruncatesWrittenTable() throws SQLException {
    runSql(
        """
        CREATE FUNCTION truncate_pages() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN TRUNCATE page; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER truncate_pages AFTER DELETE ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION truncate_pages()
        """);

    assertThatThrownBy(
            () -> origin.commit(createWrite("page:1", "new"), createWrite("product:1", null)))
        .hasMessageContaining("UNAVAILABLE");
    assertThat(origin.readText("page:1")).isEqualTo("old");
  }

  @Test
  void coversTruncationThatCommitsBetweenCatalogCheckAndSnapshotOfRound() throws SQLException {
    runSql(
        """
        CREATE FUNCTION truncate_pages() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN TRUNCATE page; RETURN NULL; END $$;
        CREATE TRIGGER truncate_pages AFTER DELETE ON product EXECUTE FUNCTION truncate_pages()
        """);
    Connection lockHolder = blockRoundsAfterCatalogCheck();
    waitForBlockedSession();
    var commit = origin.startCommit(createTransaction(createWrite("product:1", null)));
    TestOrigin.waitUntil(() -> queryLong(connection, "SELECT count(*) FROM product") == 1);
    lockHolder.commit();

    Receipt receipt = commit.join();

    origin.probe();
    assertThat(receipt.indirectKeyHashes()).isNull();
    assertThat(receipt.position())
        .isGreaterThanOrEqualTo(
            queryLong(
                connection,
                "SELECT max(position) FROM fencecache.batch WHERE 'page:' = ANY (changed_prefixes)"));
    assertThat(origin.commit(createWrite("page:1", null)).indirectKeyHashes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER run AFTER INSERT ON product EXECUTE FUNCTION rewrite_first_page()",
        "CREATE RULE report AS ON DELETE TO product DO ALSO NOTIFY product",
        "CREATE TABLE offer (product_id integer REFERENCES product INITIALLY DEFERRED)",
        """
        CREATE TABLE offer (product_id integer REFERENCES product ON DELETE CASCADE)
        PARTITION BY LIST (product_id);
        CREATE TABLE other_offer PARTITION OF offer DEFAULT;
        CREATE TRIGGER run AFTER DELETE ON other_offer FOR EACH ROW EXECUTE FUNCTION rewrite_first_page()
        """,
        "ALTER TABLE product ADD created_at timestamptz DEFAULT now()",
        "ALTER TABLE product ADD created_at timestamptz DEFAULT CURRENT_TIMESTAMP",
        "ALTER TABLE product ADD created_at timestamp DEFAULT 'now'::text::timestamp",
        "CREATE DOMAIN instant timestamptz DEFAULT now(); ALTER TABLE product ADD created_at instant"
      })
  void givesEachCommitItsOwnTransactionIfSchemaCanTell(String definition) throws SQLException {
    runSql(definition);
    origin.commit(createWrite("product:1", "{}"));

    commitAsGroup(createWrite("product:3", "{}"), createWrite("product:4", "{}"));

    assertThat(queryLong(connection, "SELECT count(DISTINCT xmin::text) FROM product WHERE id > 2"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"45000", "U0001", "0A000", "42501", "55000"})
  void rejectsCommitThatTriggerRefusesWithOwnSqlState(String state) throws SQLException {
    runSql(
        """
        CREATE FUNCTION refuse_write() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE 'sold out' USING ERRCODE = '%s'; END $$;
        CREATE TRIGGER refuse_write BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION refuse_write()
        """
            .formatted(state));

    assertThatThrownBy(() -> origin.commit(createWrite("product:3", "{}")))
        .hasMessageContaining("INVALID_REQUEST: sold out");
  }

  @Test
  void acknowledgesSuppressedUpdateOfRowThatHasItsValues() throws SQLException {
    runSql(
        """
        CREATE TRIGGER suppress BEFORE UPDATE ON page
        FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
        """);

    Receipt receipt = origin.commit(createWrite("page:1", "old"));

    assertThat(receipt.versions()).containsExactly(origin.read("page:1").version());
  }

  @Test
  void rejectsWriteThatTriggerDiscards() throws SQLException {
    runSql(
        """
        CREATE FUNCTION discard_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER discard_write BEFORE INSERT OR UPDATE OR DELETE ON page
        FOR EACH ROW EXECUTE FUNCTION discard_write()
        """);

    for (Write write :
        List.of(
            createWrite("page:1", "new"),
            createWrite("page:2", null),
            createWrite("page:3", "new"))) {
      assertThatThrownBy(() -> origin.commit(write))
          .hasMessageContainingAll("INVALID_REQUEST", "suppressed");
    }
  }

  @Test
  void appliesInsertRule() throws SQLException {
    runSql("CREATE RULE copy AS ON INSERT TO page DO ALSO INSERT INTO product VALUES (NEW.id)");

    origin.commit(createWrite("page:3", "new"));

    assertThat(origin.readText("page:3")).isEqualTo("new");
    assertThat(origin.readText("product:3")).isNotNull();
  }

  private void createRewriteTrigger(String trigger) throws SQLException {
    runSql(
        "CREATE %s FOR EACH ROW WHEN (NEW.body = 'new') EXECUTE FUNCTION rewrite_first_page()"
            .formatted(trigger));
  }

  private List<Receipt> commitAsGroup(Write... writes) {
    return origin
        .startCommits(Stream.of(writes).map(TestOrigin::createTransaction).toList())
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
