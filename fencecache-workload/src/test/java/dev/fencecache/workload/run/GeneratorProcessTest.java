package dev.fencecache.workload.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.workload.log.FaultLog.ClientOutage;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.traffic.Handover;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratorProcessTest {
  private static final long HANDOVER_END_MICROS = 3_600_000_000L;

  @TempDir Path directory;

  @Test
  void waitsForALostClientThatIsStillStarting() throws IOException {
    // The JVM stops before main for as long as this file exists.
    List<String> jvmOptions =
        List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:+PauseAtStartup",
            "-XX:PauseAtStartupFile=" + directory.resolve("paused"));
    try (var generator =
        new GeneratorProcess(
            new ClusterDirectory(directory), 0, jvmOptions, new RunLogs(directory))) {
      try {
        generator.startLoad(new RunClock(System.nanoTime()));
        generator.announceHandover(new Handover(0, HANDOVER_END_MICROS, List.of(0), List.of(1)));
        generator.killProcess(false);
        assertThat(generator.isFinished()).isTrue();

        generator.restartProcess();

        assertThat(generator.isFinished()).isFalse();
        assertThat(generator.listOutages())
            .extracting(ClientOutage::endMicros)
            .containsExactly(HANDOVER_END_MICROS);
      } finally {
        generator.killProcess(false);
      }
    }
  }
}
