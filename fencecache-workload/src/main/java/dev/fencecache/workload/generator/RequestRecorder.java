package dev.fencecache.workload.generator;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogEncoder;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.log.RunTime;
import dev.fencecache.workload.log.SharedRing;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Values;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Logs the end of each request of one client process, and enforces the timeout. Thread-safe. */
final class RequestRecorder {
  private final Workload workload;
  private final RunTime clock;
  private final SharedRing ring;
  private final LogEncoder encoder = new LogEncoder();
  private final Queue<PendingRequest> pendingRequests = new ConcurrentLinkedQueue<>();
  private final Counter readCounter;
  private final Counter onTimeReadCounter;
  private final Counter writeCounter;
  private final Counter errorCounter;
  private final Counter valueByteCounter;

  RequestRecorder(Workload workload, RunTime clock, SharedRing ring, Metrics metrics) {
    this.workload = workload;
    this.clock = clock;
    this.ring = ring;
    readCounter = metrics.getCounter(LoadGenerator.READS_METRIC);
    onTimeReadCounter = metrics.getCounter(LoadGenerator.ON_TIME_READS_METRIC);
    writeCounter = metrics.getCounter(LoadGenerator.WRITES_METRIC);
    errorCounter = metrics.getCounter(LoadGenerator.ERRORS_METRIC);
    valueByteCounter = metrics.getCounter(LoadGenerator.VALUE_BYTES_METRIC);
    ring.publishRecord(encoder.encodeRecord(new LogRecord.ClientStart()));
  }

  /** Returns the handler of a request that is sent after {@code startMicros}. */
  PendingRequest startRequest(Request request, long startMicros) {
    return new PendingRequest(request, startMicros);
  }

  /** Subjects a request that has been sent to the timeout. Most have their result by then. */
  void watchRequest(PendingRequest pending) {
    if (!pending.logged) {
      pendingRequests.add(pending);
    }
  }

  /**
   * Logs the requests that passed their timeout, so that a system cannot hide a request by never
   * answering it. Returns whether any request is still pending. Only one thread may call it.
   */
  boolean expireRequests(long nowMicros) {
    for (PendingRequest oldest = pendingRequests.peek();
        oldest != null;
        oldest = pendingRequests.peek()) {
      if (!oldest.logged) {
        if (nowMicros - oldest.request.scheduledMicros() < workload.timeoutMicros()) {
          return true;
        }
        oldest.onResult(Outcome.TIMEOUT, List.of());
      }
      pendingRequests.remove();
    }
    return false;
  }

  private synchronized long logResult(
      PendingRequest pending, Outcome outcome, List<LogRecord.Row> rows) {
    // Reading the clock under the lock keeps the log in end time order.
    long endMicros = Math.max(clock.readMicros(), pending.startMicros);
    if (pending.logged && rows.isEmpty()) {
      return endMicros;
    }
    Request request = pending.request;
    boolean write = request instanceof Request.Commit;
    // A result that follows the timeout is checked, but its request has been scored already.
    int streamIndex = pending.logged ? LogRecord.NO_STREAM : request.streamIndex();
    // A session is bound by a write in plain SQL only once it has observed that write.
    boolean outsideSession =
        request instanceof Request.Commit commit
            && commit.plainSql()
            && !(commit.isInSession() && outcome == Outcome.OK);
    ring.publishRecord(
        encoder.encodeRecord(
            new LogRecord.Operation(
                write,
                outcome,
                streamIndex,
                outsideSession ? LogRecord.NO_SESSION : request.sessionIndex(),
                request.scheduledMicros(),
                pending.startMicros,
                endMicros,
                request.getKeyCount(),
                rows)));
    for (int index = 0; !write && index < rows.size(); index++) {
      valueByteCounter.add(Values.getLength(Math.max(0, rows.get(index).valueHash())));
    }
    if (!pending.logged) {
      pending.logged = true;
      (write ? writeCounter : readCounter).increment();
      if (outcome != Outcome.OK) {
        errorCounter.increment();
      } else if (!write && endMicros - request.scheduledMicros() <= workload.deadlineMicros()) {
        onTimeReadCounter.increment();
      }
    }
    return endMicros;
  }

  /** A request that was sent. */
  final class PendingRequest implements ResultHandler {
    private final Request request;
    private final long startMicros;
    private volatile boolean logged;

    private PendingRequest(Request request, long startMicros) {
      this.request = request;
      this.startMicros = startMicros;
    }

    @Override
    public void onResult(Outcome outcome, List<LogRecord.Row> rows) {
      finishRequest(outcome, rows);
    }

    /** Logs the result and returns its time. */
    long finishRequest(Outcome outcome, List<LogRecord.Row> rows) {
      return logResult(this, outcome, rows);
    }
  }
}
