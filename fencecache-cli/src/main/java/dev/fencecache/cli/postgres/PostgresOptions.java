package dev.fencecache.cli.postgres;

import dev.fencecache.cli.common.Console;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that puts a new cluster in front of PostgreSQL, for {@code up} and {@code init}. */
public final class PostgresOptions {
  @Mixin private final StandbyOptions standbys = new StandbyOptions();

  @Option(
      names = "--postgres-url",
      paramLabel = "JDBC_URL",
      description = "Use this PostgreSQL primary instead of the built-in store.")
  private @Nullable String primaryUrl;

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "A PostgreSQL table that must be installed. Every installed table and view is served. Repeatable.")
  private List<String> tableNames = new ArrayList<>();

  @Option(
      names = "--region",
      paramLabel = "NAME",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Name a further cluster that runs on the same PostgreSQL database.")
  private String regionName = "";

  /** Returns {@code topology} with one origin per URL, if there are URLs. */
  public Topology overrideTopology(Topology topology, boolean hasReplicaCount) {
    List<String> urls = listUrls();
    if (urls.isEmpty()) {
      return topology;
    }
    if (hasReplicaCount && topology.replicaCount() != urls.size() - 1) {
      throw new IllegalArgumentException(
          "--replicas=%d differs from the %d replica URLs given"
              .formatted(topology.replicaCount(), urls.size() - 1));
    }
    return new Topology(
        PostgresConfig.PRIMARY_GROUP_SIZE,
        urls.size() - 1,
        topology.relayCount(),
        topology.cacheCount(),
        topology.gatewayCount(),
        topology.zoneCount());
  }

  public void overrideSettings(ClusterConfig.Builder builder) {
    if (!listUrls().isEmpty()) {
      builder.postgres(createConfig());
    }
  }

  /** Checks the deployment, and stores the URLs beside the configuration file of a new cluster. */
  public void saveUrls(Path configFile, Console console) {
    if (primaryUrl == null) {
      return;
    }
    List<Finding> findings = standbys.checkDeployment(primaryUrl, tableNames);
    for (Finding finding : findings) {
      if (finding.severity() == Severity.WARNING) {
        console.getErr().println("warning: " + Console.escapeControlCharacters(finding.message()));
      }
    }
    List<String> errors =
        findings.stream()
            .filter(finding -> finding.severity() == Severity.ERROR)
            .map(Finding::message)
            .map(Console::escapeControlCharacters)
            .toList();
    if (!errors.isEmpty()) {
      throw new IllegalStateException(String.join(System.lineSeparator(), errors));
    }
    PostgresConfig.writeUrls(Secrets.locate(configFile), listUrls());
  }

  /** Returns whether the URLs given, if any, are {@code storedUrls}. */
  public boolean matchesUrls(List<String> storedUrls) {
    return primaryUrl == null || storedUrls.equals(listUrls());
  }

  private PostgresConfig createConfig() {
    return standbys.createConfig().withRegion(regionName);
  }

  public List<String> listUrls() {
    if (primaryUrl == null
        && (!standbys.listUrls().isEmpty()
            || !tableNames.isEmpty()
            || !createConfig().equals(new PostgresConfig(List.of())))) {
      throw new IllegalArgumentException(
          "--table, --region, --postgres-writer-endpoint, --asynchronous-standbys and replica URLs require --postgres-url");
    }
    return Stream.concat(Stream.ofNullable(primaryUrl), standbys.listUrls().stream()).toList();
  }
}
