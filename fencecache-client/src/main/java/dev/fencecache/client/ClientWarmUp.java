package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.data.Key;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Prepares a new client for full traffic, on the thread that builds it. It waits for the
 * connections and then reads the cluster's hot keys, so that the JVM compiles the read path and the
 * near cache subscribes to the feed. An idle cluster has no hot keys (journal/client-start.md).
 */
final class ClientWarmUp {
  // At most 3,000 remote reads a second, which is about the load of a small application.
  private static final int REMOTE_READS_PER_ROUND = 3;

  /** They cost the cluster nothing, and the JVM optimizes a method only after 15,000 calls. */
  private static final int NEAR_READS_PER_ROUND = 32;

  /** Such a read links the code of a miss, and of a read after a write in SQL. */
  private static final int ROUNDS_PER_DATABASE_READ = 256;

  private static final long ROUND_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  /** Rounds overlap, or the slow first replies of a new JVM would set the read rate. */
  private static final int MAX_PENDING_CALL_COUNT = 128;

  /** More misses than this show a cluster with a fault, which needs no further load. */
  private static final int MAX_DATABASE_READ_COUNT = 100;

  private final ClientEngine engine;
  private final SessionState state;
  private final Session session;
  private final long deadlineNanos;
  private final Deque<Future<?>> pendingCalls = new ArrayDeque<>();
  private final List<byte[]> answeredKeys = new ArrayList<>();
  private int roundCount;

  ClientWarmUp(FenceCacheClient client, Duration timeout) {
    client.guard.checkBlockingAllowed();
    engine = client.engine;
    state = engine.openSession();
    session = new Session(engine, client.guard, state, Session::acknowledgeHistoryChange);
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns by the timeout, and at once after a failed read. */
  void run() throws InterruptedException {
    try {
      awaitFirstProbe();
      List<Key> keys = awaitResult(engine.listHotKeys());
      for (long dueAtNanos = System.nanoTime();
          !keys.isEmpty()
              && System.nanoTime() - deadlineNanos < 0
              && engine.getCounters().databaseReads.getCount() < MAX_DATABASE_READ_COUNT;
          dueAtNanos += ROUND_INTERVAL_NANOS) {
        TimeUnit.NANOSECONDS.sleep(dueAtNanos - System.nanoTime());
        runRound(keys);
      }
      for (Future<?> call : pendingCalls) {
        awaitResult(call);
      }
    } catch (ExecutionException | TimeoutException e) {
      // The client is usable without a warm-up, and the application's calls report any fault.
    }
  }

  /** A new JVM's TLS handshakes can take longer than the timeout of one call. */
  private void awaitFirstProbe() throws InterruptedException, ExecutionException, TimeoutException {
    while (true) {
      try {
        awaitResult(session.observeDatabaseCommitsAsync());
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof FreshnessUnprovenException)
            || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
    }
  }

  private void runRound(List<Key> keys)
      throws InterruptedException, ExecutionException, TimeoutException {
    for (int count = 0; count < REMOTE_READS_PER_ROUND; count++) {
      var read = new RemoteRead(keys.get(ThreadLocalRandom.current().nextInt(keys.size())));
      engine.readRemotely(state, read.key, read);
      pendingCalls.add(read);
    }
    if (++roundCount % ROUNDS_PER_DATABASE_READ == 0) {
      pendingCalls.add(session.getAsync(keys.get(0).getBytes(), ReadOptions.primary()));
      pendingCalls.add(session.observeDatabaseCommitsAsync());
    }
    while (pendingCalls.size() > MAX_PENDING_CALL_COUNT
        || (!pendingCalls.isEmpty() && pendingCalls.element().isDone())) {
      Future<?> call = pendingCalls.remove();
      awaitResult(call);
      if (call instanceof RemoteRead read) {
        answeredKeys.add(read.key.getBytes());
      }
      if (answeredKeys.size() == REMOTE_READS_PER_ROUND) {
        repeatReads(List.copyOf(answeredKeys));
        answeredKeys.clear();
      }
    }
  }

  /** Reads {@code keys} through the public API, until one is not a near hit. */
  private void repeatReads(List<byte[]> keys)
      throws InterruptedException, ExecutionException, TimeoutException {
    for (int count = 0; count < NEAR_READS_PER_ROUND; count++) {
      Future<?> read = session.getAsync(keys.get(count % keys.size()));
      if (!read.isDone()) {
        pendingCalls.add(read);
        break;
      }
      awaitResult(read);
    }
    pendingCalls.add(session.getAllBinaryAsync(keys, ReadOptions.defaults()));
  }

  private <T> T awaitResult(Future<T> future)
      throws InterruptedException, ExecutionException, TimeoutException {
    return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private static final class RemoteRead extends CompletableFuture<FreshAnswer>
      implements ReadCallback {
    private final Key key;

    RemoteRead(Key key) {
      this.key = key;
    }

    @Override
    public void onAnswer(FreshAnswer answer) {
      complete(answer);
    }

    @Override
    public void onFailure(FenceCacheException error) {
      completeExceptionally(error);
    }
  }
}
