package dev.fencecache.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileIT {
  private static final String STARTED_LINE = "started";

  /** Starts a backup to the path in its argument, and never completes it. */
  static final class StalledBackup {
    private StalledBackup() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      new BackupFile(Path.of(arguments[0]))
          .writeBlocks(
              _ -> {
                System.out.println(STARTED_LINE);
                Thread.sleep(Duration.ofMinutes(5));
                return null;
              });
    }
  }

  @Test
  void terminatedBackupLeavesNoFile(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StalledBackup.class.getName(),
                directory.resolve("store.backup").toString())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.inputReader().lines().anyMatch(STARTED_LINE::equals)).isTrue();
      assertThat(directory).isNotEmptyDirectory();
    } finally {
      process.destroy();
      process.waitFor();
    }

    assertThat(directory).isEmptyDirectory();
  }
}
