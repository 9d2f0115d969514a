package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The trigger records one key if an update keeps the key, and both if it changes any part. */
class KeyChangeIT extends PostgresFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          smallint    | 1                                    | 2
          bigint      | 1                                    | 4294967297
          text        | a                                    | A
          varchar(9)  | a                                    | A
          date        | 2025-01-01                           | 2025-01-02
          timestamptz | 2025-01-01T00:00:00Z                 | 2025-01-01T00:00:00.000001Z
          uuid        | 00000000-0000-0000-0000-000000000001 | 00000000-0000-0000-0000-000000000002
          """)
  void recordsKeysOfEachType(String type, String oldKey, String newKey) throws SQLException {
    runSql(
        "CREATE TABLE item (id %s PRIMARY KEY); INSERT INTO item VALUES ('%s')"
            .formatted(type, oldKey));
    installTables(TableOptions.of("item"));
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql(
        "UPDATE item SET id = id; UPDATE item SET id = '%s'; DELETE FROM item".formatted(newKey));

    assertThat(origin.listInvalidations(start))
        .containsExactly("item:" + oldKey, "item:" + oldKey, "item:" + newKey, "item:" + newKey);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          item:1:a          | UPDATE item SET id = 1 WHERE id = 1
          item:1:a item:1:A | UPDATE item SET code = 'A' WHERE id = 1
          item:1:a item:3:a | UPDATE item SET id = 3 WHERE id = 1
          item:1:a          | UPDATE item SET code = NULL WHERE id = 1
          item:1:a          | UPDATE item SET id = 3, code = NULL WHERE id = 1
          item:2:b          | UPDATE item SET code = 'b' WHERE id = 2
          ``                | UPDATE item SET id = NULL, code = 'b' WHERE id = 2
          item:1:a          | DELETE FROM item
          """)
  void recordsCompositeKeysWithNullableParts(String expectedKeys, String statement)
      throws SQLException {
    runSql("CREATE TABLE item (id integer, code text, PRIMARY KEY (id, code))");
    installTables(TableOptions.of("item"));
    runSql(
        """
        ALTER TABLE item DROP CONSTRAINT item_pkey, ADD UNIQUE (id, code);
        ALTER TABLE item ALTER id DROP NOT NULL, ALTER code DROP NOT NULL;
        INSERT INTO item VALUES (1, 'a'), (2, NULL)
        """);
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql(statement);

    assertThat(String.join(" ", origin.listInvalidations(start))).isEqualTo(expectedKeys);
  }

  /** After these migrations, {@code =} holds for two keys with different spellings. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer | numeric               | 1 | 1.0
          text    | text COLLATE caseless | a | A
          """)
  void recordsBothKeysThatNewTypeTreatsAsEqual(
      String oldType, String newType, String oldKey, String newKey) throws SQLException {
    runSql(
        """
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE item (id %s PRIMARY KEY); INSERT INTO item VALUES ('%s')
        """
            .formatted(oldType, oldKey));
    installTables(TableOptions.of("item"));
    runSql("UPDATE item SET id = id");

    runSql(
        "ALTER TABLE item ALTER id TYPE %s; UPDATE item SET id = '%s'".formatted(newType, newKey));

    String query = "SELECT count(*) FROM fencecache.outbox WHERE key = 'item:%s'";
    assertThat(queryLong(connection, query.formatted(oldKey))).isEqualTo(2);
    assertThat(queryLong(connection, query.formatted(newKey))).isOne();
  }
}
