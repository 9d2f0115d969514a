package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.MemberConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code start} command. */
@Command(
    name = "start",
    description = "Start nodes of the local cluster, and return when they serve.")
public final class StartCommand implements Runnable {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final StartTimeoutOption timeoutOption = new StartTimeoutOption();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "NODE_ID",
      arity = "1..*",
      description = "The nodes to start.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private List<String> nodeIds = new ArrayList<>();

  @Override
  public void run() {
    Duration timeout = timeoutOption.getTimeout();
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      cluster.startNodes(nodeIds);
      cluster.waitUntilListening(nodeIds, timeout);
      List<String> stoppedPrimaryIds =
          cluster.getConfig().getMembers(Role.PRIMARY_GROUP).stream()
              .filter(
                  member -> member.isLoopbackOnly() && cluster.findProcess(member.id()).isEmpty())
              .map(MemberConfig::id)
              .toList();
      // An origin cannot serve before the primary group has a leader, which may need further
      // commands.
      boolean leaderExpected = stoppedPrimaryIds.isEmpty() || cluster.findLeader().isPresent();
      if (leaderExpected) {
        cluster.waitUntilServing(nodeIds, timeout);
        console.printLine("Serving: %s", String.join(", ", nodeIds));
      } else {
        console.printLine(
            "Started: %s. There is no primary yet; also start %s.",
            String.join(", ", nodeIds), String.join(", ", stoppedPrimaryIds));
      }
    }
  }
}
