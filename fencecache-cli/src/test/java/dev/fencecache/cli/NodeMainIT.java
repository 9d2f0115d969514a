package dev.fencecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.node.NodeMain;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeMainIT {
  @Test
  void reportsAnErrorThatPrecedesTheLoggersInitialization(@TempDir Path directory)
      throws Exception {
    Process process =
        NodeMain.createCommand(List.of(), NodeMain.createArguments(directory, "cache-1", directory))
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("is a directory");
    assertThat(process.waitFor()).isEqualTo(2);
  }
}
