package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.LocalCluster;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code down} command. */
@Command(name = "down", description = "Stop the local cluster. Its data is kept.")
public final class DownCommand implements Runnable {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final Console console = new Console();

  @Override
  public void run() {
    ClusterDirectory directory = dataDirectory.getDirectory();
    if (!Files.exists(directory.getProcessListFile())
        && !LocalCluster.hasOrphanedNodes(directory)) {
      throw new IllegalArgumentException(
          "--data-dir=" + directory.root() + " holds no cluster that was started");
    }
    console.printLine(
        "Stopped %d nodes. The data is in %s", LocalCluster.stopAll(directory), directory.root());
  }
}
