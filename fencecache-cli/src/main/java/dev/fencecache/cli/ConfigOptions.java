package dev.fencecache.cli;

import dev.fencecache.launcher.config.Deployment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that names a cluster, by its configuration file or its local data directory. */
public final class ConfigOptions {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The cluster's configuration file, with its secrets directory beside it. Overrides --data-dir.")
  private @Nullable Path configFile;

  public Path getConfigFile() {
    return configFile == null ? dataDirectory.getExistingConfigFile() : configFile;
  }

  public Deployment loadDeployment() {
    return Deployment.load(getConfigFile());
  }
}
