package dev.fencecache.cli.store;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.store.disk.BackupFile;
import dev.fencecache.store.disk.DamagedDataException;
import dev.fencecache.store.disk.IoMode;
import dev.fencecache.store.disk.StoreDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description =
        "Replace the data of the built-in store with a backup. The three primary group members must be stopped.")
public final class RestoreCommand implements Callable<Integer> {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final DateTimeFormatter PREVIOUS_DATA_NAME =
      DateTimeFormatter.ofPattern("'before-restore-'yyyyMMdd'T'HHmmss.SSS'Z'")
          .withZone(ZoneOffset.UTC);

  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final Console console = new Console();
  @Spec private @Nullable CommandSpec command;

  @Parameters(
      paramLabel = "FILE",
      description = "A file that `backup` wrote.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path file = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The configuration file of a member that runs with `node`. Give the same --data-dir as there.")
  private @Nullable Path configFile;

  @Option(
      names = "--id",
      paramLabel = "NODE_ID",
      description = "The member on this host. Required if the members have different hosts.")
  private @Nullable String nodeId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var backup = new BackupFile(file.toRealPath());
    Deployment deployment =
        Deployment.load(configFile == null ? dataDirectory.getExistingConfigFile() : configFile);
    BackupCommand.checkBuiltInStore(deployment.config());
    List<MemberConfig> members = deployment.config().getMembers(Role.PRIMARY_GROUP);
    List<String> memberIds = members.stream().map(MemberConfig::id).toList();
    checkNodeId(members, memberIds);
    for (MemberConfig member : members) {
      MembershipAdmin.checkStopped(deployment, member);
      checkPortClosed(member);
    }

    List<String> restoredIds = nodeId == null ? memberIds : List.of(nodeId);
    ClusterDirectory clusterDirectory = selectClusterDirectory(restoredIds);
    String previousDataName = PREVIOUS_DATA_NAME.format(Instant.now());
    var directories = new ArrayList<StoreDirectory>();
    try {
      for (String id : restoredIds) {
        directories.add(new StoreDirectory(clusterDirectory.getNodeDirectory(id), IoMode.BUFFERED));
      }
      backup.restoreTo(directories, memberIds, previousDataName);
    } catch (DamagedDataException e) {
      throw new IllegalArgumentException(e.getMessage() + "; nothing was changed", e);
    } finally {
      for (StoreDirectory directory : directories) {
        directory.close();
      }
    }
    console.printLine("Restored: %s", String.join(", ", restoredIds));
    console.printLine(
        "Any previous data is in %s",
        clusterDirectory.getNodeDirectory("NODE_ID").resolve(previousDataName));
    return CommandLine.ExitCode.OK;
  }

  /**
   * Running members would replace the restored data with theirs. A firewall can hide their admin
   * ports, but not the port that they need for that. A host that is unreachable cannot do so, and
   * is what a stopped container looks like.
   */
  private static void checkPortClosed(MemberConfig member) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(member.host(), member.port()), CONNECT_TIMEOUT_MILLIS);
    } catch (IOException e) {
      return;
    }
    throw new IllegalStateException(
        "node_id=%s accepts connections on host=%s, port=%d; stop it first"
            .formatted(member.id(), member.host(), member.port()));
  }

  private void checkNodeId(List<MemberConfig> members, List<String> memberIds) {
    if (nodeId == null && members.stream().map(MemberConfig::host).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "the members have different hosts; run `restore` on each, with --id as one of "
              + memberIds);
    } else if (nodeId != null && !memberIds.contains(nodeId)) {
      throw new IllegalArgumentException("--id=" + nodeId + " must be one of " + memberIds);
    }
  }

  /** With {@code --config}, the default is that of {@code node}. */
  private ClusterDirectory selectClusterDirectory(List<String> nodeIds) {
    boolean hasDataDirectory =
        Objects.requireNonNull(command)
            .commandLine()
            .getParseResult()
            .hasMatchedOption("--data-dir");
    return configFile == null || hasDataDirectory
        ? dataDirectory.getDirectory()
        : DataDirectoryOption.selectNodeDefault(configFile, nodeIds);
  }
}
