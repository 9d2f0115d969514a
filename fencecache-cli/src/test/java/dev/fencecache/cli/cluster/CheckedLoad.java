package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads in the background until it is closed, or for ten minutes. It records each failed
 * request, and each read that misses its client's own last write.
 */
final class CheckedLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final int KEYS_PER_THREAD = 50;
  private static final int READS_PER_WRITE = 7;
  private static final Duration MAX_DURATION = Duration.ofMinutes(10);

  private final FenceCacheClient client;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Collection<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong readCount = new AtomicLong();
  private volatile boolean stopped;

  CheckedLoad(Deployment deployment) {
    this(deployment, null);
  }

  CheckedLoad(Deployment deployment, @Nullable String zone) {
    client = deployment.createClientBuilder(Permission.COMMIT).zone(zone).build();
    for (int index = 0; index < THREAD_COUNT; index++) {
      executor.execute(this::sendRequests);
    }
  }

  /** Stops the load and asserts that it had no failure. */
  @Override
  public void close() {
    stopped = true;
    executor.close();
    client.close();
    assertThat(failures).isEmpty();
    assertThat(readCount.get()).isGreaterThan(THREAD_COUNT);
  }

  private void sendRequests() {
    String keyPrefix = UUID.randomUUID() + ":";
    long[] versions = new long[KEYS_PER_THREAD];
    long startNanos = System.nanoTime();
    for (int step = 0;
        !stopped && System.nanoTime() - startNanos < MAX_DURATION.toNanos();
        step++) {
      int index = step % KEYS_PER_THREAD;
      String key = keyPrefix + index;
      try {
        if (step % READS_PER_WRITE == 0) {
          versions[index] = client.commitValue(key, new byte[100]).getVersion();
        }
        long version = client.get(key).getVersion();
        readCount.incrementAndGet();
        if (version != versions[index]) {
          failures.add(
              "key=%s has version=%d, expected %d".formatted(key, version, versions[index]));
        }
      } catch (RuntimeException e) {
        failures.add(Instant.now() + " " + e);
      }
      Polling.sleep(Duration.ofMillis(2));
    }
  }
}
