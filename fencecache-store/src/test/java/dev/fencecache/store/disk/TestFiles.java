package dev.fencecache.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies and damages the files of a stopped member. */
public final class TestFiles {
  private TestFiles() {}

  /** Returns the first file under {@code directory} whose name starts with {@code prefix}. */
  public static Path findFile(Path directory, String prefix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith(prefix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  public static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /**
   * Copies a directory that was written in format version 1, and must never be regenerated. The
   * transaction at position {@code p} has the request id {@code (1, p)}. The snapshot holds
   * positions 1 to 4, and the open log segment 5 and 6.
   */
  public static void copyVersion1Fixture(Path target) throws IOException {
    copyDirectory(Path.of("src/test/resources/format-version-1"), target);
  }

  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
