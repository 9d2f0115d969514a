package dev.fencecache.cli.data;

import dev.fencecache.cli.common.ClientOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.client.ClientStatistics;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.postgres.QueryExplainer;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code explain} command. */
@Command(
    name = "explain",
    description = "Read a key, and show where its parts come from and what a miss costs.")
public final class ExplainCommand implements Runnable {
  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "KEY",
      description = "The key of a row or view.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private String keyText = "";

  @Override
  public void run() {
    Key key = Key.of(keyText);
    Deployment deployment = clientOptions.loadDeployment();
    Placement placement = Placement.of(deployment.config().toMembership());
    if (!placement.getCacheNodes().isEmpty()) {
      printField(
          "nodes",
          placement.listTrackers(key.getSlot()).stream()
              .limit(placement.getCopyCount())
              .map(Member::id)
              .collect(Collectors.joining(", ")));
    }
    try (FenceCacheClient client = clientOptions.connect(Permission.READ)) {
      // The first call would include the JVM's start. This one fills no cache.
      describeRead(client, key, ReadOptions.primary());
      printField("read", describeRead(client, key, ReadOptions.defaults()));
      printField("primary", describeRead(client, key, ReadOptions.primary()));
    }
    if (deployment.config().postgres() != null && !PostgresConfig.readUrls(deployment).isEmpty()) {
      printQuery(deployment, key);
    }
  }

  private static String describeRead(FenceCacheClient client, Key key, ReadOptions options) {
    ClientStatistics before = client.getStatistics();
    long startNanos = System.nanoTime();
    ReadResult result;
    try {
      result = client.get(key.getBytes(), options);
    } catch (FenceCacheException e) {
      return "failed: " + e.getMessage();
    }
    double durationMillis = (double) (System.nanoTime() - startNanos) / 1e6;
    ClientStatistics after = client.getStatistics();
    return String.format(
        Locale.ROOT,
        "present=%s bytes=%d version=%d age_ms=%d duration_ms=%.1f cached_keys=%d database_keys=%d",
        result.isPresent(),
        result.getValueLength(),
        result.getVersion(),
        result.getAge().toMillis(),
        durationMillis,
        countHits(after) - countHits(before),
        after.databaseReadCount() - before.databaseReadCount());
  }

  private static long countHits(ClientStatistics statistics) {
    return statistics.cacheHitCount() + statistics.nearCacheHitCount();
  }

  private void printQuery(Deployment deployment, Key key) {
    QueryExplainer.Explanation explanation;
    try (Connection connection =
        PostgresConfig.findPrimary(deployment).url().openConnection(Duration.ZERO)) {
      explanation = QueryExplainer.explainKey(connection, key);
    } catch (SQLException e) {
      throw new IllegalStateException("PostgreSQL: " + Sql.describeFailure(e), e);
    }
    printField(
        "source",
        explanation.definitionName() + " of " + String.join(", ", explanation.tableNames()));
    if (explanation.query().isEmpty()) {
      printField("sql", "none, because no row's key is spelled like this");
    } else {
      printField("sql", explanation.query().replaceAll("\\s*\n\\s*", " "));
      explanation.planLines().forEach(line -> printField("plan", line));
    }
  }

  private void printField(String name, String value) {
    console.printLine("%-8s %s", name, Console.escapeControlCharacters(value));
  }
}
