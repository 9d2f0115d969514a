package dev.fencecache.cli.postgres;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.failover.ReplicationBarrier;
import dev.fencecache.postgres.failover.ServerStatus;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.Migration;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.postgres.schema.ViewDiff;
import dev.fencecache.postgres.schema.ViewFile;
import dev.fencecache.postgres.schema.ViewOptions;
import dev.fencecache.postgres.schema.ViewSuggester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code postgres} commands. */
@Command(
    name = "postgres",
    description = "Install, check or uninstall PostgreSQL tables and views.")
public final class PostgresCommand {
  @Mixin private final Console console = new Console();

  /** A mixin with the database that a command applies to. */
  static class UrlOptions {
    @Option(
        names = "--url",
        paramLabel = "JDBC_URL",
        required = true,
        showDefaultValue = CommandLine.Help.Visibility.NEVER,
        description =
            "The primary, as jdbc:postgresql://HOST:PORT/DATABASE?user=USER. The password comes from the URL, PGPASSWORD or ~/.pgpass.")
    String url = "";
  }

  /** A mixin with the database and the tables that a command applies to. */
  static final class TargetOptions extends UrlOptions {
    @Option(
        names = "--table",
        paramLabel = "TABLE",
        showDefaultValue = CommandLine.Help.Visibility.NEVER,
        description =
            "A table name as in SQL. Repeatable. Without one, install and check cover everything that is installed.")
    private List<String> tableNames = new ArrayList<>();
  }

  /** A mixin with the options of both {@code install} and {@code uninstall}. */
  static final class ScriptOptions {
    @Option(
        names = "--views",
        paramLabel = "FILE",
        description = "A JSON file that declares views.")
    private @Nullable Path viewFile;

    @Option(
        names = "--allow-publication",
        paramLabel = "NAME",
        showDefaultValue = CommandLine.Help.Visibility.NEVER,
        description =
            "A publication FOR ALL TABLES whose consumers accept the tables of schema fencecache. Repeatable.")
    private List<String> allowedPublications = new ArrayList<>();

    @Option(names = "--dry-run", description = "Print the SQL and change nothing.")
    private boolean dryRun;

    List<ViewOptions> readViews() {
      return viewFile == null ? List.of() : ViewFile.readViews(viewFile);
    }
  }

  private interface Planner {
    String planScript(Installer installer, Connection connection) throws SQLException;
  }

  interface DatabaseAction {
    void run(Connection connection) throws SQLException;
  }

  @Command(
      name = "install",
      description = "Add or repair tables and views, and upgrade the schema of an earlier release.")
  void installTables(
      @Mixin TargetOptions target,
      @Option(
              names = "--columns",
              paramLabel = "COLUMN",
              split = ",",
              description =
                  "Cache only the primary key and these columns. Writes to the others invalidate nothing.")
          @Nullable List<String> columnNames,
      @Option(
              names = "--value-column",
              paramLabel = "COLUMN",
              description =
                  "Use the bytes of this bytea column as the value, instead of the row as JSON.")
          @Nullable String valueColumn,
      @Option(
              names = "--key-prefix",
              paramLabel = "PREFIX",
              description =
                  "What precedes the primary key in a key. By default, the table's name and a colon.")
          @Nullable String keyPrefix,
      @Option(
              names = "--failover",
              paramLabel = "MODE",
              description =
                  "manual: a promoted server refuses writes until fencecache.confirm_primary(). fenced: a tool or platform stops the old primary first, and a promoted server accepts writes at once. Required once if the server has standbys.")
          @Nullable FailoverMode failoverMode,
      @Option(
              names = "--migration",
              paramLabel = "FILE",
              description =
                  "SQL to run first, in the same transaction, such as the rename of a column that a view uses. --dry-run runs it and rolls back. It is refused like a commit through the cluster, so pass the cluster's options for standbys.")
          @Nullable Path migrationFile,
      @Mixin StandbyOptions standbys,
      @Mixin ScriptOptions options)
      throws IOException {
    String migration = migrationFile == null ? null : Files.readString(migrationFile);
    List<TableOptions> tables =
        target.tableNames.stream()
            .map(
                name ->
                    new TableOptions(
                        name,
                        Objects.requireNonNullElse(columnNames, List.of()),
                        valueColumn,
                        keyPrefix))
            .toList();
    List<ViewOptions> views = options.readViews();
    if (tables.isEmpty() && (columnNames != null || valueColumn != null || keyPrefix != null)) {
      throw new IllegalArgumentException(
          "--columns, --value-column and --key-prefix require --table");
    }
    runScript(
        target,
        options,
        migration == null ? null : standbys.createGuard(target.url),
        (installer, connection) -> {
          if (failoverMode != null) {
            installer.setFailoverMode(failoverMode);
          }
          SqlExecutor.Task<String> planner =
              _ -> {
                String script = installer.planInstall(tables, views);
                if (failoverMode == null) {
                  FailoverMode.requireChoice(connection);
                }
                return script;
              };
          if (migration == null) {
            return planner.run(connection);
          }
          String script = Migration.planAfter(connection, migration, planner);
          return options.dryRun ? Migration.formatPrelude(migration) + script : script;
        },
        "Installed",
        views.stream().map(ViewOptions::name).toList());
  }

  @Command(
      name = "uninstall",
      description = "Remove tables and views, and with the last one the schema fencecache.")
  void uninstallTables(
      @Mixin TargetOptions target,
      @Option(names = "--view", paramLabel = "NAME", description = "One view. Repeatable.")
          @Nullable List<String> namedViews,
      @Mixin ScriptOptions options) {
    var viewNames = new ArrayList<String>(Objects.requireNonNullElse(namedViews, List.of()));
    options.readViews().forEach(view -> viewNames.add(view.name()));
    if (target.tableNames.isEmpty() && viewNames.isEmpty()) {
      throw new IllegalArgumentException("--table, --view or --views is required");
    }
    runScript(
        target,
        options,
        /* guard= */ null,
        (installer, _) -> installer.planUninstall(target.tableNames, viewNames),
        "Uninstalled",
        viewNames);
  }

  @Command(
      name = "suggest",
      description = "Print a first file of views, from a table's foreign keys.")
  void suggestViews(
      @Mixin UrlOptions target,
      @Option(
              names = "--table",
              paramLabel = "TABLE",
              required = true,
              description = "The table whose rows are the pages, named as in SQL.")
          String tableName,
      @Option(
              names = "--include",
              paramLabel = "TABLE=COLUMN,...",
              description =
                  "A table and those of its columns that readers may see, or * for all. Repeatable. Nothing else but keys is suggested.")
          @Nullable Map<String, String> includes) {
    var columnsByTable = new LinkedHashMap<String, List<String>>();
    if (includes != null) {
      includes.forEach(
          (table, columns) -> columnsByTable.put(table, List.of(columns.split(",", -1))));
    }
    runAction(
        target,
        connection -> {
          ViewSuggester.Suggestion suggestion =
              ViewSuggester.suggestViews(connection, tableName, columnsByTable);
          console.printLine("%s", suggestion.json());
          suggestion
              .notes()
              .forEach(note -> console.getErr().println(Console.escapeControlCharacters(note)));
        });
  }

  @Command(
      name = "diff",
      description = "Compare the installed views with a file. Exits with 1 if they differ.")
  int compareViews(
      @Mixin UrlOptions target,
      @Option(
              names = "--views",
              paramLabel = "FILE",
              required = true,
              description = "A JSON file that declares views.")
          Path viewFile) {
    List<ViewOptions> views = ViewFile.readViews(viewFile);
    var lines = new ArrayList<String>();
    runAction(target, connection -> lines.addAll(ViewDiff.listDifferences(connection, views)));
    lines.forEach(line -> console.printLine("%s", Console.escapeControlCharacters(line)));
    return lines.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  @Command(
      name = "check",
      description =
          "Verify the triggers, the settings and the standbys, and report the outbox's size.")
  int checkDeployment(@Mixin TargetOptions target, @Mixin StandbyOptions standbys) {
    List<Finding> findings = standbys.checkDeployment(target.url, target.tableNames);
    console.printTable(
        findings.stream()
            .map(
                finding ->
                    List.of(finding.severity().name().toLowerCase(Locale.ROOT), finding.message()))
            .toList());
    return findings.stream().anyMatch(finding -> finding.severity() == Severity.ERROR)
        ? ExitCodes.FAILURE
        : ExitCodes.SUCCESS;
  }

  /**
   * Plans and runs a script.
   *
   * @param guard decides a script that has the user's SQL. Any other can be repeated after a
   *     failover, and can be the remedy for a refusal of commits, so it passes only the barrier.
   */
  private void runScript(
      TargetOptions target,
      ScriptOptions options,
      @Nullable CommitGuard guard,
      Planner planner,
      String result,
      List<String> viewNames) {
    List<String> names = Stream.concat(target.tableNames.stream(), viewNames.stream()).toList();
    runAction(
        target,
        connection -> {
          var installer = new Installer(connection, options.allowedPublications);
          if (guard != null && !options.dryRun) {
            guard.checkNewCommit(connection);
          }
          String script = planner.planScript(installer, connection);
          for (String warning : installer.getWarnings()) {
            console.getErr().println("Warning: " + Console.escapeControlCharacters(warning));
          }
          if (options.dryRun) {
            console.printLine("%s%s;", script, ReplicationBarrier.WRITE_QUERY);
          } else {
            commitScript(connection, installer, script, guard);
            console.printLine(
                "%s %s on %s",
                result,
                names.isEmpty() ? "the current schema and triggers" : String.join(", ", names),
                new JdbcUrl(target.url));
            if (ServerStatus.fetch(connection).isInstalled()
                && FailoverMode.load(connection) == null) {
              console.printLine(
                  "After a promotion or a point-in-time restore, writes to these tables fail until you run \"SELECT fencecache.confirm_primary()\". See --failover.");
            }
          }
        });
  }

  private void commitScript(
      Connection connection, Installer installer, String script, @Nullable CommitGuard guard)
      throws SQLException {
    var barrier = new ReplicationBarrier();
    if (guard == null) {
      barrier.observeStandbys(connection);
    }
    installer.runScript(script);
    try {
      if (guard == null) {
        awaitStandbys(connection, barrier);
      } else {
        guard.confirmCommit(connection);
      }
    } catch (SQLException e) {
      throw new SQLException(
          "the script is committed on this server, but a failover can lose it: "
              + Sql.describeFailure(e),
          e);
    }
  }

  /** Has no time limit, since the wait holds no lock. */
  private void awaitStandbys(Connection connection, ReplicationBarrier barrier)
      throws SQLException {
    PrimaryStatus status = PrimaryStatus.fetchWithoutSchema(connection);
    while (true) {
      try {
        barrier.requireReplication(connection, status);
        return;
      } catch (SQLException e) {
        if (!Sql.hasState(e, Sql.UNREPLICATED_STATE)) {
          throw e;
        }
        console
            .getErr()
            .println(
                "The change is in effect, but no synchronous standby has confirmed it. If you stop waiting, a failover can undo it.");
      }
    }
  }

  static void runAction(UrlOptions target, DatabaseAction action) {
    var url = new JdbcUrl(target.url);
    try (Connection connection = url.openConnection(Duration.ZERO)) {
      action.run(connection);
    } catch (SQLException e) {
      String advice =
          Sql.hasState(e, "55P03") ? "; a long transaction is using the table, so try again" : "";
      throw new IllegalStateException(
          "PostgreSQL at " + url + ": " + Sql.describeFailure(e) + advice, e);
    }
  }
}
