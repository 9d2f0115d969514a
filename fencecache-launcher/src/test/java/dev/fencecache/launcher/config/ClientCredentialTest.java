package dev.fencecache.launcher.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.runtime.Permission;
import dev.fencecache.transport.AccessPolicy;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCredentialTest {
  @Test
  void connectsAnonymouslyOnlyWithoutCredentialFile(@TempDir Path directory) {
    ClusterConfig config =
        ClusterConfig.builder()
            .authentication(false)
            .members(
                new Topology(3, 1, 1, 1, 0)
                    .createLoopbackMembers(IntStream.range(9000, 9100).iterator()))
            .build();
    Deployment deployment = Deployment.save(directory.resolve(ConfigFile.DEFAULT_NAME), config);

    assertThat(deployment.createTransportSettings(Permission.READ).credential())
        .isEqualTo(deployment.secrets().readCredential(Permission.READ));

    FileOperations.deleteRecursively(deployment.secrets().directory());
    assertThat(deployment.createTransportSettings(Permission.READ).credential())
        .isEqualTo(AccessPolicy.ANONYMOUS);
  }
}
