package dev.fencecache.launcher;

import dev.fencecache.launcher.config.ConfigFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** The files of a local cluster under its data directory. */
public record ClusterDirectory(Path root) {
  public ClusterDirectory {
    // Processes are recognized by this path, so every spelling of it must give the same result.
    try {
      root = root.toFile().getCanonicalFile().toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the directory that holds {@code configFile}. */
  public static ClusterDirectory ofConfigFile(Path configFile) {
    return new ClusterDirectory(configFile.toAbsolutePath().resolveSibling(""));
  }

  public Path getConfigFile() {
    return root.resolve(ConfigFile.DEFAULT_NAME);
  }

  /** Returns {@code cluster.json}, which lists each node's pid and ports. */
  public Path getProcessListFile() {
    return root.resolve("cluster.json");
  }

  /** Returns whether {@code configFile} is that of a data directory in which nodes were started. */
  public static boolean isStartedFrom(Path configFile) {
    return configFile.endsWith(ConfigFile.DEFAULT_NAME)
        && Files.exists(ofConfigFile(configFile).getProcessListFile());
  }

  /**
   * Returns the device and inode of this directory, which are the same in every namespace, or an
   * empty string unless {@code up} has started nodes in it.
   */
  public String readDirectoryId() {
    try {
      return Files.exists(getProcessListFile())
          ? Objects.toString(Files.readAttributes(root, BasicFileAttributes.class).fileKey(), "")
          : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The inverse of {@link #getNodeDirectory}. */
  public static ClusterDirectory ofNodeDirectory(Path nodeDirectory) {
    return new ClusterDirectory(nodeDirectory.resolve("../..").normalize());
  }

  public Path getNodeDirectory(String nodeId) {
    return getNodesDirectory().resolve(nodeId);
  }

  public Path getNodesDirectory() {
    return root.resolve("nodes");
  }

  public boolean hasNodeFiles(String nodeId) {
    String[] fileNames = getNodeDirectory(nodeId).toFile().list();
    return fileNames != null && fileNames.length > 0;
  }

  public Path getLogFile(String nodeId) {
    return root.resolve("logs").resolve(nodeId + ".log");
  }
}
