package dev.fencecache.cli.postgres;

import dev.fencecache.cli.ConfigOptions;
import dev.fencecache.cli.Console;
import dev.fencecache.cli.FenceCacheCommand;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code postgres} commands. */
@Command(
    name = "postgres",
    description =
        "Install, check or uninstall PostgreSQL tables, and manage the failover candidates.")
public final class PostgresCommand {
  @Mixin private final Console console = new Console();

  /** A mixin with the database and the tables that a command applies to. */
  static final class TargetOptions {
    @Option(
        names = "--url",
        paramLabel = "JDBC_URL",
        required = true,
        showDefaultValue = CommandLine.Help.Visibility.NEVER,
        description =
            "The primary, as jdbc:postgresql://HOST:PORT/DATABASE?user=USER. The password comes from the URL, PGPASSWORD or ~/.pgpass.")
    private String url = "";

    @Option(
        names = "--table",
        paramLabel = "TABLE",
        showDefaultValue = CommandLine.Help.Visibility.NEVER,
        description =
            "A table name as in SQL. Repeatable. Without one, check covers every installed table.")
    private List<String> tableNames = new ArrayList<>();
  }

  private interface Planner {
    String planScript(Installer installer) throws SQLException;
  }

  @Command(
      name = "install",
      description = "Add or repair the trigger that records a table's writes.")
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
      @Option(names = "--dry-run", description = "Print the SQL and change nothing.")
          boolean dryRun) {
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
    runScript(target, installer -> installer.planInstall(tables), dryRun, "Installed");
  }

  @Command(
      name = "uninstall",
      description = "Remove a table's trigger, and with the last table the schema fencecache.")
  void uninstallTables(
      @Mixin TargetOptions target,
      @Option(names = "--dry-run", description = "Print the SQL and change nothing.")
          boolean dryRun) {
    if (target.tableNames.isEmpty()) {
      throw new IllegalArgumentException("--table is required");
    }
    runScript(
        target, installer -> installer.planUninstall(target.tableNames), dryRun, "Uninstalled");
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
        ? FenceCacheCommand.EXIT_FAILURE
        : FenceCacheCommand.EXIT_SUCCESS;
  }

  @Command(
      name = "exclude",
      description =
          "Declare that a standby is not the primary and will not be promoted, so that reads do not depend on it. This ends once it has restarted as a standby.")
  void excludeInstance(
      @Mixin ConfigOptions options,
      @Parameters(
              paramLabel = "NODE_ID",
              description =
                  "A replica's id, or the name that status shows for an unlisted standby.")
          String nodeId) {
    loadCandidates(options).excludeInstance(nodeId);
    console.printLine(
        "%s is excluded. Do not promote it until it has restarted as a standby.", nodeId);
  }

  @Command(name = "include", description = "Make an excluded standby a failover candidate again.")
  void includeInstance(
      @Mixin ConfigOptions options, @Parameters(paramLabel = "NODE_ID") String nodeId) {
    loadCandidates(options).includeInstance(nodeId);
    console.printLine("%s is no longer excluded.", nodeId);
  }

  private static FailoverCandidates loadCandidates(ConfigOptions options) {
    Deployment deployment = options.loadDeployment();
    PostgresConfig postgres = deployment.config().postgres();
    if (postgres == null) {
      throw new IllegalArgumentException(
          "the cluster of config=" + deployment.configFile() + " does not use PostgreSQL");
    }
    return new FailoverCandidates(postgres.loadInstances(deployment));
  }

  private void runScript(TargetOptions target, Planner planner, boolean dryRun, String result) {
    var url = new JdbcUrl(target.url);
    try (Connection connection = url.openConnection(Duration.ZERO)) {
      var installer = new Installer(connection);
      String script = planner.planScript(installer);
      if (dryRun) {
        console.printLine("%s", script.stripTrailing());
      } else {
        installer.runScript(script);
        console.printLine(
            "%s %s on %s",
            result,
            target.tableNames.isEmpty()
                ? "the current schema"
                : String.join(", ", target.tableNames),
            url);
      }
    } catch (SQLException e) {
      String advice =
          Sql.hasState(e, "55P03") ? "; a long transaction is using the table, so try again" : "";
      throw new IllegalStateException(
          "PostgreSQL at " + url + ": " + Sql.describeFailure(e) + advice, e);
    }
  }
}
