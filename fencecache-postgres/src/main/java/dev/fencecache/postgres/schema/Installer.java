package dev.fencecache.postgres.schema;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.jdbc.OuterTransaction;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Plans and runs the SQL scripts that add tables and views to the cache and remove them. Each
 * script is one transaction, and planning changes nothing. A request that cannot be met throws
 * {@link IllegalArgumentException}.
 */
public final class Installer {
  /** The SQLSTATE of {@code fencecache.require_no_problem}. */
  private static final String UNSUPPORTED_COLUMN_STATE = "42611";

  /** Objects outside our schema, other than our triggers, that dropping it would remove. */
  private static final String DEPENDENTS_QUERY =
      """
      SELECT DISTINCT pg_describe_object(d.classid, d.objid, d.objsubid) AS description
        FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) dependent
       WHERE d.deptype = 'n' AND (pg_identify_object(d.refclassid, d.refobjid, 0)).schema = 'fencecache'
         AND dependent.schema IS DISTINCT FROM 'fencecache'
         AND dependent.identity <> '"_RETURN" on fencecache.restore_marker'
         AND dependent.identity !~ '^(fencecache_(record_write|check_truncate[_0-9]*) on |fencecache_check_(ddl|detach)$|guard[a-z_]* on fencecache[.])'
      """;

  private final Connection connection;
  private final List<String> allowedPublications;
  private final List<String> warnings = new ArrayList<>();

  private String finalStatements = "";

  public Installer(Connection connection) {
    this(connection, List.of());
  }

  /**
   * Creates an installer.
   *
   * @param allowedPublications publications of all tables whose consumers accept unknown tables
   */
  public Installer(Connection connection, List<String> allowedPublications) {
    this.connection = connection;
    this.allowedPublications = allowedPublications;
  }

  /** Makes the scripts that are planned from now on store {@code mode}. */
  public void setFailoverMode(FailoverMode mode) {
    finalStatements = mode.createStatement();
  }

  public String planInstall(List<TableOptions> tables) throws SQLException {
    return planInstall(tables, List.of());
  }

  /**
   * Returns the script that installs or repairs the tables and views, or without any, all that are
   * installed. It also upgrades an older schema. A table that is already installed keeps each
   * option that the request leaves out.
   */
  public String planInstall(List<TableOptions> tables, List<ViewOptions> views)
      throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    List<Definition> requested = inspectRequests(catalog, tables, views);
    if (requested.isEmpty()) {
      throw new IllegalArgumentException("nothing is installed, so --table or --views is required");
    }
    var definitions =
        new ArrayList<Definition>(
            catalog.isInstalled() ? catalog.definitions() : List.of(CachedTable.RESERVED));
    for (Definition definition : requested) {
      definitions.removeIf(other -> isReplacedBy(other, definition));
      definitions.forEach(other -> checkKeyPrefix(definition, other));
      definitions.add(definition);
    }
    String script = planScript(catalog, definitions, requested);
    var growthCheck = new GrowthCheck(definitions);
    for (Definition definition : requested) {
      if (definition instanceof CachedView view) {
        warnings.addAll(ViewIndexes.listWarnings(connection, view));
        growthCheck.findWarning(view).ifPresent(warnings::add);
      }
    }
    return script;
  }

  /** Returns the advice on the views of the installations that were planned. */
  public List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  public String planUninstall(List<String> tableNames) throws SQLException {
    return planUninstall(tableNames, List.of());
  }

  /**
   * Returns the script that removes the tables and views, and with the last one the schema, unless
   * that holds published uncached prefixes.
   */
  public String planUninstall(List<String> tableNames, List<String> viewNames) throws SQLException {
    TableCatalog catalog = TableCatalog.load(connection);
    if (!catalog.isInstalled() && TableCatalog.hasSchema(connection)) {
      return planScript(catalog, List.of(), List.of());
    }
    var definitions = new ArrayList<>(catalog.definitions());
    for (String name : tableNames) {
      definitions.remove(
          catalog
              .findTable(connection, name)
              .orElseThrow(
                  () -> new IllegalArgumentException("table=" + name + " is not installed")));
    }
    for (String name : viewNames) {
      definitions.remove(
          catalog
              .findView(name)
              .orElseThrow(
                  () -> new IllegalArgumentException("view=" + name + " is not installed")));
    }
    if (definitions.equals(List.of(CachedTable.RESERVED)) && !hasUncachedPrefixes()) {
      definitions.clear();
    }
    // This script also upgrades an older schema.
    List<Definition> paired = pairEmbeds(definitions, List.of());
    for (Definition view : paired) {
      definitions.replaceAll(installed -> isReplacedBy(installed, view) ? view : installed);
    }
    return planScript(catalog, definitions, paired);
  }

  /** Plans and runs an installation. */
  public void installTables(TableOptions... tables) throws SQLException {
    runScript(planInstall(List.of(tables)));
  }

  /** Plans and runs the installation of views, such as those of {@link ViewFile#parseViews}. */
  public void installViews(List<ViewOptions> views) throws SQLException {
    runScript(planInstall(List.of(), views));
  }

  /**
   * Runs a planned script, and waits for no standby. After a failure nothing has changed; close the
   * connection.
   */
  public void runScript(String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(script);
    } catch (SQLException e) {
      if (!Sql.hasState(e, UNSUPPORTED_COLUMN_STATE)) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      throw new IllegalArgumentException(Sql.describeFailure(e), e);
    }
  }

  private boolean hasUncachedPrefixes() throws SQLException {
    return Sql.queryInTransaction(
            connection,
            "SELECT encode(value, 'hex') AS value FROM fencecache.reserved_row WHERE ?::text || split_part(name, '/', 1) = ?",
            CachedTable.RESERVED.keyPrefix(),
            Membership.ROW_KEY.toString())
        .stream()
        .map(row -> MembershipCodec.decodeRow(HexFormat.of().parseHex(row.getString("value"))))
        .anyMatch(row -> !row.readPolicy().uncachedPrefixes().isEmpty());
  }

  private List<Definition> inspectRequests(
      TableCatalog catalog, List<TableOptions> tables, List<ViewOptions> views)
      throws SQLException {
    var requested = new ArrayList<Definition>();
    for (TableOptions table : tables) {
      TableOptions options =
          catalog.findTable(connection, table.name()).map(table::inheritOptions).orElse(table);
      requested.add(TableInspector.inspectTable(connection, options));
    }
    for (ViewOptions view : views) {
      requested.add(ViewInspector.defineView(connection, view));
    }
    if (requested.isEmpty()) {
      for (Definition installed : catalog.getUserDefinitions()) {
        requested.add(DefinitionCheck.inspectAgain(connection, installed));
      }
    }
    RedefinitionCheck.checkRedefinitions(connection, catalog, requested);
    requested.addAll(pairEmbeds(catalog.definitions(), requested));
    if (OuterTransaction.isOpen(connection)) {
      // A migration must not break what it does not redefine.
      for (Definition altered : Migration.selectAltered(connection, catalog)) {
        if (requested.stream().noneMatch(other -> isReplacedBy(altered, other))) {
          requested.add(DefinitionCheck.inspectAgain(connection, altered));
        }
      }
    }
    ViewIndexes.requireIndexes(connection, requested);
    return requested;
  }

  /** Redefines the views with unpaired embeds, other than those that {@code requested} replaces. */
  private List<Definition> pairEmbeds(List<Definition> definitions, List<Definition> requested)
      throws SQLException {
    var paired = new ArrayList<Definition>();
    for (Definition installed : definitions) {
      if (installed instanceof CachedView view
          && view.hasUnpairedEmbed()
          && requested.stream().noneMatch(other -> isReplacedBy(view, other))) {
        paired.add(DefinitionCheck.inspectAgain(connection, view));
      }
    }
    return paired;
  }

  private String planScript(
      TableCatalog catalog, List<Definition> definitions, List<Definition> requested)
      throws SQLException {
    ReferenceCheck.checkReferences(definitions);
    if (catalog.isInstalled() ? definitions.isEmpty() : TableCatalog.hasSchema(connection)) {
      checkNoDependents();
    }
    if (catalog.isOutdated() && !definitions.isEmpty()) {
      PublicationCheck.requireAllowed(connection, allowedPublications);
    }
    return new ScriptPlanner(connection, catalog, definitions).planScript(requested)
        + finalStatements
        + "COMMIT;\n";
  }

  private void checkNoDependents() throws SQLException {
    List<String> dependents =
        Sql.queryInTransaction(connection, DEPENDENTS_QUERY).stream()
            .map(row -> row.getString("description"))
            .toList();
    if (!dependents.isEmpty()) {
      throw new IllegalArgumentException(
          "objects=" + dependents + " depend on schema fencecache; drop them first");
    }
  }

  private static boolean isReplacedBy(Definition installed, Definition requested) {
    return installed.keyPrefix().equals(requested.keyPrefix())
        && installed.describeName().equals(requested.describeName());
  }

  private static void checkKeyPrefix(Definition definition, Definition other) {
    String prefix = definition.keyPrefix();
    if (definition.describeName().equals(other.describeName())) {
      throw new IllegalArgumentException(
          "%s is installed with key_prefix=%s; uninstall it first"
              .formatted(other.describeName(), other.keyPrefix()));
    } else if (prefix.startsWith(other.keyPrefix()) || other.keyPrefix().startsWith(prefix)) {
      throw new IllegalArgumentException(
          "key_prefix=%s of %s overlaps key_prefix=%s of %s; %s"
              .formatted(
                  prefix,
                  definition.describeName(),
                  other.keyPrefix(),
                  other.describeName(),
                  definition instanceof CachedView
                      ? "rename the view"
                      : "choose another with --key-prefix"));
    }
  }
}
