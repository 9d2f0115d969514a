package dev.fencecache.server.origin;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.stream.RecordSharer;
import java.util.function.Supplier;

/**
 * Sends the numbered deletes of SQL writers, who have no client, while the relays are behind. Each
 * heartbeat's new writes go to the nodes that track their slots. What the budget or a connection
 * cannot take is left to gap repair. Confined to the event loop.
 */
final class DeleteSender {
  private final Database database;
  private final RecordBudget budget;
  private final OutboxThrottle throttle;
  private final Supplier<Membership> membershipSupplier;
  private final RecordSharer sharer;
  private Membership membership;
  private LogPosition previousHeartbeat = new LogPosition(LogPosition.NO_HISTORY, 0);
  private long sentThrough;

  DeleteSender(
      NodeContext context,
      Database database,
      RecordBudget budget,
      OutboxThrottle throttle,
      Supplier<Membership> membershipSupplier) {
    this.database = database;
    this.budget = budget;
    this.throttle = throttle;
    this.membershipSupplier = membershipSupplier;
    membership = membershipSupplier.get();
    sharer = new RecordSharer(context, membership);
  }

  /** Precedes the heartbeat at {@code position}. */
  void sendDeletes(LogPosition position) {
    LogPosition previous = previousHeartbeat;
    previousHeartbeat = position;
    if (previous.historyId() != position.historyId()) {
      sentThrough = position.position();
      return;
    }
    long after = Math.max(sentThrough, throttle.getCeiling());
    if (!database.hasOutboxCopy()
        || throttle.getCeiling() >= previous.position()
        || after >= position.position()) {
      return;
    }
    sentThrough = position.position();
    int maxRecordCount = budget.countRecords(/* urgent= */ false);
    if (maxRecordCount > 0) {
      database.readOutbox(
          new LogPosition(position.historyId(), after),
          maxRecordCount,
          Callback.of(this::sendBatch, _ -> {}));
    }
  }

  private void sendBatch(OutboxBatch batch) {
    if (batch.records().isEmpty()
        || batch.records().size() > budget.countRecords(/* urgent= */ false)) {
      return;
    }
    budget.chargeRecords(batch.records().size(), /* urgent= */ false);
    if (membership.version() != membershipSupplier.get().version()) {
      membership = membershipSupplier.get();
      sharer.updateMembership(membership);
    }
    sharer.shareRecords(batch.historyId(), SlotRecords.groupBySlot(batch.records()));
  }
}
