package dev.fencecache.server.origin;

import dev.fencecache.core.database.Database;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;

/**
 * Limits the outbox records that go straight to cache nodes. Those of an outbox copy have their own
 * capacity, and the others are database reads. Confined to the event loop.
 */
final class RecordBudget {
  private static final double BURST_SECONDS = 0.2;

  private final boolean hasOutboxCopy;
  private final AdmissionController admission;
  private final OutboxThrottle throttle;
  private final TokenBucket copyCapacity;
  private final Counter recordCounter;

  RecordBudget(
      NodeContext context,
      Database database,
      AdmissionController admission,
      OutboxThrottle throttle,
      double recordsPerSecond) {
    this.hasOutboxCopy = database.hasOutboxCopy();
    this.admission = admission;
    this.throttle = throttle;
    copyCapacity =
        new TokenBucket(context.getClock(), recordsPerSecond, recordsPerSecond * BURST_SECONDS);
    recordCounter = context.getMetrics().getCounter("direct_records_total");
  }

  /** Returns how many records may be read now. If none, an urgent caller is preferred next time. */
  int countRecords(boolean urgent) {
    int count =
        hasOutboxCopy
            ? (int) copyCapacity.getAvailableTokens()
            : admission.countRepairReads(urgent);
    if (count == 0 && urgent && !hasOutboxCopy) {
      admission.reserveRepairReads();
    }
    return Math.min(count, throttle.countDirectRecords());
  }

  /** Charges at most the records that {@link #countRecords} has just allowed. */
  void chargeRecords(int recordCount, boolean urgent) {
    recordCounter.add(recordCount);
    throttle.chargeDirectRecords(recordCount);
    if (hasOutboxCopy) {
      copyCapacity.tryAcquire(recordCount);
    } else {
      admission.chargeRepairReads(recordCount, urgent);
    }
  }
}
