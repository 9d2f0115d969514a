package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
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
 * Prepares a new client for full traffic, on a thread of its own. It waits for the connections and
 * then reads the cluster's hot keys, so that the JVM compiles the read path and the near cache
 * subscribes to the feed. An idle cluster has no hot keys (journal/client-start.md).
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

  /**
   * More misses and failures than this show a cluster with a fault, which needs no further load.
   */
  private static final int MAX_MISS_COUNT = 100;

  /** A JVM that is short of CPU time needs the warm-up most, and gets this much longer for it. */
  private static final Duration MAX_OVERRUN = Duration.ofSeconds(10);

  /** The application's own reads prepare the client too, and need the processor more. */
  private static final int MAX_APPLICATION_READ_COUNT = 100;

  private final ClientEngine engine;
  private final SessionState state;
  private final Session session;
  private final long maxRoundCount;
  private final long buildEndNanos;
  private final long deadlineNanos;
  private final Deque<Future<?>> pendingCalls = new ArrayDeque<>();
  private final List<byte[]> answeredKeys = new ArrayList<>();
  private int roundCount;
  private long keyCount;
  private int failedCallCount;

  /** The warm-up has as many rounds as a JVM with enough CPU time runs within {@code duration}. */
  ClientWarmUp(FenceCacheClient client, Duration duration) {
    client.guard.checkBlockingAllowed();
    engine = client.engine;
    state = engine.openSession();
    session = new Session(engine, client.guard, state, Session::acknowledgeHistoryChange);
    maxRoundCount = duration.toNanos() / ROUND_INTERVAL_NANOS;
    buildEndNanos = System.nanoTime() + duration.toNanos();
    deadlineNanos = buildEndNanos + MAX_OVERRUN.toNanos();
  }

  /** Starts the thread, which an interrupt ends. */
  Thread start() {
    var thread = new Thread(null, this::readHotKeys, "fencecache-warm-up", 0, false);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private void readHotKeys() {
    try {
      // A new JVM's TLS handshakes can take longer than the timeout of one call.
      while (!awaitCall(session.observeDatabaseCommitsAsync())) {
        if (!shouldContinue()) {
          return;
        }
      }
      List<Key> keys = awaitResult(engine.listHotKeys());
      for (long dueAtNanos = System.nanoTime();
          !keys.isEmpty() && shouldContinue();
          dueAtNanos += ROUND_INTERVAL_NANOS) {
        TimeUnit.NANOSECONDS.sleep(dueAtNanos - System.nanoTime());
        runRound(keys);
      }
      for (Future<?> call : pendingCalls) {
        awaitCall(call);
      }
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      // The client is usable without a warm-up, and the application's calls report any fault.
    }
  }

  private boolean shouldContinue() {
    ClientCounters counters = engine.getCounters();
    if (System.nanoTime() - buildEndNanos < 0) {
      // The application has no client yet, so any further reads were of a view's parts.
      keyCount = Math.max(keyCount, counters.countReads());
    }
    return roundCount < maxRoundCount
        && !Thread.currentThread().isInterrupted()
        && System.nanoTime() - deadlineNanos < 0
        && counters.databaseReads.getCount() + failedCallCount < MAX_MISS_COUNT
        && counters.countReads() - keyCount < MAX_APPLICATION_READ_COUNT;
  }

  private void runRound(List<Key> keys) throws InterruptedException, TimeoutException {
    for (int count = 0; count < REMOTE_READS_PER_ROUND; count++) {
      var read = new RemoteRead(keys.get(ThreadLocalRandom.current().nextInt(keys.size())));
      engine.readRemotely(state, read.key, read);
      pendingCalls.add(read);
      keyCount++;
    }
    if (++roundCount % ROUNDS_PER_DATABASE_READ == 0) {
      pendingCalls.add(session.getAsync(keys.get(0).getBytes(), ReadOptions.primary()));
      keyCount++;
      pendingCalls.add(session.observeDatabaseCommitsAsync());
    }
    while (pendingCalls.size() > MAX_PENDING_CALL_COUNT
        || (!pendingCalls.isEmpty() && pendingCalls.element().isDone())) {
      Future<?> call = pendingCalls.remove();
      if (awaitCall(call) && call instanceof RemoteRead read) {
        answeredKeys.add(read.key.getBytes());
      }
      if (answeredKeys.size() == REMOTE_READS_PER_ROUND) {
        repeatReads(List.copyOf(answeredKeys));
        answeredKeys.clear();
      }
    }
  }

  /** Reads {@code keys} through the public API, until one is not a near hit. */
  private void repeatReads(List<byte[]> keys) throws InterruptedException, TimeoutException {
    for (int count = 0; count < NEAR_READS_PER_ROUND; count++) {
      Future<?> read = session.getAsync(keys.get(count % keys.size()));
      keyCount++;
      if (!read.isDone()) {
        pendingCalls.add(read);
        break;
      }
      awaitCall(read);
    }
    pendingCalls.add(session.getAllBinaryAsync(keys, ReadOptions.defaults()));
    keyCount += keys.size();
  }

  /** Returns whether {@code call} succeeded. A JVM that is short of CPU time fails some. */
  private boolean awaitCall(Future<?> call) throws InterruptedException, TimeoutException {
    try {
      awaitResult(call);
      return true;
    } catch (ExecutionException e) {
      failedCallCount++;
      return false;
    }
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
