package dev.fencecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningNodeTest {
  @Test
  void distinguishesContainerDirectoryWithSamePath(
      @TempDir Path hostPath, @TempDir Path containerRoot) throws IOException {
    var directory = new ClusterDirectory(hostPath);
    var node =
        new RunningNode(
            ProcessHandle.current(),
            Instant.EPOCH,
            containerRoot,
            directory.getConfigFile().toString(),
            "cache-1",
            directory.getNodeDirectory("cache-1").toString());
    Path containerPath = Path.of(containerRoot.toString(), directory.root().toString());

    Files.createDirectories(containerPath);
    assertThat(node.belongsTo(directory)).isFalse();

    // The link has the effect of a bind mount.
    Files.delete(containerPath);
    Files.createSymbolicLink(containerPath, directory.root());
    assertThat(node.belongsTo(directory)).isTrue();
    Files.delete(containerPath);
  }
}
