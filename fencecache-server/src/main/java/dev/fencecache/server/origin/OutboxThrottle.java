package dev.fencecache.server.origin;

import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import java.util.List;

/**
 * Applies the injected limit on the rate at which the pipeline advances through the outbox. All
 * relays share one ceiling; each record is charged once, and replay below the ceiling is free.
 * Confined to the event loop.
 *
 * <p>A new primary learns the ceiling from the positions at which relays resume, so a failover does
 * not release the backlog.
 */
final class OutboxThrottle {
  private static final double BURST_SECONDS = 0.05;

  private final NodeContext context;

  private long ceiling;
  // Negative after a position with more records than the credit, since positions are never split.
  private double credit;
  private long creditedAtNanos;

  OutboxThrottle(NodeContext context) {
    this.context = context;
    this.creditedAtNanos = context.getClock().readNanos();
  }

  /** Returns the highest position that any relay is known to have received. */
  long getCeiling() {
    return ceiling;
  }

  void raiseCeiling(long position) {
    ceiling = Math.max(ceiling, position);
  }

  void resetCeiling() {
    ceiling = 0;
  }

  /** Returns the longest prefix of {@code batch} that a relay may receive now. */
  OutboxBatch limitBatch(OutboxBatch batch) {
    OutboxBatch prefix = updateCredit() ? chargePrefix(batch) : batch;
    raiseCeiling(prefix.completeThrough());
    return prefix;
  }

  /** Returns how many records may go straight to cache nodes now. */
  int countDirectRecords() {
    return throttlesAllPaths() && updateCredit() ? (int) Math.max(0, credit) : Integer.MAX_VALUE;
  }

  void chargeDirectRecords(int recordCount) {
    if (throttlesAllPaths()) {
      credit -= recordCount;
    }
  }

  private boolean throttlesAllPaths() {
    return Boolean.TRUE.equals(context.getFaults().throttlesAllPaths());
  }

  /** Returns whether a limit is in force. */
  private boolean updateCredit() {
    double rate = context.getFaults().outboxRecordsPerSecond();
    long nowNanos = context.getClock().readNanos();
    double elapsedSeconds = (double) (nowNanos - creditedAtNanos) / 1e9;
    creditedAtNanos = nowNanos;
    boolean throttled = rate != InjectedFaults.UNTHROTTLED;
    credit = throttled ? Math.min(rate * BURST_SECONDS, credit + rate * elapsedSeconds) : 0;
    return throttled;
  }

  private OutboxBatch chargePrefix(OutboxBatch batch) {
    List<OutboxRecord> records = batch.records();
    long chargedPosition = ceiling;
    for (int index = 0; index < records.size(); index++) {
      long position = records.get(index).position();
      if (position > chargedPosition && credit <= 0) {
        List<OutboxRecord> prefix = List.copyOf(records.subList(0, index));
        return new OutboxBatch(batch.historyId(), batch.after(), position - 1, prefix);
      }
      if (position > ceiling) {
        chargedPosition = position;
        credit--;
      }
    }
    return batch;
  }
}
