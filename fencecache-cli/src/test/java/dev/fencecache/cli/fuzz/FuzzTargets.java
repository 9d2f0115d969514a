package dev.fencecache.cli.fuzz;

import dev.fencecache.client.engine.freshness.SessionTokenTarget;
import dev.fencecache.store.disk.LogSegmentTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names the targets, and is the class that scripts/fuzz passes to Jazzer. */
public final class FuzzTargets {
  private static FuzzTarget selectedTarget;

  private FuzzTargets() {}

  /** Creates a target, which may write files in {@code directory}. */
  static FuzzTarget createTarget(String name, Path directory) throws IOException {
    return switch (name) {
      case "resp" -> GatewayTarget.createForResp();
      case "http" -> GatewayTarget.createForHttp();
      case "wire" -> new WireCodecTarget();
      case "token" -> new SessionTokenTarget();
      case "log_entry" -> new StoreTargets.LogEntryTarget();
      case "snapshot_block" -> new StoreTargets.SnapshotBlockTarget();
      case "snapshot_file" -> new StoreTargets.SnapshotFileTarget(directory);
      case "log_segment" -> new LogSegmentTarget(directory);
      default -> throw new IllegalArgumentException("target=" + name + " is unknown");
    };
  }

  /** Takes the target's name and a directory, and writes the seeds to its {@code corpus}. */
  public static void fuzzerInitialize(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    selectedTarget = createTarget(arguments[0], Files.createDirectories(directory.resolve("data")));
    int index = 0;
    for (byte[] seed : selectedTarget.createSeeds()) {
      Files.write(directory.resolve("corpus", "seed-" + index++), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    selectedTarget.checkInput(input);
  }
}
