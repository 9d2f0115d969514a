package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.postgres.jdbc.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Plans and runs the SQL scripts that add tables to the cache and remove them. Each script is one
 * transaction. Planning changes nothing, and throws {@link IllegalArgumentException} for a request
 * that cannot be met.
 */
public final class Installer {
  /** Element {@code n} converts the tables and types of format {@code n} to the next format. */
  private static final List<List<String>> MIGRATION_FILES =
      List.of(
          List.of("tables.sql"),
          List.of("format-2.sql"),
          List.of("format-3.sql", "format-3-commits.sql"));

  /** The functions of the current format. An upgrade drops all older ones. */
  private static final List<String> FUNCTION_FILES =
      List.of("fingerprint.sql", "log.sql", "history.sql", "commit.sql", "cleanup.sql");

  private static final String PUBLISH_DEFINITIONS =
      "UPDATE fencecache.installation SET definition_id = gen_random_uuid();\n";

  /** Objects outside our schema, other than our triggers, that dropping it would remove. */
  private static final String DEPENDENTS_QUERY =
      """
      SELECT DISTINCT pg_describe_object(d.classid, d.objid, d.objsubid) AS description
        FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) dependent
       WHERE d.deptype = 'n' AND (pg_identify_object(d.refclassid, d.refobjid, 0)).schema = 'fencecache'
         AND dependent.schema IS DISTINCT FROM 'fencecache'
         AND NOT starts_with(dependent.identity, 'fencecache_record_write on ')
      """;

  private final Connection connection;

  public Installer(Connection connection) {
    this.connection = connection;
  }

  /**
   * Returns the script that installs or repairs the tables, and upgrades an older schema. A table
   * that is already installed keeps each option that the request leaves out.
   */
  public String planInstall(List<TableOptions> requests) throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    var parts = new ArrayList<String>();
    var tables = new ArrayList<>(catalog.tables());
    if (!catalog.isInstalled() && requests.isEmpty()) {
      throw new IllegalArgumentException("nothing is installed, so --table is required");
    }
    if (catalog.isOutdated()) {
      if (catalog.isInstalled()) {
        parts.add(readResource("drop-functions.sql"));
      }
      MIGRATION_FILES.stream()
          .skip(catalog.formatVersion())
          .flatMap(List::stream)
          .forEach(fileName -> parts.add(readResource(fileName)));
      FUNCTION_FILES.forEach(fileName -> parts.add(readResource(fileName)));
      tables.forEach(table -> parts.add(TableScripts.createTriggerFunction(table)));
    }
    if (!catalog.isInstalled()) {
      parts.add(TableScripts.createInstallScript(CachedTable.RESERVED));
      tables.add(CachedTable.RESERVED);
    }
    for (TableOptions request : requests) {
      TableOptions options =
          catalog
              .findTable(connection, request.name())
              .map(request::inheritOptions)
              .orElse(request);
      CachedTable table = TableInspector.inspectTable(connection, options);
      tables.forEach(other -> checkKeyPrefix(table, other));
      tables.add(table);
      parts.add(TableScripts.createInstallScript(table));
    }
    parts.add(PUBLISH_DEFINITIONS);
    return joinScript(parts);
  }

  /** Returns the script that removes the tables' triggers, and with the last one the schema. */
  public String planUninstall(List<String> tableNames) throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    var tables = new ArrayList<CachedTable>();
    var parts = new ArrayList<String>();
    for (String name : tableNames) {
      CachedTable table =
          catalog
              .findTable(connection, name)
              .orElseThrow(
                  () -> new IllegalArgumentException("table=" + name + " is not installed"));
      tables.add(table);
      // Triggers go first: writers, too, lock their table before ours.
      parts.add(
          "DROP FUNCTION IF EXISTS fencecache." + table.getTriggerFunction() + "() CASCADE;\n");
    }
    if (tables.containsAll(catalog.getUserTables())) {
      checkNoDependents();
      parts.add("SELECT fencecache.lock_log();\nDROP SCHEMA fencecache CASCADE;\n");
    } else {
      tables.forEach(table -> parts.add(TableScripts.createUninstallScript(table)));
      parts.add(PUBLISH_DEFINITIONS);
    }
    return joinScript(parts);
  }

  /** Plans and runs an installation. */
  public void installTables(TableOptions... requests) throws SQLException {
    runScript(planInstall(List.of(requests)));
  }

  /** Runs a planned script. After a failure nothing has changed; close the connection. */
  public void runScript(String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(script);
    }
  }

  private void checkNoDependents() throws SQLException {
    List<String> dependents =
        Sql.queryRows(connection, DEPENDENTS_QUERY).stream()
            .map(row -> row.getString("description"))
            .toList();
    if (!dependents.isEmpty()) {
      throw new IllegalArgumentException(
          "objects=" + dependents + " depend on schema fencecache; drop them first");
    }
  }

  private static void checkKeyPrefix(CachedTable table, CachedTable other) {
    String prefix = table.keyPrefix();
    if (table.getSqlName().equals(other.getSqlName())) {
      if (!prefix.equals(other.keyPrefix())) {
        throw new IllegalArgumentException(
            "table=%s is installed with key_prefix=%s; uninstall it first"
                .formatted(table.getSqlName(), other.keyPrefix()));
      }
    } else if (prefix.startsWith(other.keyPrefix()) || other.keyPrefix().startsWith(prefix)) {
      throw new IllegalArgumentException(
          "key_prefix=%s overlaps key_prefix=%s of table=%s; choose another with --key-prefix"
              .formatted(prefix, other.keyPrefix(), other.getSqlName()));
    }
  }

  /** The lock timeout bounds how long the user's statements queue behind the script. */
  private static String joinScript(List<String> parts) {
    return "BEGIN ISOLATION LEVEL READ COMMITTED;\nSET LOCAL lock_timeout = '2s';\n\n"
        + String.join("\n", parts)
        + "COMMIT;\n";
  }

  private static String readResource(String fileName) {
    try (InputStream input =
        Objects.requireNonNull(Installer.class.getResourceAsStream(fileName))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
