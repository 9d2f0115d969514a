package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.harness.LoadThreads;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Busy-polled connections that read rows which one server holds. They stay open between runs. */
public final class HitLoad implements AutoCloseable {
  private static final int CONNECTION_COUNT = 64;

  private final String name;
  private final Endpoint endpoint;
  private final Dataset rows;
  private final List<BatchConnection> allConnections;

  HitLoad(Endpoint endpoint, Transport transport, Dataset rows) {
    this.name = transport.formatName(endpoint.name());
    this.endpoint = endpoint;
    this.rows = rows;
    allConnections =
        Stream.generate(() -> new BatchConnection(endpoint, transport, rows))
            .limit(CONNECTION_COUNT)
            .toList();
    // A cache node closes a connection whose handshake is late.
    pollConnections(allConnections, 1, Duration.ZERO);
  }

  /** Commits {@code rows}, fills the cache node with them, and connects to it. */
  public static HitLoad connectToFilledNode(BenchmarkCluster cluster, Dataset rows) {
    Endpoint node = PeerBenchmark.createNodeEndpoint(cluster, cluster.commitRows(rows));
    PeerBenchmark.fillNode(cluster, node, rows);
    return new HitLoad(node, Transport.TCP, rows);
  }

  String getName() {
    return name;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /**
   * Reads uniformly drawn rows in batches of {@code depth} per connection, with one thread for each
   * of {@code clientCpus}, and returns the hit count.
   */
  public long runReads(int depth, Duration duration, BitSet clientCpus) {
    int threadCount = clientCpus.cardinality();
    var nextThreadIndex = new AtomicInteger();
    return LoadThreads.sumResults(
        threadCount,
        () -> {
          CpuAffinity.pinCurrentThread(clientCpus);
          int index = nextThreadIndex.getAndIncrement();
          return pollConnections(
              allConnections.subList(
                  index * CONNECTION_COUNT / threadCount,
                  (index + 1) * CONNECTION_COUNT / threadCount),
              depth,
              duration);
        });
  }

  @Override
  public void close() {
    allConnections.forEach(BatchConnection::close);
  }

  private long pollConnections(List<BatchConnection> connections, int depth, Duration duration) {
    long[] hitCount = {0};
    IntConsumer hitCounter = _ -> hitCount[0]++;
    long requestCount = 0;
    long startNanos = System.nanoTime();
    do {
      for (BatchConnection connection : connections) {
        if (connection.pollReplies(hitCounter)) {
          var ids = new int[depth];
          Arrays.setAll(ids, _ -> rows.drawUniformId());
          connection.sendGets(ids);
          requestCount += depth;
        }
      }
    } while (System.nanoTime() - startNanos < duration.toNanos());
    connections.forEach(connection -> connection.waitForReplies(hitCounter));
    if (hitCount[0] != requestCount) {
      throw new IllegalStateException(
          "%s had hit_count=%d for request_count=%d"
              .formatted(endpoint.name(), hitCount[0], requestCount));
    }
    return requestCount;
  }
}
