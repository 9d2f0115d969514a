package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Key;
import java.time.Duration;
import java.util.ArrayList;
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

  /** More misses than this show a cluster with a fault, which needs no further load. */
  private static final int MAX_DATABASE_READ_COUNT = 100;

  private final ClientEngine engine;
  private final SessionState state;
  private final Session session;
  private final long deadlineNanos;
  private int roundCount;

  ClientWarmUp(FenceCacheClient client, Duration timeout) {
    client.guard.checkBlockingAllowed();
    engine = client.engine;
    state = engine.openSession();
    session = new Session(engine, client.guard, state, Session::acknowledgeHistoryChange);
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns by the timeout, and at once after a failed call. */
  void run() throws InterruptedException {
    try {
      awaitResult(session.observeDatabaseCommitsAsync());
      List<Key> keys = awaitResult(engine.listHotKeys());
      for (long dueAtNanos = System.nanoTime();
          !keys.isEmpty()
              && System.nanoTime() - deadlineNanos < 0
              && engine.getCounters().databaseReads.getCount() < MAX_DATABASE_READ_COUNT;
          dueAtNanos += ROUND_INTERVAL_NANOS) {
        TimeUnit.NANOSECONDS.sleep(dueAtNanos - System.nanoTime());
        runRound(keys);
      }
    } catch (ExecutionException | TimeoutException e) {
      // The client is usable without a warm-up, and the application's calls report any fault.
    }
  }

  private void runRound(List<Key> keys)
      throws InterruptedException, ExecutionException, TimeoutException {
    var batch = new ArrayList<byte[]>();
    var reads = new ArrayList<Future<?>>();
    for (int count = 0; count < REMOTE_READS_PER_ROUND; count++) {
      Key key = keys.get(ThreadLocalRandom.current().nextInt(keys.size()));
      var read = new RemoteRead();
      engine.readRemotely(state, key, read);
      reads.add(read);
      batch.add(key.getBytes());
    }
    for (Future<?> read : reads) {
      awaitResult(read);
    }
    boolean wasNearHit = true;
    for (int count = 0; wasNearHit && count < NEAR_READS_PER_ROUND; count++) {
      Future<?> read = session.getAsync(batch.get(count % batch.size()));
      wasNearHit = read.isDone();
      awaitResult(read);
    }
    if (++roundCount % ROUNDS_PER_DATABASE_READ == 0) {
      awaitResult(session.getAsync(batch.get(0), ReadOptions.primary()));
      awaitResult(session.observeDatabaseCommitsAsync());
    }
    awaitResult(session.getAllBinaryAsync(batch, ReadOptions.defaults()));
  }

  private <T> T awaitResult(Future<T> future)
      throws InterruptedException, ExecutionException, TimeoutException {
    return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private static final class RemoteRead extends CompletableFuture<FreshAnswer>
      implements ReadCallback {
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
