package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.ViewFile;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to the catalog that stop the recording of writes, or change a value without a write. */
class CatalogFactIT extends PostgresFixture {
  private static final String SET_FLAG_SQL =
      "UPDATE pg_class SET relhastriggers = %s WHERE oid = '%s'::regclass;";
  private static final String SERIALIZABLE_SQL = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;";

  private TestOrigin origin;
  private LogPosition start;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        CREATE COLLATION shop_order (provider = icu, locale = 'en');
        CREATE TABLE book (id int PRIMARY KEY, shelf int, title text COLLATE shop_order, author text)
          PARTITION BY RANGE (id);
        CREATE TABLE book_low PARTITION OF book FOR VALUES FROM (0) TO (10);
        CREATE INDEX ON book (shelf)
        """);
    installTable("product", "price");
    installTable("book");
    String views =
        """
        {"views": {
          "titles": {"table": "book", "key": ["shelf"], "list": true, "order_by": ["title"]},
          "authors": {"table": "book", "key": ["shelf"], "list": true, "order_by": ["author"]}}}
        """;
    new Installer(connection).installViews(ViewFile.parseViews(views.getBytes(UTF_8)));
    origin = startPrimaryOrigin();
    start = origin.probe();
  }

  @Test
  void refusesReadsWhileTriggerFlagIsOff() throws SQLException {
    long version = origin.read("product:1").version();

    runSql(SET_FLAG_SQL.formatted(false, "product"));
    runSql("UPDATE product SET price = 77");

    assertThat(origin.listInvalidations(start)).containsExactly("product:*");
    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("trigger");
    installTable("product", "price");
    assertThat(origin.readText("product:1")).contains("77");
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"product", "book_low"})
  void invalidatesTableAfterTriggerFlagIsRestoredInSameTransaction(String table)
      throws SQLException {
    runSql(
        "BEGIN;"
            + SET_FLAG_SQL.formatted(false, table)
            + "INSERT INTO %s VALUES (3, 3);".formatted(table)
            + SET_FLAG_SQL.formatted(true, table)
            + "COMMIT");

    assertThat(origin.listInvalidations(start)).contains(table.replace("_low", "") + ":*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void invalidatesTableAfterUnrecordedWriterOutlastsTriggerFlag(String level) throws SQLException {
    // This keeps the predicate locks of a serializable writer beyond its commit.
    beginTransaction(SERIALIZABLE_SQL + "SELECT 1");
    runSql(SET_FLAG_SQL.formatted(false, "product"));
    Connection writer =
        beginTransaction(
            "SET TRANSACTION ISOLATION LEVEL " + level + "; UPDATE product SET price = 77");
    runSql(SET_FLAG_SQL.formatted(true, "product"));
    LogPosition restored = origin.probe();
    long version = origin.read("product:1").version();

    writer.commit();

    assertThat(origin.listInvalidations(restored)).containsExactly("product:*");
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
    assertThat(origin.listInvalidations(origin.probe())).isEmpty();
  }

  @Test
  void recordsMigrationBesidePredicateLocksWithoutProcess() throws SQLException {
    beginTransaction(SERIALIZABLE_SQL + "SELECT 1");
    runSql("CREATE TABLE invoice (price int)");
    // PostgreSQL also lists no process for the locks of transactions that it has summarized.
    runSql(
        "BEGIN;"
            + SERIALIZABLE_SQL
            + "INSERT INTO invoice SELECT price FROM product; PREPARE TRANSACTION 'invoice'");
    runSql("COMMIT PREPARED 'invoice'");
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_locks WHERE mode = 'SIReadLock'"))
        .isPositive();

    runSql("GRANT SELECT ON product TO PUBLIC");

    assertThat(origin.listInvalidations(start)).containsExactly("product:*");
  }

  @Test
  void invalidatesOnlyWrittenKeyOfSessionThatQuotesIdentifiers() throws SQLException {
    Connection writer = openSession();

    Sql.runStatements(
        writer, "SET quote_all_identifiers = on; UPDATE product SET price = 77 WHERE id = 1");

    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }

  @Test
  void refusesTriggerWhoseFunctionIsInAnotherSchema() throws SQLException {
    runSql(
        """
        DO $$ BEGIN EXECUTE (
          SELECT format('CREATE FUNCTION public.%1$I() RETURNS trigger LANGUAGE plpgsql
                           AS ''BEGIN RETURN NULL; END'';
                         CREATE OR REPLACE TRIGGER fencecache_record_write
                           AFTER INSERT OR UPDATE OR DELETE ON product
                           FOR EACH ROW EXECUTE FUNCTION public.%1$I();
                         ALTER TABLE product ENABLE ALWAYS TRIGGER fencecache_record_write', trigger_function)
            FROM fencecache.source_table WHERE table_name = 'product');
        END $$
        """);

    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("trigger");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON product TO PUBLIC",
        "ALTER TABLE product ADD note text",
        "ALTER TABLE product OWNER TO pg_monitor"
      })
  void invalidatesTableAfterTriggerFlagIsRestoredBesideMigration(String statement)
      throws SQLException {
    runSql(
        "BEGIN;"
            + SET_FLAG_SQL.formatted(false, "product")
            + "UPDATE product SET price = 77;"
            + SET_FLAG_SQL.formatted(true, "product")
            + statement
            + "; COMMIT");

    assertThat(origin.listInvalidations(start)).containsExactly("product:*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON product, book, book_low TO PUBLIC",
        "ALTER TABLE product ADD note text, ADD CHECK (stock >= 0), SET (fillfactor = 90)",
        "ALTER TABLE product OWNER TO pg_monitor",
        "ALTER TABLE product REPLICA IDENTITY FULL"
      })
  void invalidatesNothingAfterMigrationOfTrustedCatalog(String statement) throws SQLException {
    runSql(TRUST_CATALOG_SQL);
    installTable("book");

    runSql(statement);

    assertThat(origin.listInvalidations(start)).isEmpty();
  }

  @Test
  void invalidatesTableAfterChangeThatTrustDoesNotCover() throws SQLException {
    runSql(TRUST_CATALOG_SQL + "; TRUNCATE product");
    assertThat(origin.listInvalidations(start)).containsExactly("product:*");
    LogPosition truncated = origin.probe();

    runSql("SELECT fencecache.trust_catalog(false); GRANT SELECT ON product TO PUBLIC");
    assertThat(origin.listInvalidations(truncated)).containsExactly("product:*");

    runSql(TRUST_CATALOG_SQL + ";" + SET_FLAG_SQL.formatted(false, "product"));
    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("trigger");
  }

  @Test
  void servesTableAfterItsObjectsAreReassigned() throws SQLException {
    runSql("CREATE ROLE former_owner; ALTER TABLE product OWNER TO former_owner");
    LogPosition before = origin.probe();

    runSql("REASSIGN OWNED BY former_owner TO pg_monitor; DROP ROLE former_owner");
    assertThat(origin.listInvalidations(before)).containsExactly("product:*");
    LogPosition reassigned = origin.probe();
    runSql("UPDATE product SET price = 77 WHERE id = 1");

    assertThat(origin.listInvalidations(reassigned)).containsExactly("product:1");
    assertThat(origin.readText("product:1")).contains("77");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE book ADD FOREIGN KEY (shelf) REFERENCES product",
        "ALTER COLLATION shop_order RENAME TO shelf_order",
        "REINDEX TABLE product",
        "VACUUM (FREEZE, ANALYZE)"
      })
  void invalidatesNothingAfterMaintenance(String statement) throws SQLException {
    runSql(statement);

    assertThat(origin.listInvalidations(start)).isEmpty();
  }

  @Test
  void invalidatesListAfterVersionOfItsCollationChanges() throws SQLException {
    runSql("UPDATE pg_collation SET collversion = '1' WHERE collname = 'shop_order'");
    assertThat(origin.listInvalidations(start)).containsExactly("titles:*");
    LogPosition outdated = origin.probe();

    runSql("ALTER COLLATION shop_order REFRESH VERSION");

    assertThat(origin.listInvalidations(outdated)).containsExactly("titles:*");
  }

  @Test
  void invalidatesListAfterLocaleOfDatabaseChanges() throws SQLException {
    runSql(
        """
        UPDATE pg_database SET datcollate = CASE datcollate WHEN 'C' THEN 'POSIX' ELSE 'C' END
         WHERE datname = current_database()
        """);

    assertThat(origin.listInvalidations(start)).contains("authors:*").doesNotContain("titles:*");
  }
}
