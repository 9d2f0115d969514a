package dev.fencecache.client.engine.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.metrics.Metrics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Measures reads by their source and by their view, which is the name before a key's first colon.
 * Thread-safe.
 */
public final class ViewMeters {
  /** Finding the view of each near hit would be a large part of its cost, so they are sampled. */
  private static final int NEAR_SAMPLE_BITS = 8;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_VIEW_COUNT = 64;
  private static final int MAX_NAME_BYTES = 63;

  /** Creates the meters of a monitoring library. */
  public interface Factory {
    /** The result receives the nanoseconds of each read. */
    LongConsumer createTimer(String view, String source);

    /** The result receives increments. */
    LongConsumer createNearHitCounter(String view);
  }

  private final class View {
    final LongConsumer nearHits;
    final LongConsumer cacheTimer;
    final LongConsumer databaseTimer;

    View(String name) {
      nearHits = factory.createNearHitCounter(name);
      cacheTimer = factory.createTimer(name, "cache");
      databaseTimer = factory.createTimer(name, "database");
    }
  }

  private final Factory factory;
  private final Map<String, View> viewsByName = new ConcurrentHashMap<>();
  private final View otherView;

  public ViewMeters(Factory factory) {
    this.factory = factory;
    otherView = new View("other");
  }

  /** Returns meters that a node's admin port exports. */
  public static ViewMeters createForNode(Metrics metrics) {
    return new ViewMeters(
        new Factory() {
          @Override
          public LongConsumer createTimer(String view, String source) {
            return metrics.getHistogram("read_duration_seconds", "view", view, "source", source)
                ::recordDuration;
          }

          @Override
          public LongConsumer createNearHitCounter(String view) {
            return metrics.getCounter("view_near_hits_total", "view", view)::add;
          }
        });
  }

  void recordNearHit(Key key, long nowNanos) {
    if (((key.getHash() + nowNanos) * HASH_MULTIPLIER) >>> (Long.SIZE - NEAR_SAMPLE_BITS) == 0) {
      findView(key).nearHits.accept(1L << NEAR_SAMPLE_BITS);
    }
  }

  void recordRemoteRead(Key key, boolean isCacheHit, long durationNanos) {
    View view = findView(key);
    (isCacheHit ? view.cacheTimer : view.databaseTimer).accept(durationNanos);
  }

  private View findView(Key key) {
    byte[] bytes = key.getBytes();
    int length = 0;
    while (length < bytes.length && length < MAX_NAME_BYTES && bytes[length] != ':') {
      length++;
    }
    if (length == bytes.length || bytes[length] != ':') {
      return otherView;
    }
    var name = new String(bytes, 0, length, UTF_8);
    View view = viewsByName.get(name);
    if (view != null) {
      return view;
    }
    return viewsByName.size() < MAX_VIEW_COUNT
        ? viewsByName.computeIfAbsent(name, View::new)
        : otherView;
  }
}
