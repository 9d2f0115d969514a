package dev.fencecache.cli.postgres;

import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.DeploymentCheck;
import dev.fencecache.postgres.DeploymentCheck.Finding;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryLocator;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A mixin with the URLs of a primary's standbys. */
final class StandbyOptions {
  @Option(
      names = {"--postgres-replica-url", "--replica-url"},
      paramLabel = "JDBC_URL",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "A standby that can be promoted. Repeatable.")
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
          "Declare that the platform moves the primary's URL to each new primary, for all hosts at once.")
  private boolean hasWriterEndpoint;

  @Option(
      names = "--asynchronous-standbys",
      paramLabel = "REASON",
      description =
          "Acknowledge commits while synchronous_standby_names is empty: never_promoted or accept_loss.")
  private @Nullable AsynchronousStandbys asynchronousStandbys;

  PostgresConfig createConfig() {
    return new PostgresConfig(
        listInstances().stream()
            .filter(instance -> !instance.isPromotable())
            .map(Instance::nodeId)
            .toList(),
        hasWriterEndpoint,
        asynchronousStandbys,
        /* region= */ "");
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

  /** Returns the guard of a transaction on the primary of these standbys. */
  CommitGuard createGuard(String primaryUrl) {
    var primary =
        new Instance(
            PostgresConfig.formatNodeId(0),
            new JdbcUrl(primaryUrl),
            hasWriterEndpoint ? Instance.Kind.WRITER_ENDPOINT : Instance.Kind.PROMOTABLE);
    List<Instance> instances = Stream.concat(Stream.of(primary), listInstances().stream()).toList();
    return new CommitGuard(
        new PrimaryLocator(instances, asynchronousStandbys, _ -> Optional.empty()), primary);
  }

  List<Finding> checkDeployment(String primaryUrl, List<String> tableNames) {
    return new DeploymentCheck(hasWriterEndpoint, asynchronousStandbys)
        .runChecks(new JdbcUrl(primaryUrl), listInstances(), tableNames);
  }
}
