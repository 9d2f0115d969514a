package dev.fencecache.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.launcher.config.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteModeConfigTest {
  private static final String CONFIG_FORMAT =
      """
      {"gateway": {"redis_write_modes": {"%s": "commit"}},
       "members": [
        {"id": "primary-1", "role": "primary_group", "host": "localhost", "port": 1, "admin_port": 2},
        {"id": "primary-2", "role": "primary_group", "host": "localhost", "port": 3, "admin_port": 4},
        {"id": "primary-3", "role": "primary_group", "host": "localhost", "port": 5, "admin_port": 6},
        {"id": "gateway-1", "role": "gateway", "host": "localhost", "port": 7, "admin_port": 8,
         "resp_port": 9, "http_port": 10}]}
      """;

  @TempDir private Path directory;

  @Test
  void refusesModeOfUnknownGateway() throws IOException {
    CommandResult result =
        CommandResult.runCommand("config", "check", "--config", writeConfig("gateway-2"));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("node_id=gateway-2", "gateways=[gateway-1]");
  }

  @Test
  void removesModeWithItsGateway() throws IOException {
    Path file = writeConfig("gateway-1");

    CommandResult.runCommand("config", "check", "--config", file).assertSuccess();
    assertThat(
            Deployment.load(file).config().withoutMember("gateway-1").gateway().redisWriteModes())
        .isEmpty();
  }

  private Path writeConfig(String nodeId) throws IOException {
    return Files.writeString(
        directory.resolve("fencecache.json"), CONFIG_FORMAT.replace("%s", nodeId));
  }
}
