package dev.fencecache.benchmarks.views;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reprices two thirds of the variants in one transaction, and measures what else that disturbs. */
record BulkEdit(
    CatalogSchema schema,
    LocalServer server,
    LocalCluster cluster,
    FenceCacheClient client,
    PrintWriter output) {
  private static final ReadOptions WITH_PROBE = ReadOptions.maxStaleness(Duration.ZERO);
  private static final Duration STALENESS_BOUND = Duration.ofSeconds(5);

  void measureRepricing() throws SQLException {
    int editedPageCount = Math.ceilDiv(2 * schema.productCount(), 3);
    createPages().readRange(client, 0, schema.productCount());
    var isDone = new AtomicBoolean();
    var maxReadMillis =
        CompletableFuture.supplyAsync(
            () -> measureSlowestRead(isDone), Thread.ofPlatform().daemon()::start);

    long startNanos = System.nanoTime();
    long commitNanos;
    try (Connection connection = server.openConnection()) {
      connection.setNetworkTimeout(Runnable::run, 0);
      Sql.runStatements(
          connection, "UPDATE variant SET price = price + 1 WHERE product_id < " + editedPageCount);
      commitNanos = System.nanoTime();
      client.get("label:0", WITH_PROBE);
      waitForCaches(
          Sql.queryRow(connection, "SELECT max(position) FROM fencecache.batch").getLong("max"));
    }
    long appliedNanos = System.nanoTime();

    CheckedView pages = createPages();
    long startReadCount = countPageReads();
    pages.readRange(client, editedPageCount, schema.productCount());
    long otherReadCount = countPageReads() - startReadCount;
    Polling.waitUntil(
        STALENESS_BOUND, () -> System.nanoTime() - commitNanos > STALENESS_BOUND.toNanos());
    pages.readRange(client, 0, editedPageCount);
    isDone.set(true);
    output
        .printf(
            "repricing: row_count=%d transaction_ms=%d invalidation_ms=%d slowest_probed_read_ms=%d other_pages=%d of_which_read_again=%d%n",
            editedPageCount * CatalogSchema.VARIANTS_PER_PRODUCT,
            (commitNanos - startNanos) / 1_000_000,
            (appliedNanos - commitNanos) / 1_000_000,
            maxReadMillis.join(),
            schema.productCount() - editedPageCount,
            otherReadCount)
        .flush();
  }

  private CheckedView createPages() throws SQLException {
    return new CheckedView(server, "page:", CatalogSchema.PAGE_QUERY, schema.productCount());
  }

  private long measureSlowestRead(AtomicBoolean isDone) {
    long maxNanos = 0;
    while (!isDone.get()) {
      long startNanos = System.nanoTime();
      client.get("label:0", WITH_PROBE);
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
    }
    return maxNanos / 1_000_000;
  }

  private void waitForCaches(long position) {
    for (String nodeId : cluster.getNodeIds(Role.CACHE)) {
      if (!Polling.waitUntil(
          Duration.ofMinutes(1),
          () ->
              (long) cluster.fetchStatus(nodeId).orElseThrow().getMetric("applied_position")
                  >= position)) {
        throw new IllegalStateException(
            "node_id=" + nodeId + " did not reach position=" + position);
      }
    }
  }

  private long countPageReads() {
    return cluster.fetchStatuses(Duration.ofSeconds(5)).values().stream()
        .mapToLong(status -> (long) status.getMetric("postgres_reads_total", "table", "page"))
        .sum();
  }
}
