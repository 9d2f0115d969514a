package dev.fencecache.benchmarks.views;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.operations.GatewayOperations;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times one caller's reads of a row, a page and a listing through each interface. The keys fit in
 * the near caches, and every answer is checked.
 */
record InterfaceLatency(
    CatalogSchema schema,
    LocalServer server,
    Deployment deployment,
    FenceCacheClient client,
    AlternatingRuns runs) {
  private static final int MAX_KEY_COUNT = 100;
  private static final String SELLER_QUERY =
      "SELECT row_to_json(s) FROM (SELECT name, rating FROM seller WHERE id = ?) s";

  void measureInterfaces() throws SQLException {
    int keyCount = Math.min(MAX_KEY_COUNT, schema.getCategoryCount());
    try (var gateway = new GatewayOperations(deployment);
        FenceCacheClient remoteClient = BenchmarkCluster.connectClient(deployment, 0)) {
      for (CheckedView view :
          List.of(
              new CheckedView(server, "seller:", SELLER_QUERY, keyCount),
              new CheckedView(server, "page:", CatalogSchema.PAGE_QUERY, keyCount),
              new CheckedView(server, "top:", CatalogSchema.LISTING_QUERY, keyCount))) {
        measureReads("java", view, key -> client.get(key).getValueBuffer());
        measureReads("java_remote", view, key -> remoteClient.get(key).getValueBuffer());
        measureReads("resp", view, key -> ByteBuffer.wrap(gateway.readOverResp(key)));
        measureReads("http", view, key -> ByteBuffer.wrap(gateway.readOverHttp(key)));
      }
    }
  }

  private void measureReads(
      String interfaceName, CheckedView view, Function<String, @Nullable ByteBuffer> reader) {
    var _ = recordLatencies(view, reader);
    Histogram nanos = recordLatencies(view, reader);
    runs.output()
        .printf(
            Locale.ROOT,
            "key=%s bytes=%d interface=%s p50_us=%.1f p99_us=%.1f%n",
            view.formatKey(0),
            client.get(view.formatKey(0)).getValueLength(),
            interfaceName,
            nanos.getValueAtPercentile(50) / 1e3,
            nanos.getValueAtPercentile(99) / 1e3)
        .flush();
  }

  private Histogram recordLatencies(
      CheckedView view, Function<String, @Nullable ByteBuffer> reader) {
    var nanos = new Histogram(3);
    long endNanos = System.nanoTime() + runs.runDuration().toNanos();
    for (int id = 0; System.nanoTime() - endNanos < 0; id = (id + 1) % view.getKeyCount()) {
      String key = view.formatKey(id);
      long startNanos = System.nanoTime();
      ByteBuffer value = reader.apply(key);
      nanos.recordValue(System.nanoTime() - startNanos);
      view.checkValue(id, value);
    }
    return nanos;
  }
}
