package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node} command. */
@Command(
    name = "node",
    description =
        "Run one node in the foreground, with the JVM options of its role. SIGTERM stops it gracefully.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The configuration file, with its secrets directory beside it.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path configFile = Path.of("");

  @Option(
      names = "--id",
      paramLabel = "NODE_ID",
      required = true,
      description = "The member to run.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private String nodeId = "";

  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      description =
          "The node keeps its files in DIRECTORY/nodes/NODE_ID. By default FENCECACHE_DATA_DIR, or else the configuration file's directory.")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = ConfigFile.read(configFile);
    Role role = config.getMember(nodeId).role();
    ClusterDirectory directory =
        dataDirectory == null
            ? DataDirectoryOption.selectNodeDefault(configFile, List.of(nodeId))
            : new ClusterDirectory(dataDirectory);
    List<String> arguments =
        NodeMain.createArguments(configFile, nodeId, directory.getNodeDirectory(nodeId));
    ForegroundProcess.runServer(
        NodeMain.createCommand(JvmOptions.create(config, role), arguments),
        () -> NodeMain.main(arguments.toArray(String[]::new)));
    return ExitCodes.SUCCESS;
  }
}
