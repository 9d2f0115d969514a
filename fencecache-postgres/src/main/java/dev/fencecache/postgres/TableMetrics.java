package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Histogram;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.postgres.schema.TableCatalog;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the reads and written keys of each table and view, and the size of the outbox. Confined
 * to the event loop.
 */
final class TableMetrics {
  private static final String OUTBOX_SIZE_QUERY =
      Sql.wrapInTransaction(
          """
          SELECT coalesce(sum(pg_total_relation_size(oid)), 0)::bigint AS byte_count FROM pg_class
           WHERE relname >= 'outbox' AND relname < 'outboy' AND relkind = 'r'
             AND relnamespace = 'fencecache'::regnamespace
          """,
          "lock_timeout=100ms");

  /** The series of a prefix appear with its first use. */
  private final class Series {
    private final String[] label;
    private @Nullable Counter writtenKeys;
    private @Nullable Histogram readDurations;

    Series(String keyPrefix) {
      label = TableMonitor.createLabel(keyPrefix);
    }

    Counter getWrittenKeys() {
      if (writtenKeys == null) {
        writtenKeys = context.getMetrics().getCounter("postgres_key_invalidations_total", label);
      }
      return writtenKeys;
    }

    Histogram getReadDurations() {
      if (readDurations == null) {
        readDurations = context.getMetrics().getHistogram("postgres_read_duration_seconds", label);
      }
      return readDurations;
    }
  }

  private final NodeContext context;
  private final SqlExecutor executor;
  private final CatalogCache catalogCache;
  private final NavigableMap<Key, Series> seriesByPrefix = new TreeMap<>();
  private String definitionId = "";
  private boolean isMeasuringOutbox;

  TableMetrics(NodeContext context, SqlExecutor executor, CatalogCache catalogCache) {
    this.context = context;
    this.executor = executor;
    this.catalogCache = catalogCache;
  }

  /** Returns {@code callback}, which now times a successful read under its first key's label. */
  <T> Callback<T> timeRead(List<Key> keys, Callback<T> callback) {
    Series series = keys.isEmpty() ? null : findSeries(keys.getFirst());
    if (series == null) {
      return callback;
    }
    long startNanos = context.getClock().readNanos();
    return Callback.of(
        result -> {
          series.getReadDurations().recordDuration(context.getClock().readNanos() - startNanos);
          callback.onSuccess(result);
        },
        callback::onFailure);
  }

  void countWrites(List<Key> keys) {
    for (Key key : keys) {
      Series series = findSeries(key);
      if (series != null) {
        series.getWrittenKeys().increment();
      }
    }
  }

  /** After a failure the gauge keeps its last value. */
  void measureOutbox() {
    if (!isMeasuringOutbox) {
      isMeasuringOutbox = true;
      executor.submitTask(
          connection -> Sql.queryRow(connection, OUTBOX_SIZE_QUERY).getLong("byte_count"),
          byteCount -> {
            isMeasuringOutbox = false;
            context.getMetrics().registerGauge("postgres_outbox_bytes", byteCount::doubleValue);
          },
          _ -> isMeasuringOutbox = false);
    }
  }

  /** No prefix starts with another, so only the greatest one up to {@code key} can match. */
  private @Nullable Series findSeries(Key key) {
    TableCatalog catalog = catalogCache.getCatalog();
    if (!catalog.definitionId().equals(definitionId)) {
      definitionId = catalog.definitionId();
      seriesByPrefix.clear();
      for (Definition definition : catalog.getUserDefinitions()) {
        seriesByPrefix.put(Key.of(definition.keyPrefix()), new Series(definition.keyPrefix()));
      }
    }
    Map.Entry<Key, Series> entry = seriesByPrefix.floorEntry(key);
    return entry != null && key.startsWith(entry.getKey().getBytes()) ? entry.getValue() : null;
  }
}
