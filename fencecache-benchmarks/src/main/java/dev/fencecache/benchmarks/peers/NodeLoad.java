package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import java.time.Duration;
import java.util.BitSet;

/** The load of {@code node_depth_16} and {@code node_depth_1}, for benchmarks without a peer. */
public final class NodeLoad {
  private final Endpoint node;
  private final Dataset rows;

  /** Commits {@code rows} and fills the cache node with them. */
  public NodeLoad(BenchmarkCluster cluster, Dataset rows) {
    this.rows = rows;
    node = PeerBenchmark.createNodeEndpoint(cluster, cluster.commitRows(rows));
    PeerBenchmark.fillNode(cluster, node, rows);
  }

  /** Reads with one thread for each of {@code clientCpus}, and returns the hit count. */
  public long runReads(int depth, Duration duration, BitSet clientCpus) {
    return node.runReadLoad(rows, depth, duration, clientCpus);
  }
}
