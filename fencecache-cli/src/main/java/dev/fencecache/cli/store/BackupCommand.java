package dev.fencecache.cli.store;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.store.SnapshotDownload;
import dev.fencecache.store.StoreCodec;
import dev.fencecache.store.disk.BackupFile;
import dev.fencecache.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code backup} command. */
@Command(
    name = "backup",
    description = "Copy the data of the running built-in store, as of one instant, to a new file.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private final ConfigOptions configOptions = new ConfigOptions();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "FILE",
      description = "The file to create.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path file = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Deployment deployment = configOptions.loadDeployment();
    checkBuiltInStore(deployment.config());
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    // A member keeps one transfer for each caller id.
    try (var runtime =
        new NettyRuntime(
            "backup-" + UUID.randomUUID(),
            deployment
                .createTransportSettings(Permission.NODE)
                .withCodec(StoreCodec.createCodec()))) {
      new BackupFile(file)
          .writeBlocks(
              SnapshotDownload.connectToLeader(
                  runtime, deployment.config().toMembership().getMembers(Role.PRIMARY_GROUP)));
    }
    console.printLine("Wrote %,d bytes to %s", Files.size(file), file);
    return CommandLine.ExitCode.OK;
  }

  static void checkBuiltInStore(ClusterConfig config) {
    if (config.postgres() != null) {
      throw new IllegalArgumentException(
          "the cluster's data is in PostgreSQL; back it up and restore it with PostgreSQL's tools");
    }
  }
}
