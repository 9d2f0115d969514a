package dev.fencecache.benchmarks.harness;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Runs a load on several threads. */
public final class LoadThreads {
  private LoadThreads() {}

  /** Runs {@code task} once on each of {@code threadCount} threads and sums the results. */
  public static long sumResults(int threadCount, LongSupplier task) {
    return IntStream.range(0, threadCount)
        .mapToObj(
            _ ->
                CompletableFuture.supplyAsync(task::getAsLong, Thread.ofPlatform().daemon()::start))
        .toList()
        .stream()
        .mapToLong(CompletableFuture::join)
        .sum();
  }
}
