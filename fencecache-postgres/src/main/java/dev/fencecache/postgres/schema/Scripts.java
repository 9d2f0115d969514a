package dev.fencecache.postgres.schema;

import static dev.fencecache.postgres.jdbc.Sql.quoteLiteral;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition.Source;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates the statements of the installer's scripts. */
final class Scripts {
  private Scripts() {}

  /** Fails the script unless the definitions are those for which it was planned. */
  static String createDefinitionCheck(String definitionId) {
    return """
      DO $$
      BEGIN
        PERFORM FROM fencecache.installation WHERE definition_id = %s FOR UPDATE;
        IF NOT FOUND THEN
          RAISE 'the installed tables and views have changed since this script was planned; run the command again';
        END IF;
      END $$;
      """
        .formatted(quoteLiteral(definitionId));
  }

  /** The {@code mode} is spelled as in {@code LOCK TABLE}. */
  record TableLock(TableName table, String mode) {}

  /**
   * Takes {@code locks}. Writers lock the same tables in any order, so an attempt releases its
   * locks before PostgreSQL would abort a writer for a deadlock. The locks of an attempt share one
   * deadline. {@code lock_timeout} restarts for each partition, so each that the role may lock gets
   * its own statement.
   *
   * <p>PostgreSQL cancels an autovacuum only for a request that has waited for {@code
   * deadlock_timeout}. An attempt therefore first waits that long for each table under autovacuum,
   * in a mode that blocks no writer.
   */
  static String createLockLoop(List<TableLock> locks) {
    String lockRows =
        locks.stream()
            .map(lock -> "(%s, '%s')".formatted(quoteLiteral(lock.table().toSql()), lock.mode()))
            .collect(Collectors.joining(", "));
    String body =
        """

      DECLARE
        deadline timestamptz;
        table_name text;
        lock_mode text;
        target text;
      BEGIN
        FOR attempt IN 1 .. 10 LOOP
          BEGIN
            PERFORM set_config('lock_timeout', least(60000, setting::bigint + 500)::text, true)
               FROM pg_settings WHERE name = 'deadlock_timeout';
            LOOP
              PERFORM pg_stat_clear_snapshot();
              WITH RECURSIVE member (root_name, oid) AS (
                SELECT name, to_regclass(name)::oid FROM (VALUES %1$s) locks (name, mode)
                UNION ALL SELECT root_name, inhrelid FROM pg_inherits JOIN member ON oid = inhparent)
              SELECT root_name INTO table_name
                FROM member JOIN pg_locks l ON l.relation = oid JOIN pg_stat_activity a USING (pid)
               WHERE l.granted AND l.mode = 'ShareUpdateExclusiveLock'
                 AND a.usesysid IS NULL AND a.datname = current_database();
              EXIT WHEN NOT FOUND;
              EXECUTE concat_ws(' ', 'LOCK TABLE', table_name, 'IN SHARE UPDATE EXCLUSIVE MODE');
            END LOOP;
            deadline := clock_timestamp() + interval '700 ms';
            FOR table_name, lock_mode IN VALUES %1$s LOOP
              -- pg_partition_tree would itself wait for locks.
              FOREACH target IN ARRAY ARRAY(
                WITH RECURSIVE member (oid, depth) AS (
                  SELECT to_regclass(table_name)::oid, 0
                  UNION ALL SELECT inhrelid, depth + 1 FROM pg_inherits JOIN member ON oid = inhparent)
                SELECT 'ONLY ' || oid::regclass::text FROM member JOIN pg_class USING (oid)
                 WHERE relkind <> 'f' AND has_table_privilege(oid, 'UPDATE')
                   AND has_schema_privilege(relnamespace, 'USAGE')
                 ORDER BY depth, oid) || table_name
              LOOP
                PERFORM set_config('lock_timeout',
                  greatest(1, 1000 * extract(epoch FROM deadline - clock_timestamp()))::int::text, true);
                BEGIN
                  EXECUTE concat_ws(' ', 'LOCK TABLE', target, 'IN', lock_mode, 'MODE');
                EXCEPTION WHEN undefined_table THEN
                  -- A partition can have been dropped or renamed during an earlier wait.
                  IF target = table_name THEN
                    RAISE;
                  END IF;
                END;
              END LOOP;
            END LOOP;
            EXIT;
          EXCEPTION WHEN lock_not_available THEN
            IF attempt = 10 THEN
              RAISE;
            END IF;
            PERFORM pg_sleep(0.1);
          END;
        END LOOP;
        SET LOCAL lock_timeout = '2s';
      END
      """
            .formatted(lockRows);
    return "DO " + quoteBody(body) + ";\n";
  }

  static String createFunction(TableName table, String body) {
    return """
      CREATE OR REPLACE FUNCTION fencecache.%s() RETURNS trigger
      LANGUAGE plpgsql SECURITY DEFINER AS %s;
      """
        .formatted(table.toTriggerFunction(), quoteBody(body));
  }

  static String restrictFunction(TableName table) {
    return "SELECT fencecache.restrict_trigger_function('fencecache.%s', to_regclass(%s));\n"
        .formatted(table.toTriggerFunction(), quoteLiteral(table.toSql()));
  }

  /** Also drops every trigger that calls the function, on whatever table. */
  static String dropFunction(TableName table) {
    return "DROP FUNCTION IF EXISTS fencecache." + table.toTriggerFunction() + "() CASCADE;\n";
  }

  /** ENABLE ALWAYS also covers logical replication and session_replication_role = replica. */
  static String createTrigger(TableName table) {
    return """
      CREATE OR REPLACE TRIGGER fencecache_record_write AFTER INSERT OR UPDATE OR DELETE ON %1$s
      FOR EACH ROW EXECUTE FUNCTION fencecache.%2$s();
      ALTER TABLE %1$s ENABLE ALWAYS TRIGGER fencecache_record_write;
      """
        .formatted(table.toSql(), table.toTriggerFunction());
  }

  /** Stores a new or changed definition, with a fingerprint that invalidates its keys. */
  static String storeDefinition(Definition definition) {
    String prefix = quoteLiteral(definition.keyPrefix());
    Definition.KeyLocation location = definition.locateKeys();
    KeyColumns key = location.columns();
    String tableOptions =
        definition instanceof CachedTable table && !table.columnNames().isEmpty()
            ? quoteArray(table.columnNames()) + ", " + quoteLiteral(table.valueColumn())
            : "NULL, NULL";
    var script =
        new StringBuilder(
            """
      INSERT INTO fencecache.cached_table (key_prefix, schema_name, table_name, version_offset)
      VALUES (%1$s, %2$s, fencecache.choose_version_offset()) ON CONFLICT DO NOTHING;
      UPDATE fencecache.cached_table
         SET (schema_name, table_name, key_columns, key_types) = (%2$s, %3$s),
             (column_names, value_column) = (%4$s),
             key_values = %5$s,
             key_expression = %6$s,
             definition = %7$s,
             fingerprint = ARRAY['the definition#']
       WHERE key_prefix = %1$s;
      DELETE FROM fencecache.source_table WHERE key_prefix = %1$s;
      """
                .formatted(
                    prefix,
                    quoteTable(location.table()),
                    quoteKeys(List.of(key)),
                    tableOptions,
                    quoteLiteral(key.createValueList()),
                    quoteLiteral(key.createKeyExpression("", "t.")),
                    quoteLiteral(definition.formatJson())));
    List<Source> sources = definition.listSources();
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      script.append(
          """
          INSERT INTO fencecache.source_table VALUES (%s, %s, %s, '%s', %s, %s, %s, DEFAULT,
            %s::text[], %s, %s::name[], %s::name[], %s,
            EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass(%s) AND indisprimary));
          """
              .formatted(
                  prefix,
                  index,
                  quoteTable(source.table()),
                  source.table().toTriggerFunction(),
                  quoteKeys(
                      Stream.concat(Stream.of(source.key()), source.referenceKeys().stream())
                          .toList()),
                  quoteArray(source.columnNames()),
                  source.allColumns(),
                  quoteArray(source.fieldNames()),
                  quoteLiteral(Definition.MAPPER.valueToTree(source.allowedTypes()).toString()),
                  quoteArray(source.fixedColumns()),
                  quoteArray(source.sortColumns()),
                  definition instanceof CachedTable,
                  quoteLiteral(source.table().toSql())));
    }
    return script.toString();
  }

  /**
   * Stores the parallel lists that the trigger function of {@code table} verifies, and the {@code
   * primaryKeyNames} that it can hash for edit keys.
   */
  static String storeTriggerColumns(
      TableName table, List<String> numbers, List<String> names, List<String> primaryKeyNames) {
    return """
      UPDATE fencecache.source_table
         SET trigger_columns = ARRAY(SELECT number || ':' || name FROM unnest(%s, %s) c (number, name)),
             edit_key_columns = CASE WHEN is_writable THEN '{}' ELSE %s::name[] END
       WHERE (schema_name, table_name) = (%s);
      """
        .formatted(
            quoteArray(numbers), quoteArray(names), quoteArray(primaryKeyNames), quoteTable(table));
  }

  static String deleteVersions(Definition definition) {
    return callWithPrefix("raise_version_floor", definition)
        + "DELETE FROM fencecache.write_summary WHERE starts_with(key, %s);\n"
            .formatted(quoteLiteral(definition.keyPrefix()));
  }

  /** Invalidates the definition's keys, and raises their versions. */
  static String invalidateKeys(Definition definition) {
    return "SELECT fencecache.record_bulk_write(%s);\n"
        .formatted(quoteArray(List.of(definition.keyPrefix())));
  }

  /** Calls one of our SQL functions with the definition's key prefix. */
  static String callWithPrefix(String function, Definition definition) {
    return "SELECT fencecache.%s(%s);\n".formatted(function, quoteLiteral(definition.keyPrefix()));
  }

  static String quoteArray(List<String> elements) {
    return elements.stream()
        .map(Sql::quoteLiteral)
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  private static String quoteTable(TableName table) {
    return quoteLiteral(table.schema()) + ", " + quoteLiteral(table.name());
  }

  private static String quoteKeys(List<KeyColumns> keys) {
    return quoteArray(keys.stream().flatMap(key -> key.names().stream()).toList())
        + ", "
        + quoteArray(
            keys.stream().flatMap(key -> key.types().stream()).map(KeyType::getSqlName).toList());
  }

  static String quoteBody(String body) {
    String delimiter = "$$";
    for (int index = 0; body.contains(delimiter); index++) {
      delimiter = "$body" + index + "$";
    }
    return delimiter + body + delimiter;
  }
}
