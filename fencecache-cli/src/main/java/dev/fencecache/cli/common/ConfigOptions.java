package dev.fencecache.cli.common;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.CopyCheck;
import dev.fencecache.launcher.config.ConfigLock;
import dev.fencecache.launcher.config.Deployment;
import java.nio.file.Path;
import java.util.function.Consumer;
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
    if (configFile == null) {
      return dataDirectory.getExistingConfigFile();
    }
    if (ClusterDirectory.isStartedFrom(configFile)) {
      CopyCheck.checkNoCopyRuns(ClusterDirectory.ofConfigFile(configFile));
    }
    return configFile;
  }

  public Deployment loadDeployment() {
    return Deployment.load(getConfigFile());
  }

  /** Passes the deployment to {@code action}, during which no other command changes its file. */
  public void changeDeployment(Consumer<Deployment> action) {
    // A missing or invalid file is reported before the lock creates anything.
    Path file = loadDeployment().configFile();
    ConfigLock.runExclusively(file, () -> action.accept(Deployment.load(file)));
  }
}
