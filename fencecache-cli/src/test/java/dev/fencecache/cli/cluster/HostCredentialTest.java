package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.transport.AccessPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCredentialTest {
  @TempDir Path directory;
  private Path hostConfigFile;

  @BeforeEach
  void generateCluster() {
    CommandResult.runCommand("init", "--output", directory, "--hosts=a.example,b.example,c.example")
        .assertSuccess();
    hostConfigFile = directory.resolve("hosts/a.example/fencecache.json");
  }

  @Test
  void nodeAcceptsAdminCredentialThatItsHostLacks() throws IOException {
    AccessPolicy policy =
        Deployment.load(hostConfigFile).createNodeTransportSettings("primary-1").accessPolicy();

    assertThat(policy.findPermissions(readSecret(directory.resolve("secrets/admin.credential"))))
        .contains(Permission.ADMIN);
    try (Stream<Path> listing = Files.list(hostConfigFile.resolveSibling("secrets"))) {
      List<Path> files = listing.toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        assertThat(policy.findPermissions(readSecret(file))).doesNotContain(Permission.ADMIN);
      }
    }
  }

  @Test
  void publishingFromAHostNamesTheMissingCredential() {
    CommandResult.runCommand("config", "publish", "--config", hostConfigFile)
        .assertError(2, "admin.credential holds only a digest");
  }

  private static String readSecret(Path file) throws IOException {
    return Files.readString(file).strip();
  }
}
