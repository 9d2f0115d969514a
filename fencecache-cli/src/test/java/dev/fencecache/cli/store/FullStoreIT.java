package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.fencecache.benchmarks.store.StoreCluster;
import dev.fencecache.cli.CommandResult;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullStoreIT {
  private static final int HEAP_MEBIBYTES = 384;

  @Test
  void failsStatusCheckAndAsksForLongRetryDelay(@TempDir Path directory) {
    ClusterConfig.Builder config =
        ClusterConfig.builder().storeHeap(ByteSize.ofMebibytes(HEAP_MEBIBYTES));
    try (var store = new StoreCluster(directory, 0, config, /* separateAddresses= */ false)) {
      store.getCluster().startAll(Duration.ofMinutes(2));
      try (FenceCacheClient client =
          store
              .getCluster()
              .getDeployment()
              .createClientBuilder(Permission.COMMIT)
              .timeout(Duration.ofSeconds(8))
              .build()) {
        OverloadedException refusal =
            catchThrowableOfType(OverloadedException.class, () -> fillStore(client));

        assertThat(refusal).hasMessageContaining("the store is full");
        assertThat(refusal.getRetryAfter()).isGreaterThan(Duration.ofSeconds(1));
        CommandResult status =
            CommandResult.runCommand("status", "--check", "--data-dir", directory);
        assertThat(status.output()).contains("The store is full");
        assertThat(status.exitCode()).isEqualTo(1);
      }
    }
  }

  private static void fillStore(FenceCacheClient client) {
    for (int index = 0; index < HEAP_MEBIBYTES; index++) {
      client.commitValue("large:" + index, new byte[Limits.MAX_VALUE_BYTES]);
    }
  }
}
