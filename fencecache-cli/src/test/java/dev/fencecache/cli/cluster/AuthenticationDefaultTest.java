package dev.fencecache.cli.cluster;

import static dev.fencecache.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticationDefaultTest {
  private static final String CONFIG_WITHOUT_KEY =
      """
      {"members": [
        {"id": "primary-1", "role": "primary_group", "host": "localhost", "port": 1, "admin_port": 2},
        {"id": "primary-2", "role": "primary_group", "host": "localhost", "port": 3, "admin_port": 4},
        {"id": "primary-3", "role": "primary_group", "host": "localhost", "port": 5, "admin_port": 6}]}
      """;

  @TempDir Path directory;

  @Test
  void initEnablesItOnLoopback() {
    runCommand("init", "--output", directory).assertSuccess();

    assertThat(hasAuthentication()).isTrue();
  }

  @Test
  void initDisablesItOnRequest() {
    runCommand("init", "--no-authentication", "--output", directory).assertSuccess();

    assertThat(hasAuthentication()).isFalse();
  }

  @Test
  void initRefusesToDisableItBeyondLoopback() {
    runCommand(
            "init",
            "--no-authentication",
            "--hosts=a.example,b.example,c.example",
            "--output",
            directory)
        .assertUsageError("requires authentication=true");
  }

  @Test
  void newClusterOfFileWithoutKeyHasIt() throws IOException {
    Files.writeString(getConfigFile(), CONFIG_WITHOUT_KEY);
    assertThat(hasAuthentication()).isTrue();

    runCommand("config", "generate", "--config", getConfigFile()).assertSuccess();

    assertThat(hasAuthentication()).isTrue();
  }

  @Test
  void existingClusterOfFileWithoutKeyStaysAnonymous() throws IOException {
    Files.writeString(getConfigFile(), CONFIG_WITHOUT_KEY);
    Secrets.locate(getConfigFile()).generateMissing();
    assertThat(hasAuthentication()).isFalse();

    runCommand("config", "generate", "--config", getConfigFile()).assertSuccess();

    assertThat(hasAuthentication()).isFalse();
  }

  private Path getConfigFile() {
    return directory.resolve(ConfigFile.DEFAULT_NAME);
  }

  private boolean hasAuthentication() {
    return ConfigFile.read(getConfigFile()).authentication();
  }
}
