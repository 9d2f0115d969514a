package dev.fencecache.workload.generator;

import dev.fencecache.workload.traffic.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Sends overdue reads on a second thread, so that one thread's speed does not limit a client that
 * an application would call from many. Confined to the generator's thread.
 */
final class CatchUpSender {
  private static final long MIN_LATENESS_MICROS = 2000;
  private static final int BATCH_SIZE = 128;

  private final Executor executor;
  private final Consumer<Request> sender;
  private List<Request> batch = new ArrayList<>();
  private volatile boolean busy;

  /** {@code sender} must be thread-safe. */
  CatchUpSender(Executor executor, Consumer<Request> sender) {
    this.executor = executor;
    this.sender = sender;
  }

  /** Takes {@code request} if it is an overdue read and the second thread is idle. */
  boolean offerRequest(Request request, long nowMicros) {
    if (nowMicros - request.scheduledMicros() < MIN_LATENESS_MICROS
        || busy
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
    return busy;
  }

  private void startBatch() {
    List<Request> requests = batch;
    batch = new ArrayList<>();
    busy = true;
    executor.execute(
        () -> {
          requests.forEach(sender);
          busy = false;
        });
  }
}
