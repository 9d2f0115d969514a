package dev.fencecache.cli;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A mixin that names a local cluster. */
public final class DataDirectoryOption {
  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:FENCECACHE_DATA_DIR:-.fencecache}",
      description = "The local cluster's directory.")
  private Path path = Path.of(".fencecache");

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }

  /** Returns the cluster's configuration file, which must exist. */
  public Path getExistingConfigFile() {
    Path configFile = getDirectory().getConfigFile();
    if (!Files.exists(configFile)) {
      throw new IllegalArgumentException(
          "--data-dir=" + path + " holds no cluster; create one with `fencecache up`");
    }
    return configFile;
  }

  public LocalCluster openCluster() {
    return LocalCluster.open(getExistingConfigFile().resolveSibling(""), Lifetime.DETACHED);
  }
}
