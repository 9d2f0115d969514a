package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinWorkerThread;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverWarmUpIT {
  @Test
  void commitsAfterFailoverAndLeavesNoFileOrThread(@TempDir Path dataDirectory) throws IOException {
    Path directory = Files.createDirectory(dataDirectory.resolve("warm-up"));
    Files.writeString(directory.resolve("warm-up-1"), "left by a killed process");
    Set<Thread> initialThreads = Thread.getAllStackTraces().keySet();

    // A quarter of the commits precede the failover.
    assertThat(FailoverWarmUp.runWarmUp(directory, 1200)).isGreaterThan(600);

    assertThat(dataDirectory).isEmptyDirectory();
    Polling.waitUntil(Duration.ofSeconds(10), () -> listNewThreads(initialThreads).isEmpty());
    assertThat(listNewThreads(initialThreads)).isEmpty();
  }

  private static List<Thread> listNewThreads(Set<Thread> initialThreads) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(
            thread -> !(initialThreads.contains(thread) || thread instanceof ForkJoinWorkerThread))
        // Ratis has one pool of timers for all groups of the process.
        .filter(thread -> !thread.getName().matches("timer[0-9]+"))
        .toList();
  }
}
