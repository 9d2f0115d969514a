package dev.fencecache.cli.warming;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.cli.common.Console;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.schema.KeyScanner;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Gatherers;

/** Reads keys through the cache in paced batches, and reports the progress. Not thread-safe. */
final class CacheWarmer {
  private static final int BATCHES_PER_SECOND = 20;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  /** After a refusal, the applications get the database's capacity for this long. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Consecutive attempts of one batch in which no key succeeds. */
  private static final int MAX_FAILED_ATTEMPT_COUNT = 20;

  private final FenceCacheClient client;
  private final int keysPerSecond;
  private final List<String> uncachedPrefixes;
  private final Console console;
  private long nextBatchNanos = System.nanoTime();
  private long warmedCount;
  private long rejectedCount;

  CacheWarmer(
      FenceCacheClient client, int keysPerSecond, List<String> uncachedPrefixes, Console console) {
    this.client = client;
    this.keysPerSecond = keysPerSecond;
    this.uncachedPrefixes = uncachedPrefixes;
    this.console = console;
  }

  /** Reads each cacheable key of {@code scanner}, and returns how many the cluster rejected. */
  long warmKeys(KeyScanner scanner) throws SQLException {
    String name = Console.escapeControlCharacters(scanner.getDefinition().describeName());
    if (!isCacheable(scanner.getDefinition().keyPrefix())) {
      console.printLine("Skipped %s, whose keys are in uncached_prefixes", name);
      return 0;
    }
    int batchSize = Math.clamp(keysPerSecond / BATCHES_PER_SECOND, 1, Limits.MAX_READ_KEY_COUNT);
    long estimatedCount = scanner.estimateKeyCount();
    long startNanos = System.nanoTime();
    long progressNanos = startNanos;
    warmedCount = 0;
    rejectedCount = 0;
    while (scanner.hasNextPage()) {
      for (List<String> keys :
          scanner.fetchNextPage().stream()
              .filter(this::isCacheable)
              .gather(Gatherers.windowFixed(batchSize))
              .toList()) {
        readBatch(keys);
        if (System.nanoTime() - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
          progressNanos = System.nanoTime();
          console
              .getErr()
              .printf(
                  Locale.ROOT,
                  "%s: %,d of about %,d keys, %,.0f keys/s%n",
                  name,
                  warmedCount,
                  Math.max(warmedCount, estimatedCount),
                  warmedCount * 1e9 / (progressNanos - startNanos));
        }
      }
    }
    console.printLine(
        "Warmed %,d keys of %s in %.1f s%s",
        warmedCount,
        name,
        (System.nanoTime() - startNanos) / 1e9,
        rejectedCount == 0 ? "" : "; rejected_key_count=" + rejectedCount);
    return rejectedCount;
  }

  private boolean isCacheable(String key) {
    return uncachedPrefixes.stream()
        .noneMatch(prefix -> ReadPolicy.matchesPrefix(key.getBytes(UTF_8), prefix.getBytes(UTF_8)));
  }

  private void readBatch(List<String> keys) {
    List<String> remainingKeys = keys;
    int failedAttemptCount = 0;
    while (true) {
      waitForRateLimit(remainingKeys.size());
      List<KeyResult> results = client.getAll(remainingKeys);
      var failedKeys = new ArrayList<String>();
      for (int index = 0; index < results.size(); index++) {
        if (!recordFinalResult(remainingKeys.get(index), results.get(index))) {
          failedKeys.add(remainingKeys.get(index));
        }
      }
      if (failedKeys.isEmpty()) {
        return;
      }
      failedAttemptCount = failedKeys.size() < remainingKeys.size() ? 0 : failedAttemptCount + 1;
      if (failedAttemptCount == MAX_FAILED_ATTEMPT_COUNT) {
        throw Objects.requireNonNull(results.getFirst().getError());
      }
      remainingKeys = failedKeys;
      Polling.sleep(RETRY_DELAY);
    }
  }

  /** Returns false if the key should be read again. */
  private boolean recordFinalResult(String key, KeyResult result) {
    FenceCacheException error = result.getError();
    if (error == null) {
      warmedCount++;
      return true;
    }
    if (!(error instanceof RequestRejectedException)) {
      return false;
    }
    if (rejectedCount++ == 0) {
      console
          .getErr()
          .println(Console.escapeControlCharacters("key=" + key + ": " + error.getMessage()));
    }
    return true;
  }

  /** Time that a slow batch has lost is not made up by a burst. */
  private void waitForRateLimit(int keyCount) {
    Polling.sleep(Duration.ofNanos(Math.max(0, nextBatchNanos - System.nanoTime())));
    nextBatchNanos = System.nanoTime() + Duration.ofSeconds(keyCount).toNanos() / keysPerSecond;
  }
}
