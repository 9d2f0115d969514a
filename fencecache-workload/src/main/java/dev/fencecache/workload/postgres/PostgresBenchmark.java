package dev.fencecache.workload.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Pgbench;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures with {@code pgbench} what the trigger costs plain SQL writers, on two equal tables of
 * which one is cached, and then the rates of JSON commits and primary reads through the client.
 */
public final class PostgresBenchmark {
  private static final int SQL_CLIENT_COUNT = 32;
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(15);
  private static final int API_CALLS_IN_FLIGHT = 256;

  private final int rowCount;
  private final Duration runDuration;
  private final int runCount;
  private final PrintWriter output;

  public PostgresBenchmark(int rowCount, Duration runDuration, int runCount, PrintWriter output) {
    this.rowCount = rowCount;
    this.runDuration = runDuration;
    this.runCount = runCount;
    this.output = output;
  }

  /** With {@code ownWrites}, measures only the reads that follow a SQL write. */
  public void runBenchmark(boolean ownWrites) throws IOException, SQLException {
    try (var group = new ServerGroup(1)) {
      LocalServer primary = group.startPrimary(SQL_CLIENT_COUNT);
      createTables(primary);
      group.startStandbys();
      try (LocalCluster cluster =
          group.createCluster(
              primary.getDirectory().resolve("cluster"),
              new Topology(1, 1, 1, 1, 0),
              ClusterConfig.builder().primaryReadsPerS(10_000_000))) {
        cluster.startAll(Duration.ofMinutes(1));
        if (ownWrites) {
          measureOwnWrites(primary, cluster);
          return;
        }
        output.printf("Rows per second in each run%n").flush();
        compareUpdates(primary, "price", 1, 1);
        compareUpdates(primary, "price", 1, SQL_CLIENT_COUNT);
        compareUpdates(primary, "price", 5, SQL_CLIENT_COUNT);
        compareUpdates(primary, "stock", 1, SQL_CLIENT_COUNT);
        try (FenceCacheClient client =
            cluster.getDeployment().createClientBuilder(Permission.COMMIT).build()) {
          measureCalls(
              "API commits of one row",
              id ->
                  client.commitValueAsync(
                      "cached:" + id, ("{\"price\":" + System.nanoTime() + "}").getBytes(UTF_8)));
          measureCalls(
              "API reads from the primary",
              id -> client.getAsync("cached:" + id, ReadOptions.primary()));
        }
      }
    }
  }

  private void measureOwnWrites(LocalServer primary, LocalCluster cluster)
      throws IOException, SQLException {
    try (Connection connection = primary.openConnection();
        FenceCacheClient client =
            cluster.getDeployment().createClientBuilder(Permission.COMMIT).build()) {
      var benchmark = new OwnWriteBenchmark(connection, client, rowCount);
      benchmark.printLatencies(WARM_UP_DURATION, new PrintWriter(Writer.nullWriter()));
      for (int run = 0; run < runCount; run++) {
        benchmark.printLatencies(runDuration, output);
      }
    }
  }

  private void createTables(LocalServer primary) throws SQLException {
    for (String table : List.of("plain", "cached")) {
      primary.runSql(
          "CREATE TABLE "
              + table
              + " (id bigint PRIMARY KEY, price bigint, stock bigint, title text)",
          "INSERT INTO %s SELECT id, 0, 0, repeat(md5(id::text), 3) FROM generate_series(1, %d) id"
              .formatted(table, rowCount),
          "VACUUM ANALYZE " + table);
    }
    try (Connection connection = primary.openConnection()) {
      new Installer(connection).installTables(TableOptions.of("cached", "price", "title"));
    }
  }

  private void compareUpdates(
      LocalServer primary, String column, int rowsPerTransaction, int clientCount) {
    var ratesByTable = new LinkedHashMap<String, List<Long>>();
    for (int run = 0; run < runCount; run++) {
      for (String table : List.of("plain", "cached")) {
        double rate =
            Pgbench.measureRate(
                primary, createScript(table, column, rowsPerTransaction), clientCount, runDuration);
        ratesByTable
            .computeIfAbsent(table, _ -> new ArrayList<>())
            .add(Math.round(rate * rowsPerTransaction));
      }
    }
    ratesByTable.forEach(
        (table, rates) ->
            printRates(
                "SQL: column=%s rows=%d clients=%d table=%s"
                    .formatted(column, rowsPerTransaction, clientCount, table),
                rates));
  }

  private String createScript(String table, String column, int rowsPerTransaction) {
    List<String> variables =
        IntStream.range(0, rowsPerTransaction).mapToObj(index -> "id" + index).toList();
    return variables.stream()
            .map(variable -> "\\set " + variable + " random(1, " + rowCount + ")\n")
            .collect(Collectors.joining())
        + "UPDATE %1$s SET %2$s = %2$s + 1 WHERE id IN (:%3$s);"
            .formatted(table, column, String.join(", :", variables));
  }

  private void measureCalls(String label, IntFunction<CompletableFuture<?>> call) {
    var rates = new ArrayList<Long>();
    var failureCount = new LongAdder();
    for (int run = 0; run < runCount; run++) {
      var permits = new Semaphore(API_CALLS_IN_FLIGHT);
      var successCount = new LongAdder();
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < runDuration.toNanos()) {
        permits.acquireUninterruptibly();
        var _ =
            call.apply(ThreadLocalRandom.current().nextInt(rowCount) + 1)
                .whenComplete(
                    (_, failure) -> {
                      (failure == null ? successCount : failureCount).increment();
                      permits.release();
                    });
      }
      permits.acquireUninterruptibly(API_CALLS_IN_FLIGHT);
      rates.add(
          Math.round(successCount.doubleValue() * 1e9 / (double) (System.nanoTime() - startNanos)));
    }
    printRates(label + " (" + failureCount + " failed)", rates);
  }

  private void printRates(String label, List<Long> rates) {
    output.printf("%-52s %s%n", label, rates).flush();
  }
}
