package dev.fencecache.cli.common;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that connects a client to a cluster. */
public final class ClientOptions {
  @Mixin private final ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The time limit for connecting and for each request.")
  private int timeoutSeconds = 10;

  public Deployment loadDeployment() {
    return configOptions.loadDeployment();
  }

  public Duration getTimeout() {
    Limits.checkRange("--timeout", timeoutSeconds, 1, 3600);
    return Duration.ofSeconds(timeoutSeconds);
  }

  public FenceCacheClient connect(Permission permission) {
    Duration timeout = getTimeout();
    return loadDeployment()
        .createClientBuilder(permission)
        .timeout(timeout)
        .connectTimeout(timeout)
        .build();
  }
}
