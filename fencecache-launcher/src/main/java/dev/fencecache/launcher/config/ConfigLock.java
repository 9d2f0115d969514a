package dev.fencecache.launcher.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Serializes the commands that read a configuration file and then replace or delete it. */
public final class ConfigLock {
  private ConfigLock() {}

  /** Runs {@code action} once no other process runs one for {@code configFile}. Not reentrant. */
  public static void runExclusively(Path configFile, Runnable action) {
    try {
      Path directory =
          FileOperations.createDirectoriesDurably(configFile.toAbsolutePath().resolveSibling(""));
      try (FileChannel _ =
          FileOperations.lockFile(directory.resolve("." + configFile.getFileName() + ".lock"))) {
        action.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
