package dev.fencecache.cli.postgres;

import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.DeploymentCheck;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A mixin with the URLs of a primary's standbys. */
final class StandbyOptions {
  @Option(
      names = {"--postgres-replica-url", "--replica-url"},
      paramLabel = "JDBC_URL",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "A standby that can be promoted. Reads stop while its role is unknown. Repeatable.")
  private List<String> promotableUrls = new ArrayList<>();

  @Option(
      names = "--unpromotable-replica-url",
      paramLabel = "JDBC_URL",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "A standby that is never made the primary. Repeatable.")
  private List<String> unpromotableUrls = new ArrayList<>();

  @Option(
      names = {"--postgres-writer-endpoint", "--writer-endpoint"},
      description =
          "Declare that the platform moves the primary's URL to each new primary, for all hosts at once. A standby that is down then stops no reads.")
  private boolean hasWriterEndpoint;

  PostgresConfig createConfig() {
    return new PostgresConfig(
        listInstances().stream()
            .filter(
                instance ->
                    instance.kind() == Instance.Kind.UNPROMOTABLE
                        || instance.kind() == Instance.Kind.UNPROMOTABLE_READ_ONLY)
            .map(Instance::nodeId)
            .toList(),
        hasWriterEndpoint);
  }

  List<String> listUrls() {
    return Stream.concat(promotableUrls.stream(), unpromotableUrls.stream()).toList();
  }

  List<Instance> listInstances() {
    var instances = new ArrayList<Instance>();
    for (String url : listUrls()) {
      int number = instances.size() + 1;
      String nodeId = PostgresConfig.formatNodeId(number);
      instances.add(
          new Instance(
              nodeId,
              new JdbcUrl(url),
              Instance.Kind.ofStandby(number <= promotableUrls.size(), hasWriterEndpoint)));
    }
    return instances;
  }

  List<Finding> checkDeployment(String primaryUrl, List<String> tableNames) {
    var url = new JdbcUrl(primaryUrl);
    return hasWriterEndpoint
        ? DeploymentCheck.checkWriterEndpoint(url, listInstances(), tableNames)
        : DeploymentCheck.checkDeployment(url, listInstances(), tableNames);
  }
}
