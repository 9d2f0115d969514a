package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.SQLException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Statements that write rows indirectly or in several ways at once. A statement-level trigger
 * misses some of them, and so do the transition tables of some PostgreSQL releases.
 */
class WriteCoverageIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        INSERT INTO product VALUES (3, 30, 5);
        CREATE TABLE price_level (price integer PRIMARY KEY);
        INSERT INTO price_level VALUES (10), (20), (30);
        CREATE FUNCTION change_key() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.id := NEW.id + 100; RETURN NEW; END';
        CREATE FUNCTION update_third_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE product SET stock = 0 WHERE id = 3 AND NEW.id = 1; RETURN NULL; END'
        """);
    installTables(TableOptions.of("product"));
    origin = startPrimaryOrigin();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 2     | UPDATE product SET stock = 0 WHERE id < 3
          ``      | UPDATE product SET stock = 0 WHERE false
          1 9     | INSERT INTO product VALUES (1), (9) ON CONFLICT (id) DO UPDATE SET stock = 0
          1 2 9   | MERGE INTO product USING (VALUES (1), (2), (9)) s (id) ON product.id = s.id WHEN MATCHED AND s.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET stock = 0 WHEN NOT MATCHED THEN INSERT VALUES (s.id)
          1 2     | WITH a AS (UPDATE product SET stock = 0 WHERE id = 1) MERGE INTO product USING (VALUES (2)) s (id) ON product.id = s.id WHEN MATCHED THEN UPDATE SET stock = 0
          1 2     | WITH a AS (DELETE FROM product WHERE id = 1) MERGE INTO product USING (VALUES (2)) s (id) ON product.id = s.id WHEN MATCHED THEN DELETE
          8 9     | WITH a AS (INSERT INTO product VALUES (8)) MERGE INTO product USING (VALUES (9)) s (id) ON product.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
          1 2 3   | WITH a AS (UPDATE product SET stock = 0 WHERE id = 1), b AS (UPDATE product SET stock = 0 WHERE id = 2) INSERT INTO product VALUES (3) ON CONFLICT (id) DO UPDATE SET stock = 0
          0 1 2 3 | UPDATE product SET id = id - 1
          1 2     | SET session_replication_role = replica; UPDATE product SET stock = 0 WHERE id < 3
          1 2     | UPDATE product SET stock = length(set_config('session_replication_role', 'replica', true)) WHERE id < 3
          2 3     | BEGIN; SAVEPOINT s; UPDATE product SET stock = 0; ROLLBACK TO s; UPDATE product SET stock = 1 WHERE id > 1; COMMIT
          """)
  void recordsEachRowOfStatement(String expectedIds, String statement) throws SQLException {
    assertThat(listRecordedIds(statement)).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 101 | CREATE TRIGGER t BEFORE UPDATE ON product FOR EACH ROW EXECUTE FUNCTION change_key() | UPDATE product SET stock = 0 WHERE id = 1
          1 2 3 | CREATE TRIGGER a AFTER UPDATE ON product FOR EACH ROW EXECUTE FUNCTION update_third_row() | UPDATE product SET stock = 0 WHERE id < 3
          1 2 3 | CREATE TRIGGER z AFTER UPDATE ON product FOR EACH ROW EXECUTE FUNCTION update_third_row() | UPDATE product SET stock = 0 WHERE id < 3
          1 2 3 | CREATE CONSTRAINT TRIGGER t AFTER UPDATE ON product INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION update_third_row() | UPDATE product SET stock = 0 WHERE id < 3
          1 2   | CREATE VIEW v AS TABLE product | UPDATE v SET stock = 0 WHERE id < 3
          1 2   | CREATE TABLE r (id integer); CREATE RULE r AS ON INSERT TO r DO ALSO UPDATE product SET stock = 0 WHERE id = NEW.id | INSERT INTO r VALUES (1), (2)
          1 2   | ALTER TABLE product ADD FOREIGN KEY (price) REFERENCES price_level ON UPDATE CASCADE | UPDATE price_level SET price = price + 1 WHERE price < 30
          1 2   | ALTER TABLE product ADD FOREIGN KEY (price) REFERENCES price_level ON DELETE SET NULL | DELETE FROM price_level WHERE price < 30
          2 3   | UPDATE product SET stock = greatest(10, price - 10); ALTER TABLE product ADD UNIQUE (price), ADD FOREIGN KEY (stock) REFERENCES product (price) ON UPDATE CASCADE | UPDATE product SET price = 21 WHERE id = 2
          1 2 3 | ALTER TABLE product ADD FOREIGN KEY (price) REFERENCES price_level ON UPDATE CASCADE; CREATE TRIGGER t AFTER UPDATE ON product FOR EACH ROW EXECUTE FUNCTION update_third_row() | UPDATE price_level SET price = price + 1 WHERE price < 30
          1 2   | CREATE TABLE parent (LIKE product); ALTER TABLE product INHERIT parent | UPDATE parent SET stock = 0 WHERE id < 3
          1 2   | CREATE TABLE parent (LIKE product) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION product DEFAULT | UPDATE parent SET stock = 0 WHERE id < 3
          1 2   | ALTER TABLE product ALTER id TYPE bigint | UPDATE product SET stock = 0 WHERE id < 3
          """)
  void recordsEachRowAfterMigration(String expectedIds, String migration, String statement)
      throws SQLException {
    // The session plans the trigger function before the migration.
    runSql("UPDATE product SET stock = 1");
    runSql(migration);

    assertThat(listRecordedIds(statement)).isEqualTo(expectedIds);
  }

  /** Runs {@code statement}, and returns the sorted primary keys that it has invalidated. */
  private String listRecordedIds(String statement) throws SQLException {
    LogPosition start = origin.probe();
    runSql(statement);
    return origin.listInvalidations(start).stream()
        .map(key -> key.replace("product:", ""))
        .distinct()
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
