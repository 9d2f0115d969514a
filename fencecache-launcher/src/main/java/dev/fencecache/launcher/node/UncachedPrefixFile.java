package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import dev.fencecache.server.origin.RetainedPrefixes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An origin's copy of the published uncached prefixes. The database loses them if it is restored to
 * a time before their publication. Thread-safe.
 */
final class UncachedPrefixFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(UncachedPrefixFile.class);

  private final Path file;
  private RetainedPrefixes prefixes = new RetainedPrefixes(0, List.of());
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();

  UncachedPrefixFile(Path nodeDirectory) {
    file = nodeDirectory.resolve("uncached-prefixes.json");
    try {
      if (Files.exists(file)) {
        prefixes =
            Objects.requireNonNullElse(
                Json.parse(Files.readAllBytes(file), RetainedPrefixes.class), prefixes);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read file={}; the database and the other origins supply the prefixes", file, e);
    }
  }

  synchronized RetainedPrefixes getPrefixes() {
    return prefixes;
  }

  /** Starts to write the prefixes of {@code view} if it is newer. Does not block. */
  synchronized void savePrefixes(ClusterView view) {
    if (view.version() > prefixes.version()) {
      var newPrefixes = new RetainedPrefixes(view.version(), view.uncachedPrefixes());
      prefixes = newPrefixes;
      lastWrite = lastWrite.thenRunAsync(() -> writeFile(newPrefixes), Thread::startVirtualThread);
    }
  }

  /** Returns a future that completes when the writes started so far have ended. */
  synchronized CompletableFuture<Void> getLastWrite() {
    return lastWrite;
  }

  private void writeFile(RetainedPrefixes newPrefixes) {
    try {
      FileOperations.replaceFile(file, Json.formatIndented(newPrefixes));
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot write file={}; run `config publish` after any restore", file, e);
    }
  }
}
