package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Retires the file in which origins of configuration format 1 kept the published prefixes. */
final class PrefixFileMigration {
  static final String FILE_NAME = "uncached-prefixes.json";

  private record Content(long version, List<String> prefixes) {}

  private PrefixFileMigration() {}

  /**
   * Deletes the file, if there is one.
   *
   * @throws IllegalStateException if it has a prefix that {@code configuredPolicy} lacks. After a
   *     restore of the database it can be that prefix's only record
   */
  static void deleteFile(Path nodeDirectory, ReadPolicy configuredPolicy) {
    Path file = nodeDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return;
    }
    try {
      List<String> prefixes = Json.parse(Files.readAllBytes(file), Content.class).prefixes();
      if (!configuredPolicy.includes(new ReadPolicy(prefixes))) {
        throw new IllegalStateException(
            "this node's configuration file lacks some of the published uncached_prefixes=%s; add them to it, or delete file=%s if they may be cached"
                .formatted(prefixes, file));
      }
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot migrate file="
              + file
              + "; check uncached_prefixes in this node's configuration file, and delete it",
          e);
    }
  }
}
