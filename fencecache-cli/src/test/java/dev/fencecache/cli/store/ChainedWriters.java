package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.CommitResult;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writers whose every transaction is conditional on their previous one and is retried until it is
 * acknowledged. A write that is lost, applied twice or applied in part causes a version conflict.
 */
final class ChainedWriters implements AutoCloseable {
  private static final int WRITER_COUNT = 16;
  private static final int VALUE_BYTES = 2048;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);

  private final FenceCacheClient client;
  private final Duration timeout;
  private final AtomicLongArray acknowledgedPositions = new AtomicLongArray(WRITER_COUNT);
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean closed;

  ChainedWriters(FenceCacheClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
    IntStream.range(0, WRITER_COUNT)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(() -> writeChain(index), Thread::startVirtualThread))
        .forEach(writers::add);
  }

  long getAcknowledgedPosition() {
    return streamPositions().max().orElseThrow();
  }

  /** Waits until each writer has extended its chain past every write acknowledged so far. */
  void assertAllChainsAdvance() {
    long position = getAcknowledgedPosition();
    boolean advanced =
        Polling.waitUntil(
            timeout,
            () -> {
              writers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
              return streamPositions().allMatch(acknowledged -> acknowledged > position);
            });
    assertThat(advanced).as("commits after position=%d", position).isTrue();
  }

  /** Stops the writers, each of which then reads back its last value. */
  @Override
  public void close() {
    closed = true;
    writers.forEach(CompletableFuture::join);
  }

  private void writeChain(int index) {
    var random = new SplittableRandom(index);
    String key = "chain:" + index;
    byte[] value = null;
    long version = 0;
    while (!closed) {
      value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      Transaction transaction =
          Transaction.builder()
              .putIfVersion(key, value, version)
              .putIfVersion(key + ":copy", value, version)
              .build();
      CommitResult result = retryCall(() -> client.commit(transaction));
      version = result.getVersion(0);
      acknowledgedPositions.set(index, result.getPosition());
      Polling.sleep(WRITE_INTERVAL);
    }
    assertThat(retryCall(() -> client.get(key, ReadOptions.primary())).getValue()).isEqualTo(value);
  }

  private <T> T retryCall(Supplier<T> call) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return call.get();
      } catch (FenceCacheException e) {
        if (e instanceof VersionConflictException || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Polling.sleep(WRITE_INTERVAL);
      }
    }
  }

  private LongStream streamPositions() {
    return IntStream.range(0, WRITER_COUNT).mapToLong(acknowledgedPositions::get);
  }
}
