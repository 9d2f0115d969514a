package dev.fencecache.workload.generator;

import dev.fencecache.workload.traffic.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Sends overdue reads on a second thread, so that one thread's speed does not limit a client that
 * an application would call from many. Confined to the generator's thread.
 */
final class CatchUpSender {
  private static final long MIN_LATENESS_MICROS = 2000;
  // The second thread can queue one more batch for each such part of the lateness.
  private static final long LATENESS_PER_BATCH_MICROS = 10_000;
  private static final int MAX_BATCH_COUNT = 16;
  private static final int BATCH_SIZE = 128;

  private final Executor executor;
  private final Consumer<Request> sender;
  private List<Request> batch = new ArrayList<>();
  private final AtomicInteger batchCount = new AtomicInteger();

  /** {@code sender} must be thread-safe. */
  CatchUpSender(Executor executor, Consumer<Request> sender) {
    this.executor = executor;
    this.sender = sender;
  }

  /** Takes {@code request} if it is an overdue read and the second thread is keeping up. */
  boolean offerRequest(Request request, long nowMicros) {
    long latenessMicros = nowMicros - request.scheduledMicros();
    if (latenessMicros < MIN_LATENESS_MICROS
        || batchCount.get() > Math.min(MAX_BATCH_COUNT, latenessMicros / LATENESS_PER_BATCH_MICROS)
        || !(request instanceof Request.Read)) {
      return false;
    }
    batch.add(request);
    if (batch.size() == BATCH_SIZE) {
      startBatch();
    }
    return true;
  }

  /** Sends on the caller's thread the reads that are too few to wake the second one. */
  void sendRemainingRequests() {
    batch.forEach(sender);
    batch.clear();
  }

  boolean isBusy() {
    return batchCount.get() > 0;
  }

  private void startBatch() {
    List<Request> requests = batch;
    batch = new ArrayList<>();
    batchCount.incrementAndGet();
    executor.execute(
        () -> {
          requests.forEach(sender);
          batchCount.decrementAndGet();
        });
  }
}
