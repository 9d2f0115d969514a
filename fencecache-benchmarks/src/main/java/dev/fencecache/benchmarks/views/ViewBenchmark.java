package dev.fencecache.benchmarks.views;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.postgres.ServerGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;

/** Measures views against plain PostgreSQL, on a temporary server and a small cluster. */
public final class ViewBenchmark {
  /** The parts of the benchmark, in the order in which they run. */
  public enum Part {
    INTERFACES,
    READS,
    EDITS,
    BULK
  }

  private ViewBenchmark() {}

  public static void runBenchmark(
      Set<Part> parts, int productCount, Duration runDuration, int runCount, PrintWriter output)
      throws IOException, SQLException {
    var schema = new CatalogSchema(productCount);
    var runs = new AlternatingRuns(runDuration, runCount, output);
    try (var group = new ServerGroup(0)) {
      LocalServer server = group.startPrimary(0);
      schema.createTables(server, "public");
      if (parts.contains(Part.EDITS)) {
        schema.createTables(server, EditComparison.PLAIN_SCHEMA);
      }
      CatalogSchema.installViews(server);
      server.runSql("CHECKPOINT");
      try (LocalCluster cluster =
          createCluster(group, server, parts.contains(Part.INTERFACES) ? 1 : 0)) {
        cluster.startAll(Duration.ofMinutes(1));
        try (FenceCacheClient client =
            cluster.getDeployment().createClientBuilder(Permission.READ).build()) {
          if (parts.contains(Part.INTERFACES)) {
            new InterfaceLatency(schema, server, cluster.getDeployment(), client, runs)
                .measureInterfaces();
          }
          var reads = new ReadComparison(schema, server, cluster, client, runs);
          if (parts.contains(Part.READS)) {
            reads.compareReads();
          }
          if (parts.contains(Part.EDITS)) {
            new EditComparison(schema, server, runs).compareEdits();
          }
          if (parts.contains(Part.BULK)) {
            new BulkEdit(schema, server, cluster, client, output).measureRepricing();
          }
        }
      }
    }
  }

  private static LocalCluster createCluster(
      ServerGroup group, LocalServer server, int gatewayCount) {
    return group.createCluster(
        server.getDirectory().resolve("cluster"),
        new Topology(1, 0, 1, 2, gatewayCount),
        ClusterConfig.builder().primaryReadsPerS(1_000_000).cacheMemory(new ByteSize(1L << 30)));
  }
}
