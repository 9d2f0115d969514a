package dev.fencecache.cli.scenario;

import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts requests at a fixed rate on a thread of its own, until it is closed or for 15 minutes. */
final class OpenLoopLoad implements AutoCloseable {
  private static final Duration MAX_DURATION = Duration.ofMinutes(15);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  private final CompletableFuture<Void> completion;
  private volatile boolean stopped;

  OpenLoopLoad(int requestsPerSecond, Supplier<CompletableFuture<?>> requestStarter) {
    completion =
        CompletableFuture.runAsync(
            () -> sendRequests(requestsPerSecond, requestStarter),
            task -> Thread.ofPlatform().daemon().start(task));
  }

  static OpenLoopLoad startReads(CheckedClient client, int readsPerSecond, List<TrackedRow> rows) {
    var random = new SplittableRandom(1);
    return new OpenLoopLoad(
        readsPerSecond, () -> client.readState(rows.get(random.nextInt(rows.size()))));
  }

  /** Waits for the requests in progress, and throws if starting one failed. */
  @Override
  public void close() {
    stopped = true;
    completion.join();
  }

  private void sendRequests(int requestsPerSecond, Supplier<CompletableFuture<?>> requestStarter) {
    var requests = new ArrayDeque<CompletableFuture<?>>();
    long intervalNanos = Duration.ofSeconds(1).toNanos() / requestsPerSecond;
    long startNanos = System.nanoTime();
    for (long dueNanos = 0;
        !stopped && dueNanos < MAX_DURATION.toNanos();
        dueNanos += intervalNanos) {
      while (System.nanoTime() - startNanos < dueNanos) {
        requests.removeIf(CompletableFuture::isDone);
        Polling.sleep(TICK_INTERVAL);
      }
      requests.add(requestStarter.get());
    }
    requests.forEach(CompletableFuture::join);
  }
}
