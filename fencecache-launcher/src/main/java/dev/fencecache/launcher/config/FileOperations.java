package dev.fencecache.launcher.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;

/** File operations that the JDK has no single call for. */
public final class FileOperations {
  private FileOperations() {}

  /** Replaces the file atomically, so that a reader never sees partial contents. */
  public static void replaceFile(Path file, String contents) {
    replaceFile(file, contents, "rw-r--r--");
  }

  static void replaceFile(Path file, String contents, String permissions) {
    try {
      Path directory = createDirectoriesDurably(file.toAbsolutePath().resolveSibling(""));
      Path temporaryFile =
          Files.createTempFile(
              directory,
              ".",
              ".tmp",
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
      try {
        Files.writeString(temporaryFile, contents);
        moveDurably(temporaryFile, file);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Renames the file so that, even after a power loss, {@code target} has its complete contents.
   */
  public static void moveDurably(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.toAbsolutePath().resolveSibling(""));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static Path createDirectoriesDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDirectoriesDurably(directory.resolveSibling(""));
      Files.createDirectories(directory);
      syncPath(parent);
    }
    return directory;
  }

  /** Creates a temporary directory that only this user can read. */
  public static Path createTemporaryDirectory() {
    try {
      return Files.createTempDirectory("fencecache");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until no other process holds the file's lock. Closing the result releases the lock. */
  public static FileChannel lockFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      return channel.lock().channel();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Deletes the directory and its contents, if it exists. Symbolic links are not followed. */
  public static void deleteRecursively(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
