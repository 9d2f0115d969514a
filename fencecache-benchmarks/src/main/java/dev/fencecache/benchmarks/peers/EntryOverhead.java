package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.workload.peer.PeerProgram;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Compares the memory per entry beyond its key and value, in full caches that keep evicting. Memory
 * that a server holds but cannot fill counts as overhead; the empty process does not.
 */
final class EntryOverhead {
  private static final int MIN_VALUE_BYTES = 64;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int MIN_ROW_COUNT = 50_000;

  /** About half of the mean row size. */
  private static final long MEMORY_BYTES_PER_ROW = 512;

  private EntryOverhead() {}

  static Comparison compareServers(PeerSettings settings) {
    var rows =
        new Dataset(
            "row:",
            Math.max(MIN_ROW_COUNT, settings.rowCount() / 2),
            EntryOverhead::drawValueBytes);
    long memoryBytes = MEMORY_BYTES_PER_ROW * rows.getRowCount();
    try (var cluster = new BenchmarkCluster(settings.layout(), memoryBytes, false);
        var valkey = new RunningPeer(PeerProgram.VALKEY, memoryBytes, false, settings);
        var memcached = new RunningPeer(PeerProgram.MEMCACHED, memoryBytes, false, settings)) {
      Endpoint node = PeerBenchmark.createNodeEndpoint(cluster, cluster.commitRows(rows));
      // A node keeps its entries, index, fences and eviction state in one block of memoryBytes.
      var ours =
          new BenchmarkTarget(
              node.name(),
              _ -> {
                cluster.readRows(rows);
                return measureOverhead(node, rows, memoryBytes);
              });
      return Comparison.measureTargets(
          ComparisonKind.ENTRY_OVERHEAD,
          List.of(ours, createTarget(valkey, rows), createTarget(memcached, rows)),
          settings);
    }
  }

  private static BenchmarkTarget createTarget(RunningPeer peer, Dataset rows) {
    Endpoint endpoint = peer.getEndpoint();
    long emptyBytes = NodeStatus.readResidentBytes(endpoint.process().pid());
    return new BenchmarkTarget(
        endpoint.name(),
        _ -> {
          peer.storeRows(rows);
          return measureOverhead(
              endpoint, rows, NodeStatus.readResidentBytes(endpoint.process().pid()) - emptyBytes);
        });
  }

  private static BenchmarkTarget.Run measureOverhead(
      Endpoint endpoint, Dataset rows, long memoryBytes) {
    double processBytes = (double) NodeStatus.readResidentBytes(endpoint.process().pid());
    BitSet cachedIds = endpoint.findCachedIds(rows);
    double entryCount = cachedIds.cardinality();
    double payloadBytes = cachedIds.stream().mapToDouble(rows::getRowBytes).sum();
    return new BenchmarkTarget.Run(
        ((double) memoryBytes - payloadBytes) / entryCount,
        Map.of(
            "entries",
            entryCount,
            "payload_mb",
            payloadBytes / 1e6,
            "process_rss_mb",
            processBytes / 1e6));
  }

  /** Returns a log-uniform size that depends only on {@code id}. */
  private static int drawValueBytes(int id) {
    return (int)
        (MIN_VALUE_BYTES
            * Math.pow(
                (double) MAX_VALUE_BYTES / MIN_VALUE_BYTES, new SplittableRandom(id).nextDouble()));
  }
}
