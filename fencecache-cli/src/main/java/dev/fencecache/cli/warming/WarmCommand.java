package dev.fencecache.cli.warming;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.KeyScanner;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code warm} command. */
@Command(
    name = "warm",
    description =
        "Read every key of the PostgreSQL tables and views into the caches, at a limited rate.")
public final class WarmCommand implements Callable<Integer> {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(1);

  @Mixin private final Console console = new Console();
  @Mixin private final ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "An installed table. Repeatable. Without --table and --view, all are read.")
  private List<String> tableNames = new ArrayList<>();

  @Option(
      names = "--view",
      paramLabel = "VIEW",
      showDefaultValue = Visibility.NEVER,
      description = "An installed view. Repeatable.")
  private List<String> viewNames = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "KEYS",
      description = "Keys per second. By default, a quarter of the primary's read capacity.")
  private @Nullable Integer keysPerSecond;

  @Override
  public Integer call() {
    Deployment deployment = configOptions.loadDeployment();
    ClusterConfig config = deployment.config();
    int rate =
        Objects.requireNonNullElse(keysPerSecond, Math.ceilDiv(config.primaryReadsPerS(), 4));
    Limits.checkRange("--rate", rate, 1, Integer.MAX_VALUE);
    JdbcUrl url = PostgresConfig.findPrimary(deployment).url();
    try (Connection connection = url.openConnection(SOCKET_TIMEOUT)) {
      List<KeyScanner> scanners = KeyScanner.createScanners(connection, tableNames, viewNames);
      try (FenceCacheClient client = deployment.createClientBuilder(Permission.READ).build()) {
        var warmer = new CacheWarmer(client, rate, config.uncachedPrefixes(), console);
        long rejectedCount = 0;
        for (KeyScanner scanner : scanners) {
          rejectedCount += warmer.warmKeys(scanner);
        }
        return rejectedCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
      }
    } catch (SQLException e) {
      throw new IllegalStateException("PostgreSQL at " + url + ": " + Sql.describeFailure(e), e);
    }
  }
}
