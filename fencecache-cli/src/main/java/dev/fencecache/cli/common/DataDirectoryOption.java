package dev.fencecache.cli.common;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.CopyCheck;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** A mixin that names a local cluster. */
public final class DataDirectoryOption {
  private static final String VARIABLE = "FENCECACHE_DATA_DIR";

  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:" + VARIABLE + ":-.fencecache}",
      description = "The local cluster's directory.")
  private Path path = Path.of(".fencecache");

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }

  /**
   * Returns the default for nodes that run with {@code node}: the environment variable's directory,
   * or else the configuration file's.
   */
  public static ClusterDirectory selectNodeDefault(Path configFile, List<String> nodeIds) {
    var configDirectory = ClusterDirectory.ofConfigFile(configFile);
    String variable = System.getenv(VARIABLE);
    if (variable == null || variable.isEmpty()) {
      return configDirectory;
    }
    var directory = new ClusterDirectory(Path.of(variable));
    for (String nodeId : nodeIds) {
      if (!directory.equals(configDirectory) && configDirectory.hasNodeFiles(nodeId)) {
        throw new IllegalArgumentException(
            "%s=%s, but node_id=%s has files in %s; move them to %s, or choose with --data-dir"
                .formatted(
                    VARIABLE,
                    variable,
                    nodeId,
                    configDirectory.getNodeDirectory(nodeId),
                    directory.getNodeDirectory(nodeId)));
      }
    }
    return directory;
  }

  /** Returns the cluster's configuration file, which must exist and lead to no other cluster. */
  public Path getExistingConfigFile() {
    Path configFile = getDirectory().getConfigFile();
    if (!Files.exists(configFile)) {
      LocalCluster.checkUnused(getDirectory());
      throw new IllegalArgumentException(
          "--data-dir=" + path + " holds no cluster; create one with `fencecache up`");
    }
    CopyCheck.checkNoCopyRuns(getDirectory());
    return configFile;
  }

  public LocalCluster openCluster() {
    return LocalCluster.open(getExistingConfigFile().resolveSibling(""), Lifetime.DETACHED);
  }
}
