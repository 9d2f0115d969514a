package dev.fencecache.cli.scenario;

import dev.fencecache.client.CommitResult;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A client whose every read is checked against the five promises. Thread-safe. */
final class CheckedClient {
  static final String REFUSED = "refused";
  static final Duration STALENESS_BOUND = Duration.ofSeconds(5);
  private static final ReadOptions READ_OPTIONS =
      ReadOptions.defaults().withTimeout(Duration.ofSeconds(3));

  final AtomicLong answerCount = new AtomicLong();
  final AtomicLong refusalCount = new AtomicLong();
  private final FenceCacheClient client;
  private final Consumer<String> violationHandler;
  private final Map<TrackedRow, Integer> observedIndexes = new ConcurrentHashMap<>();

  CheckedClient(FenceCacheClient client, Consumer<String> violationHandler) {
    this.client = client;
    this.violationHandler = violationHandler;
  }

  CommitResult commitState(TrackedRow row, String state) {
    byte[] key = row.key.getBytes();
    CommitResult result =
        row.writeState(
            state,
            value -> value == null ? client.commitDelete(key) : client.commitValue(key, value));
    observedIndexes.merge(row, row.getCommittedIndex(System.nanoTime()), Math::max);
    return result;
  }

  /** Yields the row's state, or {@link #REFUSED}. */
  CompletableFuture<String> readState(TrackedRow row) {
    int boundIndex = row.getCommittedIndex(System.nanoTime() - STALENESS_BOUND.toNanos());
    int sessionIndex = observedIndexes.getOrDefault(row, 0);
    return client
        .getAsync(row.key.getBytes(), READ_OPTIONS)
        .handle(
            (result, error) -> {
              if (error != null) {
                return checkError(row, error);
              }
              answerCount.incrementAndGet();
              String state = TrackedRow.decodeState(result.getValue());
              int index = row.findIndex(state, Math.max(boundIndex, sessionIndex));
              if (index < 0) {
                violationHandler.accept(
                    "key=%s has state=%s, which is uncommitted or precedes bound_index=%d or session_index=%d"
                        .formatted(row.key, state, boundIndex, sessionIndex));
              }
              observedIndexes.merge(row, Math.max(index, 0), Math::max);
              return state;
            });
  }

  private String checkError(TrackedRow row, Throwable error) {
    refusalCount.incrementAndGet();
    if (!(error instanceof OverloadedException || error instanceof FreshnessUnprovenException)) {
      violationHandler.accept("the read of key=" + row.key + " failed with " + error);
    }
    return REFUSED;
  }
}
