package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Plans the one transaction that takes a database from its catalog to a list of definitions. It
 * leaves alone what is already right, because touching a trigger invalidates its table's keys.
 */
final class ScriptPlanner {
  /** Requires of the trigger what {@code fencecache.describe_source} does. */
  private static final String TRIGGER_QUERY =
      """
      WITH root AS (SELECT oid FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p')),
           member AS (TABLE root UNION SELECT relid FROM root, pg_partition_tree(oid)),
           recorder AS (SELECT oid, prosrc FROM pg_proc WHERE oid = to_regproc('fencecache.' || ?)),
           attached AS (SELECT t.* FROM pg_trigger t JOIN recorder ON recorder.oid = tgfoid)
      SELECT EXISTS (TABLE root) AS has_table, (SELECT prosrc FROM recorder) AS body,
             EXISTS (SELECT tgrelid FROM attached EXCEPT TABLE member) AS is_on_other_table,
             EXISTS (TABLE member EXCEPT SELECT tgrelid FROM attached
                      WHERE tgname = 'fencecache_record_write' AND tgenabled = 'A'
                        AND tgtype = 29 AND tgattr[0] IS NULL AND tgqual IS NULL
                        AND (SELECT relhastriggers FROM pg_class WHERE oid = tgrelid)) AS lacks_trigger
      """;

  /**
   * Returns the unique indexes and exclusion constraints of a table and its partitions. One is
   * plain only if each column's type has a 64-bit hash function of its own.
   */
  private static final String UNIQUE_INDEX_QUERY =
      """
      WITH RECURSIVE member (id) AS (
        SELECT to_regclass(?)::oid UNION ALL SELECT inhrelid FROM pg_inherits JOIN member ON id = inhparent)
      SELECT DISTINCT key_names, indisprimary AND id = to_regclass(?) AS is_primary,
             has_hashes AND indexprs IS NULL AND indpred IS NULL AND NOT indnullsnotdistinct AS is_plain,
             ARRAY(SELECT attname::text FROM pg_attribute
                    WHERE attrelid = id AND (attname = ANY (key_names)
                          OR strpos(concat(indexprs, indpred), concat(':varattno ', attnum, ' ')) > 0)
                    ORDER BY attname) AS column_names
        FROM member JOIN pg_index ON indrelid = id AND (indisunique OR indisexclusion), LATERAL (
          SELECT coalesce(array_agg(attname::text ORDER BY number), '{}') AS key_names,
                 bool_and(base.typtype = 'e' OR base.oid = 'varchar'::regtype OR EXISTS (
                   SELECT FROM pg_opclass JOIN pg_am am ON am.oid = opcmethod
                     JOIN pg_amproc ON amprocfamily = opcfamily AND amproclefttype = opcintype AND amprocnum = 2
                    WHERE amname = 'hash' AND opcdefault AND opcintype = base.oid)) AS has_hashes
            FROM generate_series(0, indnkeyatts - 1) number JOIN pg_attribute ON attrelid = id AND attnum = indkey[number]
            JOIN pg_type t ON t.oid = atttypid JOIN pg_type base ON base.oid = coalesce(nullif(t.typbasetype, 0), t.oid)) keys
       ORDER BY 1, 2, 3, 4
      """;

  /** The table of the reserved rows may not exist yet. Its columns are listed in their order. */
  private static final String COLUMN_NUMBER_QUERY =
      """
      SELECT array_agg(coalesce(attnum, index)::text ORDER BY index) AS numbers
        FROM unnest(?::text[]) WITH ORDINALITY c (name, index)
        LEFT JOIN pg_attribute ON attrelid = to_regclass(?) AND attname = name
      """;

  private static final String UNDEFINED_FUNCTION_STATE = "42883";

  private final Connection connection;
  private final TableCatalog catalog;
  private final List<Definition> definitions;
  private final boolean isSchemaAltered;
  private final List<Scripts.TableLock> locks = new ArrayList<>();
  private final List<String> triggerStatements = new ArrayList<>();
  private final List<String> columnStatements = new ArrayList<>();

  /** Without {@code definitions}, the script drops the schema. */
  ScriptPlanner(Connection connection, TableCatalog catalog, List<Definition> definitions)
      throws SQLException {
    this.connection = connection;
    this.catalog = catalog;
    this.definitions =
        definitions.stream().sorted(Comparator.comparing(Definition::keyPrefix)).toList();
    isSchemaAltered = !catalog.isOutdated() && isSchemaAltered(connection);
  }

  /**
   * Returns the script without its {@code COMMIT}. It also repairs and verifies the recording of
   * {@code requested}.
   */
  String planScript(List<Definition> requested) throws SQLException {
    List<Definition> stored =
        definitions.stream()
            .filter(
                definition -> catalog.isOutdated() || !catalog.definitions().contains(definition))
            .toList();
    List<Definition> replaced =
        catalog.definitions().stream()
            .filter(definition -> !definitions.contains(definition))
            .toList();
    for (TableName table :
        listTables(
            Stream.of(isSchemaAltered ? definitions : requested, stored, replaced)
                .flatMap(List::stream))) {
      // A round reads the reserved rows under the log's lock, so they are dropped after taking it.
      if (!definitions.isEmpty() || !table.equals(CachedTable.RESERVED.table())) {
        planTrigger(table);
      }
    }
    // The lock timeout bounds how long the user's statements queue behind the script.
    var parts = new ArrayList<>(List.of(SchemaFiles.readFile("begin-script.sql")));
    if (catalog.isInstalled()) {
      parts.add(Scripts.createDefinitionCheck(catalog.definitionId()));
    }
    // Writers, too, lock their tables before ours.
    if (!locks.isEmpty()) {
      parts.add(Scripts.createLockLoop(locks));
    }
    if (!catalog.isInstalled() && TableCatalog.hasSchema(connection)) {
      parts.add(SchemaFiles.readFile("require-own-objects.sql"));
      parts.add(SchemaFiles.readFile("drop-empty-schema.sql"));
    }
    if (!definitions.isEmpty()) {
      parts.addAll(planUpgrade());
      if (!catalog.isInstalled()) {
        parts.add("SELECT fencecache.restore_version_floor();\n");
      }
      if (!requested.isEmpty()) {
        parts.add(
            "SELECT fencecache.require_no_shadowed_table(), fencecache.grant_statistics_access();\n");
      }
      parts.addAll(triggerStatements);
      parts.add("SELECT fencecache.update_truncate_triggers();\n");
      parts.addAll(planDefinitions(stored, replaced));
      parts.addAll(columnStatements);
      parts.add("SELECT fencecache.drop_orphaned_objects();\n");
      parts.add("SELECT fencecache.register_objects();\n");
      requested.forEach(
          definition -> parts.add(Scripts.callWithPrefix("require_no_problem", definition)));
    } else if (catalog.isInstalled()) {
      parts.addAll(planUpgrade());
      parts.addAll(triggerStatements);
      parts.add(SchemaFiles.readFile("require-own-objects.sql"));
      parts.add(
          """
          SELECT fencecache.lock_log();
          SELECT fencecache.save_version_floor();
          DROP SCHEMA fencecache CASCADE;
          """);
    }
    return String.join("\n", parts);
  }

  /** Brings the schema's own objects to the current format, or repairs them. */
  private List<String> planUpgrade() {
    var parts = new ArrayList<String>();
    if (catalog.isInstalled() && catalog.isOutdated()) {
      parts.add(SchemaFiles.readFile("drop-functions.sql"));
    }
    if (catalog.isOutdated() || isSchemaAltered) {
      parts.addAll(SchemaFiles.readMigrations(catalog.formatVersion()));
      parts.addAll(SchemaFiles.readFunctions());
    } else {
      parts.add("SELECT fencecache.require_unaltered_schema();\n");
    }
    parts.add("SELECT fencecache.detect_schema_change();\n");
    return parts;
  }

  private static boolean isSchemaAltered(Connection connection) throws SQLException {
    try {
      return Sql.queryInTransaction(connection, "SELECT fencecache.is_schema_altered()")
          .getFirst()
          .isTrue("is_schema_altered");
    } catch (SQLException e) {
      if (!Sql.hasState(e, UNDEFINED_FUNCTION_STATE)) {
        throw e;
      }
      return true;
    }
  }

  private List<String> planDefinitions(List<Definition> stored, List<Definition> replaced) {
    List<String> prefixes = definitions.stream().map(Definition::keyPrefix).toList();
    List<Definition> removed =
        replaced.stream().filter(definition -> !prefixes.contains(definition.keyPrefix())).toList();
    var parts = new ArrayList<String>();
    if (!stored.isEmpty() || !removed.isEmpty() || isSchemaAltered) {
      removed.forEach(definition -> parts.add(Scripts.deleteVersions(definition)));
      List<Definition> dropped =
          isSchemaAltered || catalog.isOutdated() ? catalog.definitions() : replaced;
      parts.add(ListingScripts.dropEntries(dropped));
      parts.add("SELECT fencecache.lock_log();\n");
      parts.add(ListingScripts.removeListings(dropped));
      parts.add(ListingScripts.createListings(isSchemaAltered ? definitions : stored));
      removed.forEach(definition -> parts.add(Scripts.callWithPrefix("remove_prefix", definition)));
      stored.forEach(definition -> parts.add(Scripts.storeDefinition(definition)));
      listChangedReferrers().forEach(view -> parts.add(Scripts.invalidateKeys(view)));
      removed.forEach(definition -> parts.add(ValueQueries.deleteQuery(definition)));
      (isSchemaAltered ? definitions : stored)
          .forEach(definition -> parts.add(ValueQueries.storeQuery(definition)));
      // The id is a hash, so that a printed script also runs on another database in the same state.
      String json = definitions.stream().map(Definition::formatJson).toList().toString();
      parts.add(
          "UPDATE fencecache.installation SET definition_id = '%s' WHERE true;\n"
              .formatted(UUID.nameUUIDFromBytes(json.getBytes(UTF_8))));
    }
    return parts;
  }

  /** Returns the unchanged views whose templates get other flags from a changed target. */
  private List<Definition> listChangedReferrers() {
    var planned =
        new TableCatalog(catalog.formatVersion(), "", definitions, catalog.defaultIsolation());
    return catalog.definitions().stream()
        .filter(view -> catalog.getTemplateFlags(view) != planned.getTemplateFlags(view))
        .filter(definitions::contains)
        .toList();
  }

  private void planTrigger(TableName table) throws SQLException {
    Row state =
        Sql.queryRow(
            connection,
            Sql.wrapInTransaction(TRIGGER_QUERY),
            table.toSql(),
            table.toTriggerFunction());
    List<Row> indexRows =
        Sql.queryRows(
            connection, Sql.wrapInTransaction(UNIQUE_INDEX_QUERY), table.toSql(), table.toSql());
    // The hashable columns of a primary key can be equal in all rows, like a tenant's id.
    List<String> primaryKeyNames =
        indexRows.stream()
            .filter(row -> row.isTrue("is_primary") && row.isTrue("is_plain"))
            .flatMap(row -> row.getStrings("column_names").stream())
            .toList();
    List<UniqueIndexes.Index> indexes =
        indexRows.stream()
            .map(
                row ->
                    new UniqueIndexes.Index(
                        row.getStrings("key_names"),
                        row.getStrings("column_names"),
                        row.isTrue("is_plain")))
            .toList();
    var function = new TriggerFunction(table, definitions, primaryKeyNames, indexes);
    boolean hasTable = state.isTrue("has_table");
    boolean mustDrop = !function.isNeeded() || state.isTrue("is_on_other_table");
    int statementCount = triggerStatements.size();
    if (mustDrop) {
      triggerStatements.add(Scripts.dropFunction(table));
    }
    if (function.isNeeded()) {
      List<String> columnNames = function.listColumnNames();
      List<String> columnNumbers =
          Sql.queryRow(
                  connection,
                  Sql.wrapInTransaction(COLUMN_NUMBER_QUERY),
                  columnNames.toArray(String[]::new),
                  table.toSql())
              .getStrings("numbers");
      String body = function.createBody(columnNumbers);
      if (catalog.isOutdated()
          || isSchemaAltered
          || mustDrop
          || !body.equals(state.findString("body"))) {
        triggerStatements.add(Scripts.createFunction(table, body));
        columnStatements.add(
            "SELECT fencecache.expire_view_permits('%s');\n".formatted(table.toTriggerFunction()));
      }
      columnStatements.add(
          Scripts.storeTriggerColumns(table, columnNumbers, columnNames, primaryKeyNames));
      if (!catalog.isInstalled() || (hasTable && mustDrop) || state.isTrue("lacks_trigger")) {
        triggerStatements.add(Scripts.createTrigger(table));
      }
    }
    // A transaction that has written the table under the old function must end first.
    if (hasTable && triggerStatements.size() > statementCount) {
      locks.add(
          new Scripts.TableLock(table, mustDrop ? "ACCESS EXCLUSIVE" : "SHARE ROW EXCLUSIVE"));
    }
    if (function.isNeeded()) {
      triggerStatements.add(Scripts.restrictFunction(table));
    }
  }

  private static List<TableName> listTables(Stream<Definition> definitions) {
    return definitions
        .flatMap(definition -> definition.listSources().stream())
        .map(Source::table)
        .distinct()
        .toList();
  }
}
