package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;

/**
 * Generates the SQL for one edit key of a row. The key uses the hash functions of the columns'
 * types, so it depends on no setting of the session.
 *
 * @param keyNames the columns whose hash is the key
 * @param columnNames the columns whose change is an edit, including {@code keyNames}
 * @param allColumns whether a change of any other column is one too
 */
record EditSource(
    TableName table, List<String> keyNames, List<String> columnNames, boolean allColumns) {
  /** Returns the key that {@code OLD} has left and the key that {@code NEW} edits, each or NULL. */
  String createKeyPair() {
    return createKeyPair(
        "OLD",
        "NEW",
        allColumns
            ? "pg_catalog.record_image_ne(OLD, NEW)"
            : TriggerFunction.createChangeTest(columnNames, "OLD", "NEW"));
  }

  /**
   * Like {@link #createKeyPair()}, for the rows {@code $1} and {@code $2} after a migration. Every
   * write counts as an edit, so that the keys depend only on {@code keyNames}.
   */
  String createKeyQuery() {
    return TriggerFunction.createKeyQuery(createKeyPair("($1)", "($2)", "true"), keyNames);
  }

  /** Returns the key that all rows share once {@code keyNames} are missing or have no hash. */
  String createFallbackKey() {
    return formatKey("0");
  }

  /** Returns the SQL that hashes the columns of {@code row}, as {@code unique.sql} does. */
  static String createHash(String row, List<String> names, String seed) {
    String hash = seed;
    for (String name : names) {
      hash = "fencecache.hash_value(%s.%s, %s)".formatted(row, Sql.quoteIdentifier(name), hash);
    }
    return hash;
  }

  private String createKeyPair(String oldRow, String newRow, String changeTest) {
    return createKey(oldRow, newRow, TriggerFunction.createChangeTest(keyNames, oldRow, newRow))
        + ",\n      "
        + createKey(newRow, oldRow, changeTest);
  }

  /** {@code IS NULL} would test the row's columns. */
  private String createKey(String row, String otherRow, String changeTest) {
    String hash = createHash(row, keyNames, "'%s'".formatted(keyNames.hashCode()));
    return "CASE WHEN %s IS DISTINCT FROM NULL AND (%s IS NOT DISTINCT FROM NULL OR %s) THEN %s END"
        .formatted(row, otherRow, changeTest, formatKey(hash));
  }

  private String formatKey(String hash) {
    return "fencecache.format_edit_key('%s', %s)".formatted(table.toTriggerFunction(), hash);
  }
}
