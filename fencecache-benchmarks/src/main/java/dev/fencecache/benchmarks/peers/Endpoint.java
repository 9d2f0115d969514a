package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.harness.LoadThreads;
import dev.fencecache.launcher.process.CpuScheduling;
import dev.fencecache.server.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A server process on loopback, which is read without a client library. */
record Endpoint(String name, ProcessHandle process, int port, WireProtocol protocol) {
  private static final int CONNECTION_COUNT = 64;
  private static final int SCAN_BATCH_SIZE = 200;

  /**
   * Reads uniformly drawn rows in batches of {@code depth} per connection, and returns the hit
   * count.
   */
  long runReadLoad(Dataset rows, int depth, Duration duration, BitSet clientCpus) {
    int threadCount = clientCpus.cardinality();
    return LoadThreads.sumResults(
        threadCount,
        () -> {
          CpuScheduling.pinCurrentThread(clientCpus);
          List<BatchConnection> connections =
              Stream.generate(() -> new BatchConnection(port, protocol, rows))
                  .limit(CONNECTION_COUNT / threadCount)
                  .toList();
          try {
            return pollConnections(connections, rows, depth, duration);
          } finally {
            connections.forEach(BatchConnection::close);
          }
        });
  }

  /** Returns the ids of the rows that the server holds. */
  BitSet findCachedIds(Dataset rows) {
    return scanRows(rows, BatchConnection::sendGets);
  }

  /** Sends one request per row, and returns the ids of the hits. */
  BitSet scanRows(Dataset rows, BiConsumer<BatchConnection, int[]> sender) {
    var hitIds = new BitSet();
    try (var connection = new BatchConnection(port, protocol, rows)) {
      for (int firstId = 0; firstId < rows.getRowCount(); firstId += SCAN_BATCH_SIZE) {
        sender.accept(
            connection,
            IntStream.range(firstId, Math.min(rows.getRowCount(), firstId + SCAN_BATCH_SIZE))
                .toArray());
        connection.waitForReplies(hitIds::set);
      }
    }
    return hitIds;
  }

  /** Returns the share of the process's resident memory that is in transparent huge pages. */
  double readHugePageShare() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/smaps_rollup"))) {
      return lines
              .filter(line -> line.startsWith("AnonHugePages:"))
              .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
              .sum()
          / (double) NodeStatus.readResidentBytes(process.pid());
    } catch (IOException e) {
      return 0;
    }
  }

  private long pollConnections(
      List<BatchConnection> connections, Dataset rows, int depth, Duration duration) {
    long[] hitCount = {0};
    IntConsumer hitCounter = _ -> hitCount[0]++;
    long requestCount = 0;
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < duration.toNanos(); ) {
      for (BatchConnection connection : connections) {
        if (connection.pollReplies(hitCounter)) {
          var ids = new int[depth];
          Arrays.setAll(ids, _ -> rows.drawUniformId());
          connection.sendGets(ids);
          requestCount += depth;
        }
      }
    }
    connections.forEach(connection -> connection.waitForReplies(hitCounter));
    if (hitCount[0] != requestCount) {
      throw new IllegalStateException(
          "%s had hit_count=%d for request_count=%d".formatted(name, hitCount[0], requestCount));
    }
    return requestCount;
  }
}
