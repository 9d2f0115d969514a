package dev.fencecache.benchmarks.views;

import dev.fencecache.benchmarks.harness.LoadThreads;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.ByteBuffer;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares reads per CPU second through the client with those of a prepared SQL join. Both count
 * this process and PostgreSQL, and the views also count every node. Every answer is checked.
 */
record ReadComparison(
    CatalogSchema schema,
    LocalServer server,
    LocalCluster cluster,
    FenceCacheClient client,
    AlternatingRuns runs) {
  private static final int THREAD_COUNT = 16;

  private interface Reader {
    void readValue(int threadIndex, int id) throws SQLException;
  }

  void compareReads() throws SQLException {
    compareView(
        "pages", new CheckedView(server, "page:", CatalogSchema.PAGE_QUERY, schema.productCount()));
    compareView(
        "listings",
        new CheckedView(server, "top:", CatalogSchema.LISTING_QUERY, schema.getCategoryCount()));
  }

  private void compareView(String label, CheckedView view) throws SQLException {
    view.readRange(client, 0, view.getKeyCount());
    List<ProcessHandle> nodes =
        cluster.getNodeIds().stream().map(id -> cluster.findProcess(id).orElseThrow()).toList();
    var statements = new ArrayList<PreparedStatement>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      statements.add(server.openConnection().prepareStatement(view.getQuery()));
    }
    Reader sqlReader =
        (threadIndex, id) -> {
          statements.get(threadIndex).setInt(1, id);
          try (ResultSet rows = statements.get(threadIndex).executeQuery()) {
            view.checkValue(id, rows.next() ? ByteBuffer.wrap(rows.getBytes(1)) : null);
          }
        };
    Reader viewReader =
        (_, id) -> view.checkValue(id, client.get(view.formatKey(id)).getValueBuffer());
    for (boolean isSkewed : List.of(true, false)) {
      runs.compareRates(
          label + " per CPU second, " + (isSkewed ? "Zipf" : "uniform"),
          () -> measureRate(sqlReader, view.getKeyCount(), isSkewed, nodes),
          () -> measureRate(viewReader, view.getKeyCount(), isSkewed, List.of()));
    }
    for (PreparedStatement statement : statements) {
      statement.getConnection().close();
    }
  }

  private double measureRate(
      Reader reader, int keyCount, boolean isSkewed, List<ProcessHandle> uncounted) {
    Map<ProcessHandle, Long> startNanos = readCpuNanos();
    long endNanos = System.nanoTime() + runs.runDuration().toNanos();
    var threadIndexes = new AtomicInteger();
    long readCount =
        LoadThreads.sumResults(
            THREAD_COUNT,
            () -> {
              int threadIndex = threadIndexes.getAndIncrement();
              long count = 0;
              try {
                for (; System.nanoTime() - endNanos < 0; count++) {
                  reader.readValue(threadIndex, drawId(keyCount, isSkewed));
                }
              } catch (SQLException e) {
                throw new IllegalStateException(e);
              }
              return count;
            });
    long cpuNanos =
        readCpuNanos().entrySet().stream()
            .filter(entry -> !uncounted.contains(entry.getKey()))
            .mapToLong(
                entry ->
                    Math.max(0, entry.getValue() - startNanos.getOrDefault(entry.getKey(), 0L)))
            .sum();
    return (double) readCount * 1e9 / (double) cpuNanos;
  }

  /** A skewed id is log-uniform, which is the continuous form of Zipf's law with exponent 1. */
  private static int drawId(int keyCount, boolean isSkewed) {
    double fraction = ThreadLocalRandom.current().nextDouble();
    return (int) (isSkewed ? Math.pow(keyCount + 1, fraction) - 1 : fraction * keyCount);
  }

  /** PostgreSQL starts and ends processes during a run, so the set is not fixed. */
  private static Map<ProcessHandle, Long> readCpuNanos() {
    return Stream.concat(Stream.of(ProcessHandle.current()), ProcessHandle.current().descendants())
        .collect(
            Collectors.toMap(
                process -> process,
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos()));
  }
}
