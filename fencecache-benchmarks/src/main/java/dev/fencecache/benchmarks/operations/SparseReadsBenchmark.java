package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures a remote read over TLS from small applications that have just started: four JVMs with
 * default options share four CPUs, and each spreads its reads over all cache nodes.
 */
public final class SparseReadsBenchmark {
  private static final int CLIENT_COUNT = 4;
  private static final int WINDOW_COUNT = 3;
  private static final Path PACKET_COUNT_FILE = Path.of("/sys/class/net/lo/statistics/tx_packets");

  private SparseReadsBenchmark() {}

  /** Starts a cluster, and prints one line for each of the applications' first three windows. */
  public static void runBenchmark(
      int cacheCount, int readsPerS, Duration window, Consumer<String> output) throws IOException {
    var layout = new CpuLayout();
    var topology = new Topology(Topology.PRIMARY_GROUP_SIZE, 0, 1, cacheCount, 0);
    var clients = new ArrayList<Process>();
    try (var cluster =
        new BenchmarkCluster(layout, topology, (16L + 128 / cacheCount) << 20, true, 1)) {
      cluster.commitRows(SparseReaderMain.ROWS);
      cluster.fillCache(SparseReaderMain.ROWS);
      ProcessBuilder command =
          JavaCommand.create(
              List.of("-Xmx512m"),
              SparseReaderMain.class,
              Stream.of(
                      cluster.getDeployment().configFile(),
                      readsPerS,
                      WINDOW_COUNT,
                      window.toMillis())
                  .map(Object::toString)
                  .toList());
      String cpus =
          layout.getAllCpus().stream()
              .limit(CLIENT_COUNT)
              .mapToObj(String::valueOf)
              .collect(Collectors.joining(","));
      command.command().addAll(0, List.of("taskset", "--cpu-list", cpus));
      while (clients.size() < CLIENT_COUNT) {
        clients.add(command.redirectError(ProcessBuilder.Redirect.INHERIT).start());
      }
      readLines(clients);
      double readCount = (double) CLIENT_COUNT * readsPerS * window.toMillis() / 1e3;
      for (int index = 1; index <= WINDOW_COUNT; index++) {
        output.accept("window=" + index + " " + measureWindow(cluster, clients, readCount));
      }
    } finally {
      clients.forEach(Process::destroyForcibly);
    }
  }

  private static String measureWindow(
      BenchmarkCluster cluster, List<Process> clients, double readCount) throws IOException {
    var clientMeter = new CpuMeter(clients.stream().map(Process::toHandle).toList());
    var nodeMeter = new CpuMeter(cluster.listProcesses(Role.CACHE));
    long startPacketCount = readPacketCount();
    String firstClientLatencies = readLines(clients).getFirst();
    return String.format(
        Locale.ROOT,
        "client_us=%.1f node_us=%.1f packets=%.2f %s",
        clientMeter.readMicros() / readCount,
        nodeMeter.readMicros() / readCount,
        (double) (readPacketCount() - startPacketCount) / readCount,
        firstClientLatencies);
  }

  private static List<String> readLines(List<Process> clients) throws IOException {
    var lines = new ArrayList<String>();
    for (Process client : clients) {
      lines.add(Objects.requireNonNull(client.inputReader().readLine(), "a client has exited"));
    }
    return lines;
  }

  private static long readPacketCount() throws IOException {
    return Long.parseLong(Files.readString(PACKET_COUNT_FILE).strip());
  }
}
