package dev.fencecache.cli.canary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.AdminServer;
import dev.fencecache.server.admin.PrometheusExporter;
import dev.fencecache.server.admin.Route;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code canary} command. */
@Command(
    name = "canary",
    description =
        "Write a row repeatedly, read it through a separate client, and report the staleness seen. Exits with 1 after a violation or an error.")
public final class CanaryCommand implements Callable<Integer> {
  private static final Duration READ_INTERVAL = Duration.ofMillis(5);
  private static final String KEY = Membership.RESERVED_PREFIX + "canary";

  @Mixin private final ConfigOptions configOptions = new ConfigOptions();
  @Mixin private final Console console = new Console();

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stop after N writes. By default, run until stopped.")
  private @Nullable Long writeCount;

  @Option(
      names = "--interval-ms",
      paramLabel = "MILLISECONDS",
      description = "The pause between writes.")
  private int intervalMillis = 1000;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Serve Prometheus metrics at /metrics on this port.")
  private @Nullable Integer metricsPort;

  @Option(
      names = "--beside",
      paramLabel = "NODE_ID",
      description =
          "Serve the metrics with this node's address and certificate, instead of on loopback.")
  private @Nullable String besideNodeId;

  private record ClientTarget(FenceCacheClient writer, FenceCacheClient reader)
      implements Canary.Target {
    @Override
    public long commitRow() {
      return writer.commitValue(KEY, Instant.now().toString().getBytes(UTF_8)).getVersion();
    }

    @Override
    public long readVersion() {
      return reader.get(KEY).getVersion();
    }

    @Override
    public long readNanos() {
      return System.nanoTime();
    }

    @Override
    public void waitBeforeNextRead() {
      Polling.sleep(READ_INTERVAL);
    }
  }

  @Override
  public Integer call() {
    long count = Objects.requireNonNullElse(writeCount, Long.MAX_VALUE);
    Limits.checkRange("--count", count, 1, Long.MAX_VALUE);
    Limits.checkRange("--interval-ms", intervalMillis, 1, 3_600_000);
    Deployment deployment = configOptions.loadDeployment();
    var metrics = new Metrics();
    try (FenceCacheClient writer = deployment.createClientBuilder(Permission.ADMIN).build();
        FenceCacheClient reader = deployment.createClientBuilder(Permission.READ).build();
        AdminServer _ =
            metricsPort == null ? null : startMetricsServer(deployment, metrics, metricsPort)) {
      var canary = new Canary(new ClientTarget(writer, reader), metrics);
      printMeasurement(canary);
      for (long index = 1; index < count; index++) {
        Polling.sleep(Duration.ofMillis(intervalMillis));
        printMeasurement(canary);
      }
      return canary.hasFailed() ? ExitCodes.FAILURE : ExitCodes.SUCCESS;
    }
  }

  private void printMeasurement(Canary canary) {
    try {
      Canary.Measurement measurement = canary.measureStaleness();
      console.printLine(
          "%s version=%d staleness_ms=%d",
          measurement.isViolation() ? "VIOLATION" : "ok",
          measurement.version(),
          measurement.staleness().toMillis());
    } catch (FenceCacheException e) {
      console.getErr().println("error: " + e.getMessage());
    }
  }

  private AdminServer startMetricsServer(Deployment deployment, Metrics metrics, int port) {
    List<Route> routes = List.of(PrometheusExporter.createRoute(metrics));
    return besideNodeId == null
        ? new AdminServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            null,
            deployment.createAdminAuthorizer(),
            routes)
        : deployment.startAdminServer(deployment.config().getMember(besideNodeId), port, routes);
  }
}
