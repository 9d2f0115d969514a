package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.launcher.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code stop} command. */
@Command(name = "stop", description = "Stop nodes of the local cluster gracefully.")
public final class StopCommand implements Runnable {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "NODE_ID",
      arity = "1..*",
      description = "The nodes to stop.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private List<String> nodeIds = new ArrayList<>();

  @Override
  public void run() {
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      cluster.checkNodeIds(nodeIds);
      nodeIds.forEach(cluster::stopNode);
      console.printLine("Stopped: %s", String.join(", ", nodeIds));
    }
  }
}
