package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.server.origin.RetainedPrefixes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncachedPrefixFileTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"version\": 1, \"pre", "{}", "null"})
  void replacesDamagedFileWithNextMembership(String contents, @TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("uncached-prefixes.json"), contents);

    var file = new UncachedPrefixFile(directory);
    file.savePrefixes(new Membership(1, List.of(), 1, List.of("stock:")));
    file.getLastWrite().join();

    assertThat(new UncachedPrefixFile(directory).getPrefixes())
        .isEqualTo(new RetainedPrefixes(1, List.of("stock:")));
  }

  @Test
  void repeatsFailedWriteAndLeavesNoTemporaryFile(@TempDir Path directory) throws Exception {
    var file = new UncachedPrefixFile(directory);
    // A file cannot replace a directory.
    Path path = Files.createDirectory(directory.resolve("uncached-prefixes.json"));
    file.savePrefixes(new Membership(1, List.of(), 1, List.of("stock:")));
    file.getLastWrite().join();

    Files.delete(path);

    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (Files.notExists(path) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
    file.getLastWrite().join();
    assertThat(new UncachedPrefixFile(directory).getPrefixes())
        .isEqualTo(new RetainedPrefixes(1, List.of("stock:")));
    assertThat(directory.toFile().list()).containsExactly("uncached-prefixes.json");
  }
}
