package dev.fencecache.benchmarks.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Controls an {@link ApplicationMain} on the client CPUs. Each library has a JVM of its own. */
final class ApplicationProcess implements AutoCloseable {
  /** Invalidations are delivered after their commits return, and must be charged too. */
  private static final Duration DRAIN_DELAY = Duration.ofMillis(100);

  private final ClientLibrary library;

  private final Process process;

  ApplicationProcess(
      ClientLibrary library,
      String address,
      int localEntryCount,
      int blockingCallerCount,
      PeerSettings settings) {
    this.library = library;
    String heapSize = (128 + settings.rowCount() / 500) + "m";
    List<String> jvmOptions =
        List.of(
            "-XX:+UseG1GC",
            "-Xms" + heapSize,
            "-Xmx" + heapSize,
            "-XX:+UseTransparentHugePages",
            "-XX:+AlwaysPreTouch",
            "-XX:ActiveProcessorCount=" + settings.layout().getClientCpuCount(),
            "-XX:-UsePerfData",
            "-Xlog:disable",
            "-Dio.netty.leakDetection.level=disabled");
    process =
        OwnedProcesses.start(
            JavaCommand.create(
                    jvmOptions,
                    ApplicationMain.class,
                    List.of(
                        library.name(),
                        address,
                        String.valueOf(settings.rowCount()),
                        String.valueOf(localEntryCount),
                        String.valueOf(settings.readsInFlight()),
                        String.valueOf(blockingCallerCount)))
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    pinProcess(settings.layout().getClientCpus());
  }

  void pinProcess(BitSet cpus) {
    CpuAffinity.pinProcess(process.toHandle(), cpus);
  }

  /** Returns a target that is charged for this process and {@code servers}. */
  BenchmarkTarget createTarget(List<ProcessHandle> servers, List<ProcessHandle> database) {
    return new BenchmarkTarget(
        library.label,
        duration -> {
          var clientMeter = new CpuMeter(List.of(process.toHandle()));
          var serverMeter = new CpuMeter(servers);
          var databaseMeter = new CpuMeter(database);
          ApplicationMain.Counts counts = runLoad(duration);
          LockSupport.parkNanos(DRAIN_DELAY.toNanos());
          double readCount = (double) counts.readCount();
          double clientMicros = clientMeter.readNonzeroMicros() / readCount;
          double serverMicros = serverMeter.readMicros() / readCount;
          return new BenchmarkTarget.Run(
              clientMicros + serverMicros,
              Map.of(
                  "client_us",
                  clientMicros,
                  "server_us",
                  serverMicros,
                  "database_us",
                  databaseMeter.readMicros() / readCount,
                  "local_share",
                  (double) counts.localHitCount() / readCount,
                  "local_entries",
                  (double) counts.localEntryCount(),
                  "database_reads",
                  (double) counts.databaseReadCount(),
                  "reads_per_s",
                  readCount * 1e3 / (double) duration.toMillis()));
        });
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private ApplicationMain.Counts runLoad(Duration duration) {
    try {
      process.outputWriter(US_ASCII).append(duration.toMillis() + "\n").flush();
      String line = process.inputReader(US_ASCII).readLine();
      if (line == null) {
        throw new IllegalStateException(
            "the application process of library=" + library + " exited");
      }
      return Json.parse(line.getBytes(US_ASCII), ApplicationMain.Counts.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
