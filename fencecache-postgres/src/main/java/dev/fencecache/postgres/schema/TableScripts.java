package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteIdentifier;
import static dev.fencecache.postgres.jdbc.Sql.quoteLiteral;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.stream.Collectors;

/** Generates the SQL that starts and stops the recording of one table's writes. */
final class TableScripts {

  private TableScripts() {}

  static String createInstallScript(CachedTable table) {
    String keyColumn = quoteIdentifier(table.keyColumn());
    String dynamicQuery =
        "SELECT ($1).%1$s::text, ($2).%1$s::text, %2$s"
            .formatted(keyColumn, createChangeTest(table, "($1).", "($2)."));
    // A migration must not make the user's writes fail. PL/pgSQL keeps a field's type in its cached
    // plan, so sessions that outlive a column's retype evaluate the fields dynamically. After a
    // rename
    // or drop, the fingerprint is NULL, nothing is served, and so nothing needs recording.
    String body =
        """

      DECLARE
        old_key text;
        new_key text;
        is_changed boolean;
      BEGIN
        BEGIN
          old_key := OLD.%1$s::text;
          new_key := NEW.%1$s::text;
          is_changed := %2$s;
        EXCEPTION WHEN datatype_mismatch OR undefined_column THEN
          BEGIN
            EXECUTE %3$s
            INTO old_key, new_key, is_changed USING OLD, NEW;
          EXCEPTION WHEN undefined_column THEN
            RETURN NULL;
          END;
        END;
        IF TG_OP = 'DELETE' OR old_key <> new_key THEN
          PERFORM fencecache.record_write(%4$s || old_key, true);
        END IF;
        IF TG_OP <> 'DELETE' AND is_changed THEN
          PERFORM fencecache.record_write(%4$s || new_key, false);
        END IF;
        RETURN NULL;
      END
      """
            .formatted(
                keyColumn,
                createChangeTest(table, "OLD.", "NEW."),
                quoteLiteral(dynamicQuery),
                quoteLiteral(table.keyPrefix()));
    String columnArray =
        table.columnNames().stream()
            .map(Sql::quoteLiteral)
            .collect(Collectors.joining(", ", "ARRAY[", "]"));
    // ENABLE ALWAYS also covers logical replication and session_replication_role = replica.
    return """
      CREATE OR REPLACE FUNCTION fencecache.%1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS %2$s;
      CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON %3$s
      FOR EACH ROW EXECUTE FUNCTION fencecache.%1$s();
      ALTER TABLE %3$s ENABLE ALWAYS TRIGGER fencecache_record_write;
      INSERT INTO fencecache.cached_table VALUES (%4$s, '%1$s',
      NULL, (SELECT version_base FROM fencecache.history))
      ON CONFLICT (key_prefix) DO UPDATE
      SET key_column = excluded.key_column, key_type = excluded.key_type,
          column_names = excluded.column_names, value_column = excluded.value_column;
      """
        .formatted(
            table.getTriggerFunction(),
            quoteBody(body),
            table.getSqlName(),
            String.join(
                ", ",
                quoteLiteral(table.keyPrefix()),
                quoteLiteral(table.schemaName()),
                quoteLiteral(table.tableName()),
                quoteLiteral(table.keyColumn()),
                quoteLiteral(table.keyType().getSqlName()),
                table.columnNames().isEmpty() ? "NULL" : columnArray,
                quoteLiteral(table.valueColumn())));
  }

  static String createUninstallScript(CachedTable table) {
    // Deleting the log starts a new history, because the table's versions end here.
    return """
      DELETE FROM fencecache.key_version WHERE starts_with(key, %1$s);
      SELECT fencecache.lock_log();
      DELETE FROM fencecache.cached_table WHERE key_prefix = %1$s;
      DELETE FROM fencecache.batch;
      """
        .formatted(quoteLiteral(table.keyPrefix()));
  }

  /** Compares bytes: {@code json} has no equality, and 1.0 equals 1.00 but prints differently. */
  private static String createChangeTest(CachedTable table, String oldRow, String newRow) {
    return table.columnNames().isEmpty()
        ? "true"
        : "record_image_ne(ROW(%s), ROW(%s))"
            .formatted(
                Sql.joinIdentifiers(oldRow, table.columnNames()),
                Sql.joinIdentifiers(newRow, table.columnNames()));
  }

  private static String quoteBody(String body) {
    String delimiter = "$$";
    for (int index = 0; body.contains(delimiter); index++) {
      delimiter = "$body" + index + "$";
    }
    return delimiter + body + delimiter;
  }
}
