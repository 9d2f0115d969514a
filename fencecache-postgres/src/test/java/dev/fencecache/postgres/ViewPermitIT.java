package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No write under a permit reverts a later edit of rows or columns that only views cache. */
class ViewPermitIT extends ListingFixture {
  private static final String VARIANT_EDIT = "UPDATE variant SET price = 55 WHERE sku = 'L-1'";
  private static final Write SHOP_WRITE = createWrite("shop:1", "{\"name\": \"New\"}");
  private static final Write PRODUCT_DELETE = createWrite("product:42", null);

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql("CREATE TABLE shop AS TABLE seller; ALTER TABLE shop ADD PRIMARY KEY (id)");
    installTable("product");
    installTable("shop");
    installViews(CATALOG_VIEWS + "," + LISTING_VIEW);
    origin = startPrimaryOrigin();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE variant SET price = 1 | " + VARIANT_EDIT,
        "DELETE FROM variant | INSERT INTO variant VALUES ('D-1', 43)",
        "INSERT INTO variant VALUES ('L-1', 42) | DELETE FROM variant WHERE sku = 'L-1'",
        "UPDATE variant SET product_id = 42 | UPDATE variant SET product_id = 43",
        "UPDATE variant SET product_id = 43 | UPDATE variant SET product_id = NULL",
        "TRUNCATE variant | " + VARIANT_EDIT,
        "UPDATE offer SET price = 1 | UPDATE offer SET price = 55 WHERE product_id = 2",
        "INSERT INTO offer VALUES (2, 1) | DELETE FROM offer WHERE product_id = 2",
        "TRUNCATE offer | UPDATE offer SET stock = 0"
      })
  void refusesTriggerThatWouldRevertLaterEdit(String statement, String laterEdit)
      throws SQLException {
    assertTriggerIsRefused(statement, laterEdit, "SUPERSEDED");
  }

  @Test
  void refusesTriggerThatWouldRevertLaterTruncate() throws SQLException {
    assertTriggerIsRefused("INSERT INTO variant VALUES ('L-1', 42)", "TRUNCATE variant", "EXPIRED");
  }

  private void assertTriggerIsRefused(String statement, String laterEdit, String expectedOutcome)
      throws SQLException {
    createShopTrigger(statement);
    Permit permit = origin.drawPermit();
    runSql(laterEdit);
    long hash = hashRows();

    assertThat(origin.runCommit(permit, SHOP_WRITE)).isEqualTo(expectedOutcome);

    assertThat(hashRows()).isEqualTo(hash);
    assertThat(origin.runCommit(origin.drawPermit(), SHOP_WRITE)).isEqualTo("OK");
    assertThat(hashRows()).isNotEqualTo(hash);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE variant SET stock = 1",
        "INSERT INTO variant VALUES ('D-1', 43)",
        "UPDATE product SET title = 'Light' WHERE id = 42"
      })
  void appliesTriggerAfterEditOfOtherRowOrUncachedColumn(String laterEdit) throws SQLException {
    createShopTrigger("UPDATE variant SET price = 1 WHERE product_id = 42");
    Permit permit = origin.drawPermit();
    runSql(laterEdit);

    assertThat(origin.runCommit(permit, SHOP_WRITE)).isEqualTo("OK");
  }

  @ParameterizedTest
  @CsvSource({"L-1, SUPERSEDED", "L-2, OK"})
  void tellsRowsOfOneEmbedApart(String sku, String expectedOutcome) throws SQLException {
    createShopTrigger("UPDATE variant SET price = 1 WHERE sku = '" + sku + "'");
    Permit permit = origin.drawPermit();
    runSql(VARIANT_EDIT);

    assertThat(origin.runCommit(permit, SHOP_WRITE)).isEqualTo(expectedOutcome);
  }

  @Test
  void appliesWriteOfRootRowAfterEditOfItsEmbeds() throws SQLException {
    Permit permit = origin.drawPermit();
    runSql(VARIANT_EDIT);

    assertThat(origin.runCommit(permit, createWrite("product:42", "{\"title\": \"Light\"}")))
        .isEqualTo("OK");
  }

  @Test
  void ordersTriggersAndCascadesByTheirPermits() throws SQLException {
    createShopTrigger("UPDATE variant SET price = price + 1");
    List<Permit> permits = origin.drawPermits(3);

    assertThat(origin.runCommit(permits.get(0), SHOP_WRITE)).isEqualTo("OK");
    assertThat(origin.runCommit(permits.get(2), SHOP_WRITE)).isEqualTo("OK");

    assertThat(origin.runCommit(permits.get(1), PRODUCT_DELETE)).isEqualTo("SUPERSEDED");
  }

  @Test
  void refusesCascadeAfterSecondWriteOfEarlierTransaction() throws SQLException {
    Connection writer = beginTransaction("UPDATE variant SET price = 1 WHERE sku = 'L-2'");
    Permit permit = origin.drawPermit();
    Sql.runStatements(writer, VARIANT_EDIT);
    writer.commit();

    assertThat(origin.runCommit(permit, PRODUCT_DELETE)).isEqualTo("SUPERSEDED");
  }

  /** The open write has a lower write number than the summarized one, and a higher edit number. */
  @Test
  void refusesCascadeAfterEditThatOutlivesCleanup() throws SQLException {
    createShopTrigger("UPDATE variant SET price = 1 WHERE sku = 'L-2'");
    List<Permit> permits = origin.drawPermits(2);
    Connection writer = beginTransaction(VARIANT_EDIT);
    origin.drawPermit();
    assertThat(origin.runCommit(permits.get(0), SHOP_WRITE)).isEqualTo("OK");
    summarizeWrites();
    writer.commit();
    summarizeWrites();

    assertThat(origin.runCommit(permits.get(1), PRODUCT_DELETE)).isEqualTo("SUPERSEDED");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesDeleteButNotUpdateAfterEditOfColumnThatOnlyViewCaches(int writeCount)
      throws SQLException {
    runSql("ALTER TABLE variant DROP CONSTRAINT variant_label_id_fkey");
    installTable("variant", "stock");
    List<Permit> permits = origin.drawPermits(2);
    runSql(VARIANT_EDIT);
    List<Write> deletes =
        List.of(createWrite("variant:L-1", null), createWrite("variant:L-2", null));

    var commit =
        origin.startCommit(new TransactionRequest(permits.get(0), deletes.subList(0, writeCount)));

    assertThat(TestOrigin.getOutcome(commit)).isEqualTo("SUPERSEDED");
    assertThat(origin.runCommit(permits.get(1), createWrite("variant:L-1", "{\"stock\": 1}")))
        .isEqualTo("OK");
  }

  @ParameterizedTest
  @CsvSource({
    "read committed, false",
    "repeatable read, false",
    "serializable, false",
    "repeatable read, true"
  })
  void refusesInsertOfRowThatIsDeletedDuringCommit(String isolation, boolean isTableInstalled)
      throws Exception {
    createShopTrigger("INSERT INTO variant VALUES ('L-1', 42)");
    Connection lockHolder = blockWrites("shop");
    if (isTableInstalled) {
      installTable("variant");
    }
    closeResource(origin);
    runSql("ALTER ROLE postgres SET default_transaction_isolation = '" + isolation + "'");
    registerResource(() -> runSql("ALTER ROLE postgres RESET default_transaction_isolation"));
    origin = startPrimaryOrigin();
    var commit =
        origin.startCommit(new TransactionRequest(origin.drawPermit(), List.of(SHOP_WRITE)));
    String waiterQuery =
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND (classid, objid, objsubid) = (0, 1, 1)";
    TestOrigin.waitUntil(() -> queryLong(connection, waiterQuery) > 0);

    runSql("DELETE FROM variant");
    lockHolder.commit();

    assertThat(TestOrigin.getOutcome(commit)).isNotEqualTo("OK");
    assertThat(queryLong(connection, "SELECT count(*) FROM variant")).isZero();
    assertThat(origin.runCommit(origin.drawPermit(), SHOP_WRITE)).isEqualTo("OK");
  }

  @Test
  void refusesCascadeAfterTableThatHadTheEditIsUninstalled() throws SQLException {
    installTable("variant");
    Permit permit = origin.drawPermit();
    runSql(VARIANT_EDIT);
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("variant"), List.of()));

    assertThat(origin.runCommit(permit, PRODUCT_DELETE)).isEqualTo("EXPIRED");
  }

  @Test
  void appliesTriggerWhileViewIsNotServed() throws SQLException {
    createShopTrigger("UPDATE offer SET price = 1");
    runSql("ALTER TABLE product_category RENAME category_id TO group_id");

    assertThat(origin.runCommit(origin.drawPermit(), SHOP_WRITE)).isEqualTo("OK");
  }

  @Test
  void keepsEditKeysOutOfLogAndCollectsThem() throws Exception {
    closeResource(origin);
    origin = startOriginWithFrequentCleanup();
    LogPosition start = origin.probe();

    runSql(VARIANT_EDIT);

    assertThat(origin.listInvalidations(start))
        .filteredOn(key -> !key.startsWith("listing:"))
        .containsExactly("page:42");
    String countQuery =
        """
        SELECT count(*) FROM (SELECT key FROM fencecache.outbox UNION SELECT key FROM fencecache.write_summary) keys
         WHERE fencecache.is_edit_key(key)
        """;
    TestOrigin.waitUntil(() -> queryLong(connection, countQuery) == 0);
  }

  private void createShopTrigger(String statement) throws SQLException {
    runSql(
        """
        CREATE FUNCTION write_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
        CREATE TRIGGER write_rows AFTER UPDATE ON shop FOR EACH ROW EXECUTE FUNCTION write_rows()
        """
            .formatted(statement));
  }

  private long hashRows() {
    return queryLong(
        connection,
        """
        SELECT hashtext(concat(ARRAY(SELECT v FROM variant v ORDER BY 1), ARRAY(SELECT o FROM offer o ORDER BY 1)))
        """);
  }

  private void summarizeWrites() throws SQLException {
    origin.probe();
    runSql(
        """
        BEGIN; SET LOCAL fencecache.is_own_write = on;
        SELECT fencecache.summarize_rows(ARRAY(SELECT row_id FROM fencecache.list_writes('1:1:', snapshot)), true)
          FROM fencecache.lock_summaries(), (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head;
        COMMIT
        """);
  }
}
