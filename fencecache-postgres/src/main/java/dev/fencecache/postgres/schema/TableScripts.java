package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteIdentifier;
import static dev.fencecache.postgres.jdbc.Sql.quoteLiteral;

import dev.fencecache.postgres.jdbc.Sql;
import java.util.stream.Collectors;

/** Generates the SQL that starts and stops the recording of one table's writes. */
final class TableScripts {

  private TableScripts() {}

  /**
   * Returns the statement that creates the table's trigger function. The function runs with its
   * owner's rights and the writer's {@code search_path}, because setting that costs a quarter of
   * its time. Every type, function and operator in it must therefore be schema-qualified.
   */
  static String createTriggerFunction(CachedTable table) {
    String dynamicQuery =
        "SELECT %s, %s, %s"
            .formatted(
                createKeyExpression(table, "($1)."),
                createKeyExpression(table, "($2)."),
                createChangeTest(table, "($1).", "($2)."));
    // A migration must not make the user's writes fail. PL/pgSQL keeps a field's type in its cached
    // plan, so sessions that outlive a column's retype evaluate the fields dynamically. After a
    // rename or drop, the fingerprint is NULL, nothing is served, and so nothing needs recording.
    // The common case inlines record_write.
    String body =
        """

      DECLARE
        old_key pg_catalog.text;
        new_key pg_catalog.text;
        is_changed boolean;
        new_write_number bigint;
      BEGIN
        IF pg_catalog.texteq(pg_catalog.current_setting('fencecache.has_bulk_write', true), 'on') THEN
          IF EXISTS (SELECT FROM fencecache.bulk_write WHERE key_prefix OPERATOR(pg_catalog.=) %5$s
                        AND transaction_id OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()) THEN
            RETURN NULL;
          END IF;
        END IF;
        BEGIN
          old_key := %1$s;
          new_key := %2$s;
          is_changed := %3$s;
        EXCEPTION WHEN datatype_mismatch OR undefined_column THEN
          BEGIN
            EXECUTE %4$s
            INTO old_key, new_key, is_changed USING OLD, NEW;
          EXCEPTION WHEN undefined_column THEN
            RETURN NULL;
          END;
        END;
        IF new_key IS NULL OR pg_catalog.textne(old_key, new_key) THEN
          new_write_number := fencecache.record_write(old_key, true);
        END IF;
        IF is_changed AND pg_catalog.octet_length(new_key) OPERATOR(pg_catalog.<=) 1024 THEN
          WITH recorded AS (
            INSERT INTO fencecache.key_version
            VALUES (pg_catalog.nextval('fencecache.write_number'), pg_catalog.pg_current_xact_id(),
                    false, new_key)
            ON CONFLICT (key) DO UPDATE
               SET write_number = pg_catalog.nextval('fencecache.write_number'),
                   transaction_id = excluded.transaction_id, is_deleted = false
            RETURNING transaction_id, write_number, key)
          INSERT INTO fencecache.outbox TABLE recorded RETURNING write_number INTO new_write_number;
        END IF;
        IF pg_catalog.int8mod(new_write_number, 4099) OPERATOR(pg_catalog.=) 0 THEN
          PERFORM fencecache.detect_bulk_write(%5$s);
        END IF;
        RETURN NULL;
      END
      """
            .formatted(
                createKeyExpression(table, "OLD."),
                createKeyExpression(table, "NEW."),
                createChangeTest(table, "OLD.", "NEW."),
                quoteLiteral(dynamicQuery),
                quoteLiteral(table.keyPrefix()));
    return """
      CREATE OR REPLACE FUNCTION fencecache.%s() RETURNS trigger
      LANGUAGE plpgsql SECURITY DEFINER AS %s;
      """
        .formatted(table.getTriggerFunction(), quoteBody(body));
  }

  static String createInstallScript(CachedTable table) {
    String columnArray =
        table.columnNames().stream()
            .map(Sql::quoteLiteral)
            .collect(Collectors.joining(", ", "ARRAY[", "]"));
    // ENABLE ALWAYS also covers logical replication and session_replication_role = replica.
    return """
      %2$s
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
            createTriggerFunction(table).strip(),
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

  private static String createKeyExpression(CachedTable table, String row) {
    return "pg_catalog.textcat(%s, %s%s::pg_catalog.text)"
        .formatted(quoteLiteral(table.keyPrefix()), row, quoteIdentifier(table.keyColumn()));
  }

  /** Compares bytes: {@code json} has no equality, and 1.0 equals 1.00 but prints differently. */
  private static String createChangeTest(CachedTable table, String oldRow, String newRow) {
    return table.columnNames().isEmpty()
        ? "true"
        : "pg_catalog.record_image_ne(ROW(%s), ROW(%s))"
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
