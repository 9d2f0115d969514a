package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.fencecache.core.cluster.ReadPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefixFileMigrationTest {
  @Test
  void deletesFileOnlyOnceConfigurationHasItsPrefixes(@TempDir Path directory) throws IOException {
    Path file = directory.resolve(PrefixFileMigration.FILE_NAME);
    Files.writeString(file, "{\"version\": 3, \"prefixes\": [\"stock:\"]}");

    assertThatIllegalStateException()
        .isThrownBy(() -> PrefixFileMigration.deleteFile(directory, ReadPolicy.CACHE_ALL))
        .withMessageContaining("uncached_prefixes=[stock:]");
    assertThat(file).exists();

    PrefixFileMigration.deleteFile(directory, new ReadPolicy(List.of("price:", "stock:")));
    assertThat(file).doesNotExist();
  }
}
